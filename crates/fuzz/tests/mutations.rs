//! Runs each fuzz target on its samples, and on seeded mutations of them.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatwork_fuzz::get_target;

fn mutate_input(input: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let start = random.random_range(0..=input.len());
    let end = input.len().min(start + [0, 1, 1, 1, 4].choose(random).unwrap());
    let replacement = match random.random_range(0..6) {
        0 => Vec::new(),
        1 => postcard::to_stdvec(&(u64::MAX >> random.random_range(0..64))).unwrap(),
        2 => vec![random.random()],
        _ => vec![random.random_range(0..8)],
    };
    input.splice(start..end, replacement);
}

fn run_mutations(name: &str, input_count: u64) {
    let target = get_target(name);
    let samples = (target.create_samples)();
    samples.iter().for_each(|sample| (target.run_input)(sample));
    for seed in 0..input_count {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut input = samples.choose(&mut random).expect("the target has samples").clone();
        (0..random.random_range(1..4)).for_each(|_| mutate_input(&mut input, &mut random));
        let result = std::panic::catch_unwind(|| (target.run_input)(&input));
        assert!(result.is_ok(), "target={name} failed with seed={seed}");
    }
}

macro_rules! define_tests {
    ($($name:ident: $input_count:literal,)+) => {
        mod mutated_input_causes_no_panic {
            $(#[test]
            fn $name() {
                super::run_mutations(stringify!($name), $input_count);
            })+
        }
    };
}

define_tests! {
    backup: 10_000,
    cbor: 50_000,
    channel_items: 500,
    client_frame: 50_000,
    history: 5_000,
    json: 50_000,
    kernel_frame: 2_000,
    log_record: 2_000,
    manifest: 3_000,
    peer_packet: 2_000,
    replication: 1_000,
    syscalls: 500,
    write_set: 50_000,
}
