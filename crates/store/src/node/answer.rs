//! A node's answers to coordinators, other nodes and operators.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_node::{Peer, Role};
use backtrail_wire::store::{Sync, Synced};
use bytes::Bytes;

use super::Context;
use crate::cluster_id::ClusterId;
use crate::fleet::Dispatcher;
use crate::protocol::{Inner, Request, Status};
use crate::raft::Note;
use crate::rpc::Message;
use crate::unavailable;

const RELAY_PATIENCE: Duration = Duration::from_secs(2);

fn plain(value: impl serde::Serialize) -> Result<Message, Unavailable> {
    Ok(Message::answer(value, []))
}

fn only(mut packs: Vec<Bytes>) -> Result<Bytes, Unavailable> {
    packs.pop().ok_or_else(|| unavailable("a message lacks its second part"))
}

impl Context {
    fn fleet_with_room_for_triggers(&self) -> Result<Arc<crate::replica::Replica>, Unavailable> {
        let replica = Some(self.fleet_replica()?).filter(|it| it.fleet.lock().fleet.has_room_for_trigger());
        replica.ok_or_else(|| unavailable("too many manual triggers are pending"))
    }

    /// Large futures are boxed, or every heartbeat and poll would copy the largest.
    pub(super) async fn answer(
        self: Arc<Self>,
        message: Message,
        caller: Option<ClusterId>,
        peer: Arc<Peer>,
    ) -> Result<Message, Unavailable> {
        let (request, packs) = message.open()?;
        let is_store = peer.may_act_as(Role::Store);
        super::audit::log(&request, &peer);
        let own = self.view.layout().map(|layout| layout.cluster);
        let is_foreign = own.zip(caller).is_some_and(|(own, caller)| !own.matches(caller));
        self.members.latest_restore.fetch_max(caller.and_then(ClusterId::restored_at).unwrap_or(0), Relaxed);
        match request {
            Request::Status { .. } if is_foreign => plain(self.status(0)),
            Request::Status { from, process, hearsay } => {
                let mut callers_lineage = Vec::new();
                if let Some(address) = from.filter(|address| is_store && *address != self.address) {
                    self.view.meet(&address);
                    callers_lineage = self.receipts.note_process(&address, process);
                }
                self.receipts.note_coordinator(process, &hearsay.lineage);
                hearsay.hosts_clock.into_iter().for_each(|clock| self.note_hosts_clock(process, clock));
                let layout_version = hearsay.layout_version;
                self.take_hearsay(hearsay);
                plain(Status { callers_lineage, ..self.status(layout_version) })
            }
            Request::Inner(Inner::Bootstrap { founders, zones, shards, start }) if is_store => {
                plain(Box::pin(self.bootstrap(founders, zones, shards, start)).await?)
            }
            Request::Inner(Inner::Restore(cluster, step)) if is_store => {
                plain(Box::pin(self.restore(cluster, *step)).await.map_err(|refusal| format!("{refusal:#}")))
            }
            Request::Inner(Inner::Repair(repair)) if is_store => {
                plain(Box::pin(repair.run(&self)).await.map_err(|refusal| format!("{refusal:#}")))
            }
            _ if is_foreign || caller.is_none() => {
                Err(unavailable(format!("{} is not in the caller's cluster", self.name)))
            }
            Request::Write(shard) => plain(Box::pin(self.replica(shard)?.write(only(packs)?, None)).await?),
            Request::PassOn(shard) => Box::pin(self.pass_on(shard, only(packs)?)).await,
            Request::WriteBody(shard) => plain(Box::pin(self.replica(shard)?.write_body(only(packs)?)).await?),
            Request::WriteHead(shard, body) => {
                plain(Box::pin(self.replica(shard)?.write(only(packs)?, Some(body))).await?)
            }
            Request::Priors(shard, traces) => plain(Box::pin(self.priors(shard, traces)).await?),
            Request::Rule(shard, decree) => plain(Box::pin(self.replica(shard)?.rule(decree)).await?),
            Request::Watched { shard, live, during_unix_us, from } => {
                plain(Box::pin(self.watched(shard, live, during_unix_us, from)).await?)
            }
            Request::Sync(call) => plain(Box::pin(self.sync(call.into())).await?),
            Request::NameHolders { known_changes } => {
                plain(self.fleet_replica()?.fleet.lock().fleet.name_holders(known_changes))
            }
            Request::Linked(certificates) => plain(Box::pin(self.list_linked(certificates)).await?),
            Request::AccountFor((cluster, ..)) if own != Some(cluster) => {
                Err(unavailable("those are another cluster's commits"))
            }
            Request::AccountFor((_, group, commits)) => {
                plain(Box::pin(self.replica(group)?.account_for(&commits)).await?)
            }
            Request::Endorse(testimony) => plain(self.fleet_replica()?.endorse(&testimony)?),
            Request::Notes { refusals } => {
                self.notes.add_refusals(&refusals);
                plain(())
            }
            Request::AwaitQueries { client, name, zone, weight, build } => {
                plain(self.notes.await_queries(client, name, zone, weight, build, self.now_us()).await)
            }
            Request::Answers(answers) => {
                let unheard = packs.first().map(|pack| backtrail_wire::tagged::decode(pack)).transpose();
                self.notes.take_answers(answers, unheard.map_err(unavailable)?.unwrap_or_default());
                plain(())
            }
            Request::AwaitDraftQuestions { client } => {
                let (numbers, questions): (Vec<u64>, Vec<Bytes>) = self.drafts.poll(client).await.into_iter().unzip();
                Ok(Message::answer(numbers, questions))
            }
            Request::DraftAnswer { client, number } => {
                self.drafts.take_answer(client, number, packs.into_iter().next());
                plain(())
            }
            Request::Relay(group) => {
                let (request, packs) = Message::from_parts(packs)?.open()?;
                let may_ask = is_store
                    || matches!(
                        request,
                        Request::Write(_)
                            | Request::WriteBody(_)
                            | Request::WriteHead(..)
                            | Request::Priors(..)
                            | Request::Rule(..)
                            | Request::Sync(..)
                            | Request::NameHolders { .. }
                            | Request::Linked(_)
                            | Request::Endorse(_)
                            | Request::Watched { .. }
                    );
                may_ask.then_some(()).ok_or_else(|| unavailable("cannot relay that"))?;
                let no_leader =
                    || unavailable(format!("{} has no leader that {} reaches", self.view.name(group), self.name));
                let leader = self.view.leader(group).ok_or_else(no_leader)?;
                leader.exchange_bulk(Message::new(&request, packs), RELAY_PATIENCE).await.map_err(unavailable)
            }
            Request::Inner(request) if is_store => self.answer_inner(request, packs).await,
            Request::Inner(_) => Err(unavailable("only a store node's certificate may ask that")),
        }
    }

    async fn answer_inner(self: Arc<Self>, request: Inner, packs: Vec<Bytes>) -> Result<Message, Unavailable> {
        match request {
            Inner::Raft(group, request) => Box::pin(self.replica(group)?.receive(*request, packs)).await,
            Inner::Histories { shard, traces, current } => {
                let replica = self.replica(shard)?;
                if current {
                    replica.barrier().await?;
                }
                plain(replica.histories(traces).await?)
            }
            Inner::Glance(traces) => plain(self.glance_here(traces).await),
            Inner::Certify(issued) => plain(Box::pin(self.certify(issued)).await?),
            Inner::Certificates => {
                let replica = self.fleet_replica()?;
                replica.barrier().await?;
                plain(replica.fleet.lock().fleet.certificates())
            }
            Inner::Wholes((shard, traces, applied)) => {
                plain(Box::pin(self.replica(shard)?.wholes(traces, applied)).await?)
            }
            Inner::MovedBlock((shard, part, block)) => {
                // Another replica would get the same from the bucket, so its failure is an answer.
                let block = Box::pin(self.replica(shard)?.moved_block(part, block)).await?;
                Ok(Message::answer(block.as_ref().map(drop), block.clone()))
            }
            Inner::UnmovedSince(shard) => plain(Box::pin(self.replica(shard)?.unmoved_since()).await?),
            Inner::InheritedSince(_) => {
                let replica = self.fleet_replica()?;
                plain(replica.leadership().map(|_| replica.fleet.lock().fleet.inherited_since_unix_ms())?)
            }
            Inner::HasObject(path) => plain(Box::pin(self.has_object(&path)).await?),
            Inner::Mark((shard, traces, mark)) => plain(Box::pin(self.replica(shard)?.mark(traces, mark)).await?),
            Inner::Passed(passed) => plain(Box::pin(self.write_passed(passed, only(packs)?)).await?),
            Inner::Votes => plain(self.votes()),
            Inner::Absences { shard, traces, current } => plain(self.absences_here(shard, traces, current).await?),
            Inner::Barrier(group) => plain(self.replica(group)?.barrier().await?.index),
            Inner::Extent { shard, position, extent } => {
                Ok(Message::answer((), [Box::pin(self.replica(shard)?.extent(position, extent)).await?]))
            }
            Inner::BodyExtent(body, extent) => {
                Ok(Message::answer((), [Box::pin(self.replica(body.shard)?.body_extent(body, extent)).await?]))
            }
            Inner::Entry(group, id) => plain(Box::pin(self.replica(group)?.copy_of(id)).await?),
            Inner::Ask(shard) => Ok(Message::answer((), [Box::pin(self.ask_here(shard, only(packs)?)).await?])),
            Inner::Get(get) => Box::pin(self.get_here(get)).await,
            Inner::Forwarded { shard, position } => {
                plain(self.replica(shard)?.propose(&Note::Forwarded(position)).await?)
            }
            Inner::Trigger { trace, sequence, related } => {
                let replica = self.fleet_with_room_for_triggers()?;
                plain(replica.propose(&Note::Trigger { trace, sequence, related }).await?)
            }
            Inner::Keep(keep) => plain(self.fleet_with_room_for_triggers()?.propose(&Note::Keep(keep)).await?),
            Inner::Rates(question) => {
                let api = self.api.lock().clone().ok_or_else(|| unavailable("the node is starting"))?;
                Ok(Message::answer((), [api.answer_about_rates(question).await]))
            }
            Inner::Triggered(traces) => plain(self.triggered(traces).await?),
            Inner::HostNames(hosts) => {
                let replica = self.fleet_replica()?;
                let state = replica.fleet.lock();
                plain(hosts.into_iter().map(|host| state.fleet.host_name(host)).collect::<Vec<_>>())
            }
            Inner::RemoveHost(host) => plain(self.fleet_replica()?.propose(&Note::RemoveHost(host)).await?),
            Inner::Declare(declaration) => plain(self.fleet_replica()?.propose(&Note::Declare(declaration)).await?),
            Inner::Fleet => {
                let replica = self.fleet_replica()?;
                replica.barrier().await?;
                let view = replica.fleet.lock().fleet.view(self.now_us() / 1000);
                let shards = self.dispatcher.lock().may_have_lost.clone().into_iter();
                let maybe_lost_shards = shards.filter_map(|(shard, may_have)| may_have.then_some(shard)).collect();
                plain(backtrail_api::Fleet { maybe_lost_shards, ..view })
            }
            Inner::Thresholds(news_since_unix_ms) => {
                let replica = self.fleet_replica()?;
                replica.barrier().await?;
                plain(replica.fleet.lock().thresholds.summaries(news_since_unix_ms))
            }
            Inner::Tally(shard, question) => plain(Box::pin(self.answer_tally(shard, question)).await?),
            Inner::Bootstrap { .. } | Inner::Restore(..) | Inner::Repair(_) => Err(unavailable("cannot relay that")),
            Inner::Page { group, after, through } => plain(Box::pin(self.replica(group)?.page(after, through)).await?),
            Inner::Remove(address) => plain(Box::pin(self.remove(address)).await?),
            Inner::RequireVersion(version) => plain(Box::pin(self.require_version(version)).await?),
            Inner::Abandon { address, running } => plain(Box::pin(self.abandon(address, &running)).await?),
            Inner::Expired { shard, through, from } => plain(self.replica(shard)?.expired_page(through, from).await?),
            Inner::HasLostBody(body) => plain(self.replica(body.shard)?.has_lost_body(body).await?),
            Inner::HasDamagedBody(body, extent) => {
                plain(Box::pin(self.replica(body.shard)?.has_damaged_body(body, extent)).await)
            }
            Inner::Void { shard, position } => plain(self.replica(shard)?.propose(&Note::Void(position)).await?),
            Inner::Base(group, position) => plain(self.replica(group)?.base_through(position)?),
            Inner::Holds(group, id, generation) => plain(self.replica(group)?.holds(id, generation)?),
        }
    }

    async fn sync(&self, mut sync: Box<Sync>) -> Result<Synced, Unavailable> {
        let replica = self.fleet_replica()?;
        if !sync.statuses.is_empty() {
            self.syncs.join((), self.notes.coordinator_count(), async |all| all).await;
        }
        let leader = replica.leadership()?;
        let thresholds = replica.exchange_thresholds(std::mem::take(&mut sync.vitals.thresholds))?;
        let propose = async |sync| replica.propose_as(leader, replica.command(&Note::Sync(sync), Bytes::new())?).await;
        let unix_ms = self.now_us() / 1000;
        Dispatcher::screen_goodbyes(&replica.fleet.lock().fleet, &mut sync);
        replica.fleet.lock().fleet.screen_statuses(&mut sync);
        self.dispatcher.lock().twins.screen(&replica.fleet.lock().fleet, &mut sync);
        if replica.fleet.lock().fleet.has_new_pool(&sync) {
            let _registering = self.registering.lock().await;
            // The log may still hold a registration whose request was given up. An empty sync is applied after it.
            propose(Box::default()).await?;
            self.dispatcher.lock().screen(&replica.fleet.lock().fleet, &mut sync);
            propose(sync.clone()).await?;
        } else if replica.fleet.lock().fleet.is_news(&sync, unix_ms) {
            propose(sync.clone()).await?;
        } else {
            // Seals rest on the answer's roster being no older than the request, which a deposed leader's may be.
            replica.barrier().await?;
        }
        // The agreement notes any jump, so no answer has a time without the jumps that led to it.
        let (unix_ms, past) = (replica.agreement()?.unix_us / 1000, self.past());
        let clock_step = replica.fleet.lock().fleet.clock_step(&past);
        let now_ms = self.started.elapsed().as_millis() as u64;
        let synced = self.dispatcher.lock().answer(&replica.fleet.lock().fleet, &sync, now_ms);
        Ok(Synced { unix_ms, clock_step, thresholds, cluster_version: self.view.cluster_version(), ..synced })
    }
}

#[cfg(test)]
mod tests {
    use backtrail_node::Security;
    use backtrail_wire::store::Prior;
    use clap::Parser;

    use super::*;
    use crate::beat::BEAT;
    use crate::rpc::Dialer;
    use crate::view::{View, Viewer};

    type Priors = Vec<Result<Option<Prior>, Unavailable>>;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        config: backtrail_store::Config,
    }

    #[tokio::test]
    async fn a_relayed_request_is_answered_by_the_leader_but_gains_no_rights() {
        let dir = tempfile::tempdir().unwrap();
        let authority = backtrail_node::certificates::Authority::open_or_create(dir.path()).unwrap();
        let [store, coordinator] = [Role::Store, Role::Coordinator].map(|role| {
            authority.issue(role, None, &[], &dir.path().join(role.name())).unwrap();
            dir.path().join(role.name())
        });
        let address = std::net::TcpListener::bind("127.0.74.30:0").unwrap().local_addr().unwrap().to_string();
        let (data, addresses) = (dir.path().join("data"), [address.clone()]);
        backtrail_store::bootstrap(&data, &address, &addresses, 1).unwrap();
        let (data, tls) = (data.to_str().unwrap(), store.to_str().unwrap());
        let flags = ["store", "--listen", &address, "--http", "127.0.0.1:0", "--data-dir", data, "--tls-dir", tls];
        tokio::spawn(backtrail_store::run(Flags::parse_from(flags).config, <_>::default()));

        let security = Security::new(Some(&coordinator), Role::Coordinator).unwrap();
        let (view, patience) =
            (View::start(Dialer::new(security, <_>::default()), Viewer::Coordinator, &addresses), BEAT * 240);
        let (prior, fleet) = (Request::Priors(0, vec![1.into()]), Request::from(Inner::Fleet));
        assert_eq!(view.call_leader::<Priors>(0, &prior, None, patience).await, Ok(vec![Ok(None)]));
        while view.relay(0).is_none() {
            tokio::time::sleep(BEAT).await;
        }
        let relayed = |request| Message::new(&Request::Relay(0), Message::new(request, []).into_parts());
        let link = &view.relay(0).unwrap().control;
        assert_eq!(link.call::<Priors>(relayed(&prior), patience).await, Ok((vec![Ok(None)], vec![])));
        let to_no_shard = Message::new(&Request::Relay(7), Message::new(&prior, []).into_parts());
        let refusal = link.call::<()>(to_no_shard, patience).await.unwrap_err();
        assert!(refusal.0.starts_with("shard 7 has no leader"), "{refusal}");
        assert_eq!(link.call::<()>(relayed(&fleet), patience).await, Err(unavailable("cannot relay that")));
        let refusal = link.call::<()>(Message::new(&fleet, []), patience).await.unwrap_err();
        assert!(refusal.0.contains("certificate"), "{refusal}");
    }
}
