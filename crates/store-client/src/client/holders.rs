//! Follows which keys hold the hosts' names that have changed hands, so that the coordinator refuses the former keys.

use std::sync::Arc;
use std::time::Duration;

use backtrail_node::{Issued, Security};

use super::{PATIENCE, Shared};
use crate::protocol::Request;

const ASK_EVERY: Duration = Duration::from_secs(2);

impl Shared {
    pub(super) async fn follow_name_holders(self: Arc<Self>, security: Security) {
        let (fleet, mut known_changes) = (self.view.wait_for_layout().await.fleet_group(), 0);
        while security.has_tls() {
            let request = Request::NameHolders { known_changes };
            let answer = self.view.call_leader::<Option<(u64, Vec<Issued>)>>(fleet, &request, None, PATIENCE).await;
            if let Ok(Some((changes, holders))) = answer {
                known_changes = changes;
                security.set_name_holders(holders).await;
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
}
