//! The node that a set of connections is meant for.
//!
//! A name can lead to the wrong node, as when a pod gets a peer's old IP while DNS is out of date. So a node gives its
//! advertised address at each dial, and the caller hangs up unless that is the node it meant. The next dial resolves the
//! name again.
//!
//! An address in the settings may also be an *alias*, which no node advertises. All connections to an alias must reach the
//! same node, because that node's status decides which calls they carry.

use std::io::{self, ErrorKind};

use backtrail_node::throttled;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub struct Addressee {
    pub address: String,
    binding: Mutex<Binding>,
}

#[derive(Default)]
struct Binding {
    may_be_alias: bool,
    /// The advertised address of the node that an alias has led to.
    reached: Option<String>,
    /// Closes every connection that was dialled under this binding.
    connections: CancellationToken,
}

impl Binding {
    fn release(&mut self, address: &str) {
        if self.reached.take().is_some_and(|reached| reached != address) {
            std::mem::take(&mut self.connections).cancel();
        }
    }
}

impl Addressee {
    pub fn new(address: &str, may_be_alias: bool) -> Self {
        Self { address: address.into(), binding: Binding { may_be_alias, ..Binding::default() }.into() }
    }

    /// The token that closes a connection which is dialled now.
    pub fn connection_token(&self) -> CancellationToken {
        self.binding.lock().connections.child_token()
    }

    /// Fails unless the node that advertises `reached` is the addressee.
    pub fn check(&self, reached: &str) -> io::Result<()> {
        let binding = &mut *self.binding.lock();
        let meant = if binding.may_be_alias { binding.reached.get_or_insert(reached.into()) } else { &self.address };
        if meant == reached {
            return Ok(());
        }
        throttled!(warn, store = self.address, reached, "a store node's address leads to another node: check DNS");
        Err(io::Error::new(ErrorKind::ConnectionRefused, format!("the address leads to {reached}, not to {meant}")))
    }

    /// Notes that the address is a node's own, and closes any connection that has reached another.
    pub fn rule_out_alias(&self) {
        let binding = &mut *self.binding.lock();
        binding.may_be_alias = false;
        binding.release(&self.address);
    }

    /// Lets an alias lead to another node, after the last has failed.
    pub fn release_alias(&self) {
        self.binding.lock().release(&self.address);
    }
}

#[test]
fn an_alias_keeps_to_one_node_and_a_members_address_to_that_member() {
    let addressee = Addressee::new("a:1", true);
    let to_b = addressee.connection_token();
    assert!(addressee.check("b:1").is_ok() && addressee.check("c:1").is_err());
    addressee.release_alias();
    let to_c = addressee.connection_token();
    assert!(to_b.is_cancelled() && addressee.check("c:1").is_ok() && !to_c.is_cancelled());
    addressee.rule_out_alias();
    assert!(to_c.is_cancelled() && addressee.check("c:1").is_err() && addressee.check("a:1").is_ok());
}
