//! Packs that a follower passes on to its leader, as a coordinator's gateway.
//!
//! The follower keeps such a pack under a random *token*, and the leader's append names the token in place of the bytes.
//! Either side may have forgotten a pack, and then the append carries it as usual.

use std::sync::Arc;
use std::time::Duration;

use backtrail_api::Unavailable;
use backtrail_wire::store::SealResult;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

use super::Context;
use crate::protocol::{Inner, Request};
use crate::raft::Group;
use crate::rpc::Message;
use crate::unavailable;

/// The other follower can complete a commit before this one's append has left.
const KEPT_AFTER_ANSWER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Passing {
    /// The packs that this node has passed on, by their token.
    kept: Shelf<u64, Bytes>,
    /// The packs that it was passed, by their follower and their address in memory. The clone keeps that address theirs.
    offered: Shelf<(String, usize), (u64, Bytes)>,
}

struct Shelf<K, V>(Arc<Mutex<HashMap<K, V>>>);

impl<K, V> Default for Shelf<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + std::hash::Hash + Send + 'static, V: Send + 'static> Shelf<K, V> {
    /// The value stays until it is taken, or until shortly after the guard is dropped.
    fn put(&self, key: K, value: V) -> impl Sized + use<K, V> {
        self.0.lock().insert(key.clone(), value);
        let (shelf, (guard, dropped)) = (Arc::clone(&self.0), tokio::sync::oneshot::channel::<()>());
        tokio::spawn(async move {
            dropped.await.ok();
            if shelf.lock().contains_key(&key) {
                tokio::time::sleep(KEPT_AFTER_ANSWER).await;
                shelf.lock().remove(&key);
            }
        });
        guard
    }

    fn take(&self, key: &K) -> Option<V> {
        self.0.lock().remove(key)
    }
}

impl Passing {
    /// The token under which this follower has the very same bytes. It is given once.
    pub fn token_of(&self, follower: &str, pack: &Bytes) -> Option<u64> {
        let (token, whole) = self.offered.take(&(follower.to_owned(), pack.as_ptr().addr()))?;
        (whole.len() == pack.len()).then_some(token)
    }

    pub fn take(&self, token: u64) -> Option<Bytes> {
        self.kept.take(&token)
    }
}

impl Context {
    /// The leader's answer to the pack.
    pub(super) async fn pass_on(&self, shard: Group, pack: Bytes) -> Result<Message, Unavailable> {
        let leader = self.view.leader(shard).filter(|leader| !leader.has_slow_path());
        let no_leader = || unavailable(format!("{} has no quick path to {}", self.name, self.view.name(shard)));
        let (leader, token) = (leader.ok_or_else(no_leader)?, rand::random());
        let _kept = self.passing.kept.put(token, pack.clone());
        let request = Request::from(Inner::Passed((shard, self.address.clone(), token)));
        leader.pass_on(Message::new(&request, [pack])).await
    }

    pub(super) async fn write_passed(
        &self,
        (shard, follower, token): (Group, String, u64),
        pack: Bytes,
    ) -> Result<Vec<SealResult>, Unavailable> {
        let _offered = self.passing.offered.put((follower, pack.as_ptr().addr()), (token, pack.clone()));
        self.replica(shard)?.write(pack, None).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_stands_only_for_the_same_bytes_at_the_same_follower_and_only_for_a_while() {
    let (passing, pack) = (Passing::default(), Bytes::from(vec![7; 100]));
    let offer = || passing.offered.put(("a".into(), pack.as_ptr().addr()), (1, pack.clone()));
    let guard = offer();
    tokio::time::sleep(3 * KEPT_AFTER_ANSWER).await;
    assert_eq!((passing.token_of("b", &pack), passing.token_of("a", &pack.to_vec().into())), (None, None));
    assert_eq!((passing.token_of("a", &pack), passing.token_of("a", &pack)), (Some(1), None));
    drop((guard, offer()));
    assert_eq!(passing.token_of("a", &pack.slice(..50)), None);
    drop(offer());
    tokio::time::sleep(2 * KEPT_AFTER_ANSWER).await;
    assert!(pack.is_unique());
}
