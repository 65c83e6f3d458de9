//! References to a moving component wander between shards over slow links, so its tree is deep and keeps changing.

use std::collections::{BTreeSet, VecDeque};

use super::*;

const SHARD_COUNT: u32 = 7;
const HOLDER_COUNT: u64 = 8;
const ROUND_COUNT: usize = 2500;
/// Separates the labels of different holders.
const LABELS_PER_HOLDER: Label = 10_000;

/// The root has the holder's next label, and perhaps a reference to the escrow. Each method returns that label.
fn run_holder(guest: &mut Guest, event: Event) -> GuestResult {
    let (method, record, arguments) = match event {
        Event::Message { method, record, arguments, .. } => (method, record, arguments),
        Event::Start { arguments, .. } => {
            guest.write_root((from_value::<Label>(&arguments), None::<Slot>))?;
            return Ok(Completion::Return(Value::null()));
        }
        event => panic!("unexpected event={event:?}"),
    };
    let (mut label, mut escrow): (Label, Option<Slot>) = from_value(&record.value);
    if method == "keep" {
        escrow = arguments.slots.first().copied().map(Slot);
    }
    if let Some(held) = escrow {
        send_label(guest, held, label, ReplyMode::OneWay)?;
        label += 1;
        if method == "hand_over" {
            let (target, method, reply) = (arguments.slots[0], "keep".into(), ReplyMode::OneWay);
            guest.run_syscall(Syscall::Send {
                target,
                method,
                arguments: to_value(held),
                reply,
            })?;
            escrow = None;
        }
    }
    guest.write_root((label, escrow))?;
    Ok(Completion::Return(to_value(label)))
}

/// Returns the number of moves that the escrow has completed.
fn run_seed(seed: u64) -> usize {
    let (mut scenario, mut random) =
        (Scenario::for_moves(SHARD_COUNT), ChaCha8Rng::seed_from_u64(seed));
    let Scenario { client, escrow, .. } = &mut scenario;
    let module = client
        .engine
        .register_module(create_manifest(&["keep", "pay", "hand_over"], &[], 1), run_holder);
    let holders = Vec::from_iter((0..HOLDER_COUNT).map(|index| {
        let shard = random.random_range(2..=SHARD_COUNT);
        from_value::<Spawned>(&client.try_spawn(shard, module, index * LABELS_PER_HOLDER).unwrap())
    }));
    holders[..2]
        .iter()
        .for_each(|holder| _ = client.call_method::<Label>(holder.root, "keep", escrow.root));
    let (mut slow_links, mut delayed_frames, mut move_ids) =
        (BTreeSet::new(), VecDeque::new(), Vec::new());
    for round in 0..ROUND_COUNT {
        let [holder, other] = [(); 2].map(|()| holders[random.random_range(0..holders.len())]);
        let [shard, peer] = [(); 2].map(|()| random.random_range(2..=SHARD_COUNT));
        match random.random_range(0..200) {
            0..40 => _ = client.submit_command(create_call(holder.root, "hand_over", other.root)),
            40..60 => _ = client.submit_command(create_call(holder.root, "pay", ())),
            60 => _ = client.submit_command(create_call(holder.root, "keep", escrow.root)),
            61..63 => _ = client.submit_move(holder.admin, shard, 5000),
            63..80
                if move_ids.last().is_none_or(|id| client.find_final_response(*id).is_some()) =>
            {
                move_ids.push(client.submit_move(escrow.admin, shard, [20, 5000, 5000][round % 3]));
            }
            80..86 => _ = slow_links.insert((shard, peer)),
            86..92 => slow_links.retain(|_| random.random_bool(0.5)),
            92 => client.restart_leader(shard),
            // Pairs close, and shards leave the tree.
            93..97 => client.advance_time(Duration::from_secs([1, 11][round % 2])),
            _ => {}
        }
        delayed_frames.append(&mut client.frames);
        (delayed_frames, client.frames) = delayed_frames
            .into_iter()
            .partition(|(source, destination, _)| slow_links.contains(&(*source, *destination)));
        client.run_round();
        if round % 50 == 0 {
            client.audit_state();
        }
    }
    client.frames.append(&mut delayed_frames);
    client.run_until_idle_for(TREE_IDLE_TIME);
    let label_ends = Vec::from_iter(
        holders.iter().map(|holder| client.call_method::<Label>(holder.root, "keep", ())),
    );
    let is_move = |id: &&u64| {
        client.wait_for_move(**id).is_ok_and(|report| report.previous_shard != report.shard)
    };
    let move_count = move_ids.iter().filter(is_move).count();
    let labels = scenario.read_labels();
    for (index, label_end) in (0..).zip(label_ends) {
        let holder_labels =
            labels.iter().copied().filter(|label| label / LABELS_PER_HOLDER == index);
        assert_eq!(
            Vec::from_iter(holder_labels),
            Vec::from_iter(index * LABELS_PER_HOLDER..label_end)
        );
    }
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    assert_eq!(scenario.client.audit_state().unfinished_moves, [""; 0]);
    assert!(
        (1..=SHARD_COUNT)
            .all(|shard| scenario.client.get_statistics(shard).refused_item_count == 0)
    );
    move_count
}

#[test]
fn every_sender_keeps_its_order_and_every_open_route_names_the_host() {
    let seeds = list_seeds().step_by(4).inspect(|seed| println!("seed={seed}"));
    let move_counts = Vec::from_iter(seeds.map(run_seed));
    println!("move_counts={move_counts:?}");
    assert!(move_counts.iter().sum::<usize>() >= 5 * move_counts.len());
}
