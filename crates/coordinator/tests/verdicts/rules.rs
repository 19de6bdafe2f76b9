//! The fleet's rules, from the store's own state machine to each link.

use backtrail_model::fleet_rules::RulesChange;
use backtrail_store::fleet::Declaration;

use crate::rig::Rig;

#[test]
fn rules_go_once_to_each_host_that_lacks_them_and_never_to_one_that_takes_none() {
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

#[test]
fn a_new_host_is_not_given_a_restored_stores_rules_while_another_host_has_later_ones() {
    let mut rig = Rig::on_defaults(2);
    rig.real_fleet = Some(Default::default());
    let set = |rig: &mut Rig, replaces, serial| {
        let change = Declaration::Rules(RulesChange { replaces, text: "#".into() });
        rig.real_fleet.as_mut().unwrap().0.declare(change, serial);
    };
    set(&mut rig, 0, 5);
    (rig.hosts[0].rules_serial, rig.hosts[0].awaits_rules, rig.hosts[1].rules_serial) = (Some(0), true, Some(7));
    rig.replace_coordinator();
    rig.run(2000);
    rig.kill(0);
    rig.start(0);
    rig.kill(1);
    rig.run(2000);
    assert_eq!(rig.hosts[0].rules_heard, [0; 0]);
    set(&mut rig, 5, 9);
    rig.run(2000);
    assert_eq!(rig.hosts[0].rules_heard, [9]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: the new host has the earlier rules")]
fn known_issue_a_new_host_that_comes_first_is_not_given_a_restored_stores_rules() {
    let mut rig = Rig::on_defaults(2);
    rig.real_fleet = Some(Default::default());
    rig.real_fleet.as_mut().unwrap().0.declare(Declaration::Rules(RulesChange { replaces: 0, text: "#".into() }), 5);
    (rig.hosts[0].rules_serial, rig.hosts[0].awaits_rules, rig.hosts[1].rules_serial) = (Some(0), true, Some(7));
    rig.replace_coordinator();
    rig.run(2000);
    rig.kill(1);
    rig.replace_coordinator();
    rig.run(2000);
    assert!(rig.hosts[0].rules_heard.is_empty(), "KNOWN ISSUE: the new host has the earlier rules");
}
