//! How a node gets a certificate. It asks on a connection of its own to its usual peer's port. A store node signs, and a
//! coordinator passes an agent's request on to one.
//!
//! The caller shows its folder's certificate, which may have expired. It gets the same certificate with a later expiry,
//! or, if it shows the one for enrolment, a certificate for its host's name and key.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::BoxFuture;
use rand::seq::SliceRandom;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Identity, Keys};
use crate::certificates::{ENROLMENT, LIFETIME_SECONDS, SHARED, Subject, key_id, server_name};
use crate::dial::first_to_answer;
use crate::read_ahead::ReadAhead;
use crate::security::open;
use crate::{Role, Stream, parse, throttled};

pub(super) const PATIENCE: Duration = Duration::from_secs(10);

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

type Answer = Result<Vec<u8>, String>;

impl Keys {
    /// Asks one of the nodes that this one dials.
    pub(super) async fn ask(&self, identity: &Identity, request: &Request) -> anyhow::Result<CertificateDer<'static>> {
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
        let (_, answer) = stream.receive_greeting::<Answer>().await.with_context(|| format!("a {role} hung up"))?;
        answer.map(Into::into).map_err(|refusal| anyhow!(refusal))
    }

    /// Answers one request of a peer with this role.
    pub async fn serve_renewal(&self, mut stream: Stream, role: Role) -> io::Result<()> {
        let serving = async {
            let (_, request) = stream.receive_greeting::<Request>().await?;
            let (address, name) = (stream.socket().peer_addr()?, request.name.clone());
            let caller = (stream.peer_chain()[0].to_vec(), address.to_string());
            let answer = self.answer(request, role, caller).await;
            let answer: Answer = answer.map(|leaf| leaf.to_vec()).map_err(|error| format!("{error:#}"));
            if let Err(error) = &answer {
                self.refusals.fetch_add(1, Relaxed);
                throttled!(warn, %address, name, error, "gave no certificate");
            }
            stream.send_greeting(answer).await
        };
        timeout(PATIENCE, serving).await?
    }

    async fn answer(
        &self,
        mut request: Request,
        role: Role,
        caller: (Vec<u8>, String),
    ) -> anyhow::Result<CertificateDer<'static>> {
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

    /// Signs and lists a certificate for the holder of `shown`, who is at `address` or else is this node.
    pub(super) async fn issue(
        &self,
        shown: &CertificateDer<'static>,
        request: Request,
        address: Option<&str>,
    ) -> anyhow::Result<CertificateDer<'static>> {
        let folder = self.identity().folder.clone();
        folder.trust.check_revocation(shown).context("the folder's key is revoked")?;
        let issuer = folder.issuer_of(shown)?;
        let mut subject = Subject::of(shown).context("the certificate names no role")?;
        let role = subject.role;
        let is_claim = role == Role::Agent && [ENROLMENT, SHARED].contains(&&*subject.name);
        // The pods of a tier share one folder, and are listed by their own names.
        let name = if role == Role::Agent && !is_claim { &subject.name } else { &request.name };
        let name = parse::name(name).map_err(|advice| anyhow!("as --name, {advice}"))?;
        if subject.name == ENROLMENT {
            let public_key = request.host_key.context("a host that enrols must give its key")?;
            subject = Subject { role, name: name.clone(), hosts: Vec::new(), public_key };
        }
        let (key, expiry_unix_s) = (key_id(&subject.public_key), UnixTime::now().as_secs() + LIFETIME_SECONDS);
        ensure!(!folder.trust.revoked.contains(&key), "the host's key {key} is revoked");
        let leaf = issuer.sign(&subject, expiry_unix_s)?.into();
        let issued = Issued { role, name, key, authority: issuer.id.clone(), expiry_unix_s, is_claim };
        self.registrar.get().context("this node issues no certificates")?(issued.clone()).await?;
        tracing::info!(target: "backtrail::audit", %role, name = issued.name, key = issued.key, address, "issued a certificate");
        Ok(leaf)
    }
}

#[test]
fn golden_renewal() {
    backtrail_golden::fixed::<(Request, Answer)>("renewal");
}
