//! Generates schema histories as Rust source, compiles them, and checks random writes, upgrades and
//! rollbacks against a model. An upgrade must keep every value or be refused, and a change that
//! is documented as safe must be accepted.
//!
//! `VATWORK_HISTORY_SEEDS=100..200` runs other seeds. For the histories that begin with the SDK of
//! release 0.1, they need `VATWORK_RELEASED_CHECKOUT`.

mod generator;
mod model;
mod schema;
mod source;
#[allow(dead_code)]
#[path = "../sources/stores.rs"]
mod stores;
mod walk;

use std::{env, ops::Range, thread};

use self::{
    generator::{Generator, HistoryOptions, Version},
    schema::Location::{self, *},
    walk::{Coverage, Walk},
};
use crate::compiler::{CURRENT_SDK, load_released_module};

const SEEDS_VARIABLE: &str = "VATWORK_HISTORY_SEEDS";
/// The histories that share one module for each version.
const CASE_COUNT: usize = 12;
const VERSION_COUNT: usize = 5;
const WALK_COUNT: u64 = 6;
const LOCATIONS: [Location; 9] = [
    MapEntry,
    MapEntry,
    MapEntry,
    MapEntry,
    Object,
    Object,
    SetElement,
    HandlerContext,
    HandlerOutcome,
];

fn compile_version(histories: &[Vec<Version>], index: usize, options: HistoryOptions) -> Vec<u8> {
    let schemas: Vec<_> = histories.iter().map(|history| &history[index].schema).collect();
    let source = source::format_module(&schemas);
    if index < options.released_count {
        return load_released_module("history", &source);
    }
    let wasm = CURRENT_SDK.compile_module(&source);
    wasm.unwrap_or_else(|diagnostics| panic!("version {index} does not compile:\n{diagnostics}"))
}

fn describe_history(history: &[Version], case_index: usize) -> String {
    let (mut description, mut previous_source) = (String::new(), String::new());
    for (index, Version { schema, mutations, safety }) in history.iter().enumerate() {
        description += &format!("version {index}: {mutations:?}, {safety:?}\n");
        let source = schema.format_declarations(case_index);
        for line in source.lines().filter(|line| !previous_source.lines().any(|old| old == *line)) {
            description += &format!("  {line}\n");
        }
        previous_source = source;
    }
    description
}

/// Returns a report for each history that has a violation.
fn check_seed(
    seed: u64,
    locations: &[Location],
    options: HistoryOptions,
    case_count: usize,
    coverage: &mut Coverage,
) -> Vec<String> {
    let histories: Vec<_> = (0..case_count)
        .map(|index| Generator::generate_history(seed, index, locations, options, VERSION_COUNT))
        .collect();
    let modules: Vec<_> = thread::scope(|scope| {
        let histories = &histories;
        let threads = Vec::from_iter(
            (0..VERSION_COUNT)
                .map(|index| scope.spawn(move || compile_version(histories, index, options))),
        );
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let reports = histories.iter().enumerate().filter_map(|(case_index, history)| {
        let failures = (0..WALK_COUNT).filter_map(|walk_index| {
            let walk_seed =
                (seed * CASE_COUNT as u64 + case_index as u64) * WALK_COUNT + walk_index;
            let mut walk = Walk::new(history, &modules, options, case_index, walk_seed);
            walk.run_steps(coverage).err().map(|violation| (walk.log, violation))
        });
        let (log, violation) = failures.min_by_key(|(log, _)| log.len())?;
        Some(format!(
            "seed={seed} case={case_index} location={:?}: {violation}\n{}steps: {}\n",
            history[0].schema.location,
            describe_history(history, case_index),
            log.join("; "),
        ))
    });
    reports.collect()
}

fn check_seeds(
    default_seeds: Range<u64>,
    locations: &[Location],
    options: HistoryOptions,
    case_count: usize,
) -> Coverage {
    let seeds = env::var(SEEDS_VARIABLE).map_or(default_seeds, |range| {
        let (start, end) = range.split_once("..").expect("VATWORK_HISTORY_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut coverage = Coverage::default();
    let reports =
        seeds.flat_map(|seed| check_seed(seed, locations, options, case_count, &mut coverage));
    let failure_count = reports.inspect(|report| println!("{report}")).count();
    println!("{coverage:?}");
    assert_eq!(failure_count, 0);
    let Coverage {
        required_upgrade_count,
        required_rollback_count,
        optional_upgrade_count,
        refusal_count,
        ..
    } = coverage;
    // A released module can be refused for the types that it hides.
    let required_counts = [required_upgrade_count, required_rollback_count];
    let required_counts = required_counts.into_iter().filter(|_| options.released_count == 0);
    let mut counts = required_counts.chain([optional_upgrade_count, refusal_count]);
    assert!(env::var_os(SEEDS_VARIABLE).is_some() || counts.all(|count| count > 0));
    coverage
}

#[test]
fn upgrades_keep_every_record_and_safe_changes_are_accepted() {
    check_seeds(0..4, &LOCATIONS, HistoryOptions::default(), CASE_COUNT);
}

#[test]
fn fields_follow_moves_swaps_copies_and_queue_operations_in_structs_that_carry_them() {
    let locations =
        [MapEntry, MapEntry, MapEntry, QueueElement, QueueElement, Object, HandlerContext];
    let options = HistoryOptions { has_carriers: true, ..Default::default() };
    assert_ne!(check_seeds(0..2, &locations, options, CASE_COUNT).carried_move_count, 0);
}

#[test]
fn upgrades_keep_the_roots_fields_and_safe_changes_are_accepted() {
    check_seeds(0..6, &[RootField], HistoryOptions::default(), 1);
}

#[test]
fn idle_records_keep_their_values_through_aliases_defaults_and_reused_names() {
    let locations = [MapEntry, MapEntry, QueueElement, Object, HandlerContext, HandlerOutcome];
    for has_carriers in [false, true] {
        let options =
            HistoryOptions { has_carriers, targets_idle_records: true, released_count: 0 };
        let seeds = if has_carriers { 2..4 } else { 0..2 };
        assert_ne!(check_seeds(seeds, &locations, options, CASE_COUNT).migrated_upgrade_count, 0);
    }
}

#[test]
fn histories_that_begin_with_the_released_sdk_keep_every_record() {
    let options = HistoryOptions { released_count: 2, ..Default::default() };
    check_seeds(200..202, &LOCATIONS, options, CASE_COUNT);
}
