//! The fleet's rules, from the store's own state machine to each link.

use backtrail_model::fleet_rules::RulesChange;
use backtrail_store::fleet::Declaration;

use crate::rig::Rig;

#[test]
fn rules_go_once_to_each_host_that_lacks_them_and_never_to_an_agent_of_0_7_0() {
    let mut rig = Rig::on_defaults(3);
    rig.real_fleet = Some(Default::default());
    (rig.hosts[1].rules_serial, rig.hosts[2].rules_serial) = (Some(0), Some(0));
    rig.replace_coordinator();
    rig.run(2000);
    rig.real_fleet.as_mut().unwrap().0.declare(Declaration::Rules(RulesChange { replaces: 0, text: "#".into() }), 7);
    rig.run(2000);
    let heard = |rig: &Rig| [0, 1, 2].map(|host| rig.hosts[host].rules_heard.clone());
    assert_eq!(heard(&rig), [vec![], vec![7], vec![7]]);

    rig.hosts[1].rules_serial = Some(7);
    (0..3).for_each(|host| rig.kill(host));
    (0..3).for_each(|host| rig.start(host));
    rig.run(2000);
    assert_eq!(heard(&rig), [vec![], vec![7], vec![7, 7]]);
}
