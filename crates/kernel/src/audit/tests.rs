//! The auditor on synthetic rows, some of which no correct kernel would write.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{LocalName, ModuleHash, NameKind, Record, Value};
use vatwork_types::ShardId;

use super::{AuditReport, AuditScratch, audit_with_scratch, graph::Node};
use crate::{
    channels::{flows::Destination, frame::Item},
    identity::{HolderId, Identity, PromiseId, Sender},
    names::{DURABLE, compose_name},
    storage::{Key, encode, rows::*, schema::*},
};

const SHARD: ShardId = ShardId(1);
const HOLDER: HolderId =
    HolderId { kind: crate::identity::HolderKind::Component, epoch: 1, counter: 1 };

/// The rows of a shard with one component, whose root object has serial 0.
struct Rows(BTreeMap<Vec<u8>, Vec<u8>>);

fn get_name(serial: usize) -> LocalName {
    compose_name(NameKind::Object, DURABLE, 1, serial as u64)
}

fn describe_object(serial: usize) -> String {
    Node::Entry(Sender { shard: SHARD, holder: HOLDER }, get_name(serial)).to_string()
}

impl Rows {
    /// Object `serial` holds the objects `targets[serial]`, and every count is correct.
    fn from_graph(targets: &[Vec<usize>]) -> Self {
        let mut rows = Self(BTreeMap::new());
        let component = Component::new(Status::Running, ModuleHash([0; 32]), BTreeMap::new());
        rows.put_row(ComponentKey(HOLDER), Component { incarnation: 1, ..component });
        rows.put_row(LiveComponentKey(HOLDER), ());
        let mut counts = vec![0; targets.len()];
        targets.iter().flatten().for_each(|&target| counts[target] += 1);
        for (serial, targets) in targets.iter().enumerate() {
            rows.put_object(serial, counts[serial], targets);
        }
        rows
    }

    fn put_row<K: Key>(&mut self, key: K, row: K::Row) {
        self.0.insert(key.to_bytes(), encode(&row));
    }

    fn put_object(&mut self, serial: usize, reference_count: u64, targets: &[usize]) {
        let value =
            Value { body: Vec::new(), slots: targets.iter().copied().map(get_name).collect() };
        let record = Some(Record { schema_version: 1, value });
        let referent = Referent::Object(Object { kind: SchemaIndex(0), record });
        self.put_row(EntryKey(HOLDER, get_name(serial)), Entry::new(reference_count, referent));
    }

    fn run_audit(&self, max_listed_count: usize) -> AuditReport {
        let mut table = AuditScratch::default().table;
        self.0.iter().for_each(|(key, value)| table.append_row(key, value));
        let scratch = AuditScratch { max_listed_count, ..AuditScratch::default() };
        audit_with_scratch(&[(SHARD, &*table)], scratch)
    }
}

#[test]
fn exactly_the_unreachable_objects_of_a_random_graph_are_reported() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let object_count = random.random_range(2..2000);
        let mut targets = vec![Vec::new(); object_count];
        for target in 1..object_count {
            // Object 1 holds enough to need extension rows.
            let source = [0, 1, random.random_range(0..object_count)][random.random_range(0..3)];
            targets[source].extend(std::iter::repeat_n(target, random.random_range(1..3)));
        }
        let (mut unreachable, mut stack) = (BTreeSet::from_iter(1..object_count), vec![0]);
        while let Some(source) = stack.pop() {
            stack.extend(targets[source].iter().filter(|target| unreachable.remove(target)));
        }
        let expected: BTreeSet<_> = unreachable.into_iter().map(describe_object).collect();
        let report = Rows::from_graph(&targets).run_audit(usize::MAX);
        assert_eq!(report.mismatches, [""; 0], "seed={seed}");
        assert_eq!(report.cycles, Vec::from_iter(expected), "seed={seed}");
    }
}

#[test]
fn findings_beyond_the_limit_are_only_counted() {
    let report = Rows::from_graph(&[vec![], vec![2], vec![3], vec![1]]).run_audit(2);
    assert_eq!((report.cycles.len(), report.cycle_member_count), (2, 3));
}

#[test]
fn each_kind_of_wrong_row_is_named() {
    let mut rows = Rows::from_graph(&[]);
    rows.put_object(0, 0, &[1, 1, 2, 4]);
    rows.put_object(1, 3, &[]);
    rows.put_object(3, 0, &[]);
    let referent = Referent::Import(Identity::Spawner);
    rows.put_row(EntryKey(HOLDER, get_name(4)), Entry::new(1, referent));
    rows.put_row(ImportNameKey(Identity::Spawner, HOLDER), get_name(5));
    let promise = PromiseId { shard: SHARD, is_monitor: false, epoch: 1, counter: 1 };
    let row = Promise { reference_count: 1, is_queued: true, ..Promise::default() };
    rows.put_row(PromiseKey(promise), row);
    let expected = [
        format!("{} has count=3, but recount=2", describe_object(1)),
        format!("{} has no row, but recount=1", describe_object(2)),
        format!("{} has count=0, but nothing will free it", describe_object(3)),
        format!("{} has no reverse entry", describe_object(4)),
        format!("{} has only a reverse entry", describe_object(5)),
        format!("pending {promise} has resolver_count=0"),
    ];
    assert_eq!(rows.run_audit(usize::MAX).mismatches, expected);
}

const PROMISE: PromiseId = PromiseId { shard: SHARD, is_monitor: false, epoch: 1, counter: 1 };

/// The mismatches of the unnamed pending [`PROMISE`], to which another shard has queued `null` and then `item`.
/// With `is_converted`, format version 3 created it.
fn audit_second_settlement(item: Item, is_converted: bool) -> Vec<String> {
    let [mut rows, mut peer_rows] = [(); 2].map(|()| Rows::from_graph(&[]));
    rows.put_row(PromiseKey(PROMISE), Promise::default());
    if is_converted {
        let switch = crate::ordering::OrderingSwitch { last_epoch: 1, has_all_dependencies: true };
        rows.put_row(OrderingSwitchKey(()), switch);
    }
    for (index, item) in (0..).zip([Item::Settle(PROMISE, Ok(Value::null())), item]) {
        peer_rows.put_row(FlowItemKey(HOLDER, SHARD, Destination::Results(HOLDER), index), item);
    }
    let tables = [rows, peer_rows].map(|rows| {
        let mut table = AuditScratch::default().table;
        rows.0.iter().for_each(|(key, value)| table.append_row(key, value));
        table
    });
    let shards = [(SHARD, &*tables[0] as _), (ShardId(2), &*tables[1] as _)];
    let mut mismatches = audit_with_scratch(&shards, AuditScratch::default()).mismatches;
    mismatches.retain(|mismatch| mismatch.contains("resolver_count"));
    mismatches
}

#[test]
fn duplicate_settlement_is_a_second_resolver() {
    for value in [Value::null(), Value { body: vec![1], slots: Vec::new() }] {
        let mismatches = audit_second_settlement(Item::Settle(PROMISE, Ok(value)), false);
        assert!(matches!(&mismatches[..], [text] if text.ends_with("=2")), "{mismatches:?}");
    }
}

#[test]
fn early_receipt_of_either_format_is_no_second_resolver() {
    let old_receipt = Item::Settle(PROMISE, Ok(Value::null()));
    for (item, is_converted) in [(Item::Receipt(PROMISE), false), (old_receipt, true)] {
        assert_eq!(audit_second_settlement(item, is_converted), Vec::<String>::new());
    }
}
