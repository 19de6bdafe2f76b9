//! How a node gets a certificate. It asks on a connection of its own to its usual peer's port. A store node signs, and a
//! coordinator passes an agent's request on to one.
//!
//! The caller shows its folder's certificate, which may have expired. It gets the same certificate with a later expiry,
//! or, if it shows the one for enrolment, a certificate for its host's name and key. Only a claim to a name
//! needs the store's quorum.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use backtrail_model::version::Versions;
use futures::future::BoxFuture;
use rand::seq::SliceRandom;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Identity, Keys};
use crate::certificates::{ENROLMENT, LIFETIME_SECONDS, Subject, expiry, key_id, server_name};
use crate::dial::first_to_answer;
use crate::read_ahead::ReadAhead;
use crate::security::open;
use crate::{Role, Stream, parse, throttled};

pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// A certificate that needs no quorum is handed out unlisted after this long.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

/// A certificate, as the store lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub role: Role,
    pub name: String,
    pub key: String,
    pub authority: String,
    pub expiry_unix_s: u64,
    /// A host with a shared folder chose the name, which another key may hold.
    pub is_claim: bool,
}

/// Lists a certificate before it is handed out, or says why it may not be.
pub type Registrar = Box<dyn Fn(Issued) -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    /// The node's `--name`.
    pub name: String,
    /// The SubjectPublicKeyInfo of a host that enrols.
    pub host_key: Option<Vec<u8>>,
    /// From a coordinator: the certificate that an agent showed it, and that agent's address.
    pub on_behalf_of: Option<(Vec<u8>, String)>,
}

/// A second message follows it: whether the certificate is listed.
type Answer = Result<Vec<u8>, String>;

pub(super) struct Renewed {
    pub leaf: CertificateDer<'static>,
    /// If not, its node asks again.
    pub is_listed: bool,
}

impl Keys {
    /// Asks one of the nodes that this one dials.
    pub(super) async fn ask(&self, identity: &Identity, request: &Request) -> anyhow::Result<Renewed> {
        let role = if self.role == Role::Agent { Role::Coordinator } else { Role::Store };
        let mut addresses = Vec::from(self.dialled.subscribe().wait_for(|it| !it.is_empty()).await?.clone());
        addresses.shuffle(&mut rand::rng());
        let shake_hands = async |resolved| {
            let socket = ReadAhead::new(open(resolved).await?);
            let stream = identity.folder.renewal_dialer.connect(server_name(role), socket).await?;
            self.admit(Stream::Tls(Box::new(stream.into())), identity)
        };
        let dial = async |address: String| {
            let resolved = tokio::net::lookup_host(address).await?.collect();
            first_to_answer(resolved, shake_hands).await
        };
        let mut stream = first_to_answer(addresses, dial).await.with_context(|| format!("cannot reach a {role}"))?;
        stream.send_greeting(request).await?;
        let (theirs, answer) =
            stream.receive_greeting::<Answer>().await.with_context(|| format!("a {role} hung up"))?;
        Versions::OURS.agree(theirs)?;
        let (_, is_listed) = stream.receive_greeting().await?;
        Ok(Renewed { leaf: answer.map_err(|refusal| anyhow!(refusal))?.into(), is_listed })
    }

    /// Answers one request of a peer with this role.
    pub async fn serve_renewal(&self, mut stream: Stream, role: Role) -> io::Result<()> {
        let serving = async {
            let (_, request) = stream.receive_greeting::<Request>().await?;
            let (address, name) = (stream.socket().peer_addr()?, request.name.clone());
            let caller = (stream.peer_chain()[0].to_vec(), address.to_string());
            let answer = self.answer(request, role, caller).await;
            let is_listed = answer.as_ref().is_ok_and(|renewed| renewed.is_listed);
            let answer: Answer = answer.map(|renewed| renewed.leaf.to_vec()).map_err(|error| format!("{error:#}"));
            if let Err(error) = &answer {
                self.refusals.fetch_add(1, Relaxed);
                throttled!(warn, %address, name, error, "gave no certificate");
            }
            stream.send_greeting(answer).await?;
            stream.send_greeting(is_listed).await
        };
        timeout(PATIENCE, serving).await?
    }

    async fn answer(&self, mut request: Request, role: Role, caller: (Vec<u8>, String)) -> anyhow::Result<Renewed> {
        let is_agents = |shown: &[u8]| Subject::of(&shown.into()).is_some_and(|subject| subject.role == Role::Agent);
        let (shown, address) = match request.on_behalf_of.take() {
            None => caller,
            Some(agent) if role == Role::Coordinator && is_agents(&agent.0) => agent,
            Some(_) => bail!("only a coordinator may ask for another, and only for an agent"),
        };
        if self.role == Role::Store {
            return self.issue(&shown.into(), request, Some(&address)).await;
        }
        if request.host_key.is_some() {
            self.check_unnamed(&request.name)?;
        }
        let _turn = self.forwarding.acquire().await?;
        self.ask(&self.identity(), &Request { on_behalf_of: Some((shown, address)), ..request }).await
    }

    /// How this store node would have listed a host's certificate, if it is one that it trusts.
    pub fn listing_of(&self, certificate: &CertificateDer) -> Option<Issued> {
        let (folder, subject) = (self.identity().folder.clone(), Subject::of(certificate)?);
        folder.trust.check_revocation(certificate).ok()?;
        Some(Issued {
            role: Some(subject.role).filter(|&role| role == Role::Agent)?,
            name: parse::name(&subject.name).ok()?,
            key: key_id(&subject.public_key),
            authority: folder.issuer_of(certificate).ok()?.id.clone(),
            expiry_unix_s: expiry(certificate),
            is_claim: subject.is_claim(),
        })
    }

    /// Signs and lists a certificate for the holder of `shown`, who is at `address` or else is this node.
    pub(super) async fn issue(
        &self,
        shown: &CertificateDer<'static>,
        request: Request,
        address: Option<&str>,
    ) -> anyhow::Result<Renewed> {
        let folder = self.identity().folder.clone();
        folder.trust.check_revocation(shown).context("the folder's key is revoked")?;
        let issuer = folder.issuer_of(shown)?;
        let mut subject = Subject::of(shown).context("the certificate names no role")?;
        let (role, is_claim) = (subject.role, subject.is_claim());
        // The pods of a tier share one folder, and are listed by their own names.
        let name = if role == Role::Agent && !is_claim { &subject.name } else { &request.name };
        let name = parse::name(name).map_err(|advice| anyhow!("as --name, {advice}"))?;
        if subject.name == ENROLMENT {
            let public_key = request.host_key.context("a host that enrols must give its key")?;
            subject = Subject { role, name: name.clone(), hosts: Vec::new(), public_key };
        }
        let (key, expiry_unix_s) = (key_id(&subject.public_key), folder.trust.clock.unix_s() + LIFETIME_SECONDS);
        ensure!(!folder.trust.revoked.contains(&key), "the host's key {key} is revoked");
        let leaf = issuer.sign(&subject, expiry_unix_s)?.into();
        let issued = Issued { role, name, key, authority: issuer.id.clone(), expiry_unix_s, is_claim };
        let registrar = self.registrar.get().context("this node issues no certificates")?;
        let listing = registrar(issued.clone());
        let is_listed = match is_claim {
            true => listing.await.map(|()| true)?,
            false => matches!(timeout(LISTING_PATIENCE, listing).await, Ok(Ok(()))),
        };
        tracing::info!(target: "backtrail::audit", %role, name = issued.name, key = issued.key, address, "issued a certificate");
        Ok(Renewed { leaf, is_listed })
    }
}

#[test]
fn golden_renewal() {
    backtrail_golden::fixed::<(Request, Answer)>("renewal");
}
