//! The store's MAC on what a coordinator's memo says was committed.
//!
//! Its secret is in the fleet's log from the founding on, so backups and old folders have it too. Such a memo stays evidence of a
//! [rollback](super::rollback) after its signer's key is revoked, and no host can forge one.

use backtrail_api::Unavailable;
use backtrail_store_client::protocol::ENDORSES_SINCE;
use bytes::Bytes;
use ring::hmac;

use super::Replica;
use crate::raft::Note;

impl Replica {
    /// As the leader of the fleet's group.
    pub async fn draw_memo_key(&self) -> Result<(), Unavailable> {
        let is_due = self.fleet.lock().memo_key.is_none() && self.context.view.cluster_version() >= ENDORSES_SINCE;
        if is_due { self.propose(&Note::MemoKey(rand::random())).await } else { Ok(()) }
    }

    pub fn endorse(&self, testimony: &[u8]) -> Result<Option<Bytes>, Unavailable> {
        self.leadership()?;
        let key = self.fleet.lock().memo_key.map(|key| hmac::Key::new(hmac::HMAC_SHA256, &key));
        Ok(key.map(|key| Bytes::copy_from_slice(hmac::sign(&key, testimony).as_ref())))
    }
}
