//! A component learns that a restore has rewound it.

use crate::support::*;

#[interface]
trait Recorder {
    fn record_message(&self, message: String) -> (u64, u32);
    fn list_restores(&self) -> Vec<(u32, u64)>;
}

#[test]
fn restore_hook_runs_once_and_first_wherever_the_leader_crashes() {
    for_each_step(|point| {
        let mut cluster = TestCluster::new(1);
        let recorder: RecorderRef = cluster.spawn("delivery_recorder", &());
        cluster.call(recorder.record_message("kept".into())).unwrap();
        let in_transit = cluster.start_call(recorder.record_message("in transit".into()));
        let backup = cluster.create_backup();
        assert_eq!(cluster.call(recorder.record_message("lost".into())), Ok((2, 1)));

        cluster.restore_backup(&backup);
        cluster.inject_at(point, |cluster| drop(cluster.crash_leader(1)));
        assert_eq!(cluster.wait_for_outcome(in_transit), Ok((1, 1)));
        cluster.cancel_injection();
        let expected = vec![(cluster.get_generation(), 1)];
        assert_eq!(cluster.call(recorder.list_restores()), Ok(expected));
    });
}

#[test]
fn each_restore_of_one_backup_has_its_own_generation() {
    let mut cluster = TestCluster::new(1);
    let recorder: RecorderRef = cluster.spawn("delivery_recorder", &());
    let backup = cluster.create_backup();
    assert_eq!(cluster.call(recorder.list_restores()), Ok(Vec::new()));
    for generation in 1..=2 {
        cluster.restore_backup(&backup);
        assert_eq!(cluster.call(recorder.list_restores()), Ok(vec![(generation, 0)]));
    }
}
