//! When the cluster version rises.

use std::time::Duration;

use vatwork_types::{NodeId, control::ControlRequest, format::FormatVersion, request::Response};

use crate::fixture::{Fixture, create_bootstrap};

const CURRENT: u8 = FormatVersion::CURRENT.0;

/// Returns the cluster version afterwards.
fn report_version(fixture: &mut Fixture, node: u32, version: u8) -> u8 {
    fixture
        .send_report(NodeId(node), |report| report.newest_version = Some(FormatVersion(version)));
    fixture.run_for(Duration::from_secs(1));
    fixture.map.format.version.0
}

#[test]
fn version_rises_to_the_newest_that_every_node_supports_and_never_falls() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    assert_eq!(report_version(&mut fixture, 1, CURRENT + 2), CURRENT);
    assert_eq!(report_version(&mut fixture, 2, CURRENT + 1), CURRENT);
    // Node 2 is rolled back, and node 4 joins with the old build.
    assert_eq!(report_version(&mut fixture, 2, CURRENT), CURRENT);
    assert_eq!(report_version(&mut fixture, 4, CURRENT), CURRENT);
    fixture.replace_leader();
    assert_eq!(report_version(&mut fixture, 3, CURRENT + 1), CURRENT);
    assert_eq!(report_version(&mut fixture, 2, CURRENT + 1), CURRENT);
    assert_eq!(report_version(&mut fixture, 4, CURRENT + 1), CURRENT + 1);
    assert!(fixture.map.format.upgraded_nodes.keys().eq(&[NodeId(1)]));
    assert_eq!(report_version(&mut fixture, 4, CURRENT), CURRENT + 1);
    fixture.replace_leader();
}

#[test]
fn version_waits_for_a_node_that_is_down_although_it_was_upgraded() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    report_version(&mut fixture, 3, CURRENT + 1);
    fixture.report_unreachable(NodeId(3), false);
    report_version(&mut fixture, 1, CURRENT + 1);
    assert_eq!(report_version(&mut fixture, 2, CURRENT + 1), CURRENT);
    fixture.run_for(Duration::from_secs(5));
    assert_eq!(fixture.map.format.version.0, CURRENT);
    assert_eq!(report_version(&mut fixture, 3, CURRENT + 1), CURRENT + 1);
}

#[test]
fn held_version_rises_only_after_its_release() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    fixture.execute_request(ControlRequest::HoldVersion { is_held: true });
    fixture.replace_leader();
    (1..=3).for_each(|node| assert_eq!(report_version(&mut fixture, node, CURRENT + 1), CURRENT));
    fixture.execute_request(ControlRequest::HoldVersion { is_held: false });
    assert_eq!(fixture.map.format.version.0, CURRENT + 1);
}

#[test]
fn switch_needs_a_recent_report_of_the_staged_version_from_every_node() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    let version = FormatVersion(CURRENT + 1);
    let report_staged_version = |fixture: &mut Fixture, node, version| {
        fixture.send_report(NodeId(node), |report| report.staged_version = version);
    };
    let is_switched = |fixture: &mut Fixture| {
        let response = fixture.execute_request(ControlRequest::RaiseVersion { version });
        assert_eq!(response == Response::Done, fixture.map.format.version == version);
        response == Response::Done
    };
    (1..=3).for_each(|node| report_staged_version(&mut fixture, node, Some(version)));
    fixture.run_for(Duration::from_secs(4));
    assert!(!is_switched(&mut fixture));
    for last_version in [None, Some(FormatVersion(CURRENT + 2))] {
        (1..=3).for_each(|node| report_staged_version(&mut fixture, node, Some(version)));
        report_staged_version(&mut fixture, 3, last_version);
        assert!(!is_switched(&mut fixture));
    }
    for is_held in [true, false] {
        fixture.execute_request(ControlRequest::HoldVersion { is_held });
        (1..=3).for_each(|node| report_staged_version(&mut fixture, node, Some(version)));
        assert_eq!(is_switched(&mut fixture), !is_held);
    }
}
