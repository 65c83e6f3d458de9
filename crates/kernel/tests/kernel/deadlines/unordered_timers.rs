//! An unordered timer follows what its shard has saved, and waits for no other shard and no join.

use super::*;

const DELAY: Duration = Duration::from_millis(50);
const JOIN: Label = 1;
const PROOF: Label = 2;
const PAYMENT: Label = 3;
const ORDERED_TIMER: Label = 4;

impl Scenario {
    fn set_unordered_timer(&mut self, label: Label) {
        self.call(self.escrow.root, "set_unordered_timer", (label, DELAY.as_micros() as u64));
    }

    /// What `escrow` has received after `duration`, whether or not the cluster is idle then.
    fn read_labels_after(&mut self, duration: Duration) -> Vec<Label> {
        self.client.run_for(duration);
        let log = read_log(&mut self.client, self.escrow.root);
        log.iter().map(|text| text.parse().unwrap()).collect()
    }
}

#[test]
fn unordered_timer_follows_saved_messages_even_after_a_failover() {
    for failover_round_count in [None, Some(10), Some(60), Some(100)] {
        let mut scenario = Scenario::new();
        let senders = [2, 1].map(|shard| scenario.spawn_peer(shard).root);
        scenario.set_unordered_timer(TIMER);
        for (sender, labels) in senders.into_iter().zip([0..100, 100..200]) {
            scenario.call(sender, "send", (scenario.escrow.root, labels));
        }
        if let Some(round_count) = failover_round_count {
            scenario.client.run_for(round_count * ROUND_TIME);
            scenario.client.restart_leader(1);
        }
        scenario.assert_timer_follows(200);
    }
}

#[test]
fn unordered_timer_passes_an_ordered_one_that_waits_for_an_unreachable_sender() {
    let mut scenario = Scenario::new();
    let payer = scenario.spawn_peer(2).root;
    scenario.call(payer, "send", (scenario.escrow.root, PAYMENT..PAYMENT + 1));
    scenario.client.run_for(DELAY);
    scenario.client.broken_links.extend([(1, 2), (2, 1)]);
    scenario.call(scenario.escrow.root, "set_timer", (ORDERED_TIMER, DELAY.as_micros() as u64));
    scenario.set_unordered_timer(TIMER);
    assert_eq!(scenario.read_labels_after(10 * DELAY), [PAYMENT, TIMER]);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PAYMENT, TIMER, ORDERED_TIMER]);
}

#[test]
fn unordered_timer_passes_a_message_that_waits_for_a_join() {
    let mut scenario = Scenario::new();
    let [contract, bank, hub] = [1; 3].map(|shard| scenario.spawn_peer(shard));
    let escrow = scenario.escrow.root;
    let promises = [contract, bank].map(|decider| scenario.create_promise(decider.root));
    let [monitor] = scenario.client.call_method::<[Slot; 1]>(hub.root, "monitor", contract.root);
    scenario.call(escrow, "join", (promises, JOIN));
    scenario.call(contract.root, "resolve", ());
    scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let Response::Settled(Ok(proof)) =
        scenario.client.run_command(Command::Watch { promise: monitor.0 })
    else {
        panic!("the monitor was not fulfilled");
    };
    scenario.call(escrow, "set_timer", (ORDERED_TIMER, DELAY.as_micros() as u64));
    scenario.set_unordered_timer(TIMER);
    scenario.call(hub.root, "send_proof", (escrow, PROOF, Slot(proof.slots[0])));
    scenario.call(bank.root, "send", (escrow, PAYMENT..PAYMENT + 1));
    assert_eq!(scenario.read_labels_after(10 * DELAY), [PAYMENT, TIMER]);

    // The lane has emptied, so the next timer has the same index as the one that passed the message.
    scenario.set_unordered_timer(TIMER);
    assert_eq!(scenario.read_labels_after(10 * DELAY), [PAYMENT, TIMER, TIMER]);
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [PAYMENT, TIMER, TIMER, JOIN, PROOF, ORDERED_TIMER]);
}
