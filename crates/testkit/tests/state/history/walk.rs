//! Runs random operations and upgrades on one component, and checks it against the model.

use std::{collections::BTreeSet, ops::RangeInclusive};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use vatwork_sdk::prelude::*;
use vatwork_testkit::TestCluster;

use super::{
    generator::{HistoryOptions, Safety, Version},
    model::Value,
    schema::{Location, Schema},
    stores::{Operation, Rows},
};

const STEP_COUNT: usize = 40;
const MAX_RECORD_COUNT: usize = 4;

type Result<T = ()> = std::result::Result<T, String>;

/// What walks exercised, which shows that they do not pass by refusing every upgrade.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub required_upgrade_count: u64,
    pub required_rollback_count: u64,
    /// Accepted, although they could have been refused.
    pub optional_upgrade_count: u64,
    pub refusal_count: u64,
    /// Accepted because `migrate` had run.
    pub migrated_upgrade_count: u64,
    /// Moves, swaps, copies and rotations of a value whose unknown fields had to follow it.
    pub carried_move_count: u64,
}

pub struct Walk<'a> {
    history: &'a [Version],
    /// One for each version.
    modules: &'a [Vec<u8>],
    options: HistoryOptions,
    random: ChaCha8Rng,
    cluster: TestCluster,
    holder: AnyRef,
    version_index: usize,
    /// Spans the versions that have run.
    visited_range: RangeInclusive<usize>,
    /// Whether `migrate` has run since the last upgrade.
    is_migrated: bool,
    /// Keys and values.
    records: Vec<(Value, Value)>,
    pub log: Vec<String>,
}

impl<'a> Walk<'a> {
    pub fn new(
        history: &'a [Version],
        modules: &'a [Vec<u8>],
        options: HistoryOptions,
        case_index: usize,
        seed: u64,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let version_index =
            random.random_range(0..history.len()) * usize::from(random.random_bool(0.5));
        let version_index = match options.released_count {
            0 => version_index,
            count => version_index % count,
        };
        let mut cluster = TestCluster::new(1);
        let (spawner, module) =
            (cluster.get_spawner(), cluster.upload_wasm(modules[version_index].clone()));
        let root: AnyRef =
            cluster.call(spawner.spawn(module, &(), Default::default())).unwrap().root;
        let holder = match history[0].schema.location {
            Location::RootField => root,
            _ => cluster
                .call(root.invoke("create_holder", &arguments! { case_index: case_index }))
                .unwrap(),
        };
        Self {
            history,
            modules,
            options,
            is_migrated: false,
            random,
            cluster,
            holder,
            version_index,
            visited_range: version_index..=version_index,
            records: Vec::new(),
            log: vec![format!("spawn version {version_index}")],
        }
    }

    /// Returns the first violation.
    pub fn run_steps(&mut self, coverage: &mut Coverage) -> Result {
        self.insert_record()?;
        for _ in 0..STEP_COUNT {
            let location = self.get_schema().location;
            let is_rewritable =
                matches!(location, Location::MapEntry | Location::Object | Location::RootField);
            match (
                self.random.random_range(0..24),
                (0..self.records.len()).choose(&mut self.random),
            ) {
                (0..8, _) => {
                    let neighbor = self
                        .version_index
                        .saturating_add_signed(*[-1, 1, 1].choose(&mut self.random).unwrap());
                    let any_index = self.random.random_range(0..self.history.len());
                    let is_neighbor = neighbor < self.history.len() && self.random.random_bool(0.6);
                    self.upgrade_component(
                        if is_neighbor { neighbor } else { any_index },
                        coverage,
                    )?;
                }
                (8..13, Some(index)) if is_rewritable => self.update_record(index)?,
                (8..14 | 20.., Some(_)) if location == Location::QueueElement => {
                    self.change_queue(coverage)?
                }
                (13 | 20.., Some(index)) if location == Location::MapEntry => {
                    self.move_entry(index, coverage)?
                }
                (14 | 15, Some(index)) => self.read_record(index)?,
                (16, _) => self.migrate_records()?,
                (17, _) => drop(self.cluster.crash_leader(1)),
                _ => self.insert_record()?,
            }
            self.check_records()?;
        }
        // Each version can see fields that the others cannot.
        (0..self.history.len()).try_for_each(|index| {
            self.upgrade_component(index, coverage)?;
            self.check_records()
        })?;
        (0..self.records.len()).rev().try_for_each(|index| self.read_record(index))
    }

    fn get_schema(&self) -> &'a Schema {
        &self.history[self.version_index].schema
    }

    fn has_watchers(&self) -> bool {
        matches!(self.get_schema().location, Location::HandlerContext | Location::HandlerOutcome)
    }

    fn count_peekable_records(&self) -> usize {
        if self.has_watchers() { 0 } else { self.records.len() }
    }

    fn run_operation(&mut self, operation: Operation) -> Result<Rows> {
        if !matches!(operation, Operation::Peek(_) | Operation::ListKeys) {
            self.log.push(format!("{operation:?}"));
        }
        let outcome = self
            .cluster
            .call(self.holder.invoke("run_operation", &arguments! { operation: operation }));
        outcome.or_else(|rejection| {
            rejection.get_error().ok_or_else(|| format!("{operation:?} failed: {rejection}"))
        })
    }

    fn get_key_tokens(&self, index: usize) -> Result<Vec<i128>> {
        if self.get_schema().location == Location::QueueElement {
            return Ok(vec![index as i128]);
        }
        let (schema, mut key) = (self.get_schema(), self.records[index].0.clone());
        schema.load_value(&mut key, &schema.key)?;
        Ok(schema.format_tokens(&key, &schema.key))
    }

    /// Returns a random key, its tokens, and the index of the record that has it.
    fn generate_key(&mut self) -> Result<(Value, Vec<i128>, Option<usize>)> {
        let schema = self.get_schema();
        let key = schema.generate_value(&schema.key, &mut self.random);
        let tokens = schema.format_tokens(&key, &schema.key);
        let index = self.list_key_tokens()?.iter().position(|existing| *existing == tokens);
        Ok((key, tokens, index))
    }

    fn list_key_tokens(&self) -> Result<Rows> {
        (0..self.records.len()).map(|index| self.get_key_tokens(index)).collect()
    }

    fn insert_record(&mut self) -> Result {
        let (schema, (key, key_tokens, index)) = (self.get_schema(), self.generate_key()?);
        match index.filter(|_| schema.location != Location::QueueElement) {
            Some(index) if !self.has_watchers() && schema.location != Location::RootField => {
                drop(self.records.remove(index))
            }
            None if self.records.len() < MAX_RECORD_COUNT => {}
            _ => return Ok(()),
        }
        let value = schema.generate_value(&schema.value, &mut self.random);
        self.run_operation(Operation::Insert(
            key_tokens,
            schema.format_tokens(&value, &schema.value),
        ))?;
        self.records.push((key, value));
        Ok(())
    }

    /// Checks that `rows` is the record's value, and returns the value as the running version sees it.
    fn match_record(&self, index: usize, rows: &Rows) -> Result<Value> {
        let (schema, (key, stored)) = (self.get_schema(), &self.records[index]);
        let mut expected = stored.clone();
        schema
            .load_value(&mut expected, &schema.value)
            .map_err(|error| format!("{error}; it reads as {rows:?}"))?;
        let observed = rows.first().map(|tokens| schema.parse_tokens(&schema.value, tokens));
        match observed.as_ref().is_some_and(|observed| Schema::match_value(&mut expected, observed))
        {
            true => Ok(expected),
            false => Err(format!("key={key:?}\n  expected {expected:?}\n  observed {observed:?}")),
        }
    }

    fn peek_record(&mut self, index: usize) -> Result<Value> {
        let rows = self.run_operation(Operation::Peek(self.get_key_tokens(index)?))?;
        self.match_record(index, &rows)
    }

    /// Fails if a struct without `UnknownFields` has to keep a field, which a write could misplace.
    fn store_record(&mut self, index: usize, mut value: Value) -> Result {
        let schema = self.get_schema();
        schema.store_value(&mut value, &schema.value, false);
        schema.drop_empty_located_fields(&mut value)?;
        self.records[index].1 = value;
        Ok(())
    }

    /// Reads everything without committing a migration.
    fn check_records(&mut self) -> Result {
        if matches!(self.get_schema().location, Location::MapEntry | Location::SetElement) {
            let keys = [self.list_key_tokens()?, self.run_operation(Operation::ListKeys)?];
            let [expected, observed] = keys.map(BTreeSet::from_iter);
            if expected != observed {
                return Err(format!("expected keys={expected:?}, observed keys={observed:?}"));
            }
        }
        (0..self.count_peekable_records()).try_for_each(|index| self.peek_record(index).map(drop))
    }

    fn read_record(&mut self, index: usize) -> Result {
        let mut rows = self.run_operation(Operation::Get(self.get_key_tokens(index)?))?;
        if self.has_watchers() {
            self.cluster.run_until_idle();
            if let Some(dead_letter) = self.cluster.get_dead_letters(self.holder).first() {
                return Err(format!("the handler failed: {dead_letter:?}"));
            }
            rows = self.run_operation(Operation::TakeReceived)?;
        }
        let value = self.match_record(index, &rows)?;
        if self.has_watchers() {
            self.records.remove(index);
        } else if self.get_schema().needs_step(&self.records[index].1)
            && self.get_schema().location != Location::QueueElement
        {
            self.store_record(index, value)?;
        }
        Ok(())
    }

    fn update_record(&mut self, index: usize) -> Result {
        let (schema, mut value) = (self.get_schema(), self.peek_record(index)?);
        let old_tokens = schema.format_tokens(&value, &schema.value);
        schema.edit_value(&mut value, &schema.value, &mut self.random);
        let tokens = schema.format_tokens(&value, &schema.value);
        // Whether an unchanged value is written is not specified.
        if tokens != old_tokens {
            self.run_operation(Operation::Update(self.get_key_tokens(index)?, tokens))?;
            schema.drop_carried_fields(&mut value);
            self.store_record(index, value)?;
        }
        Ok(())
    }

    /// Runs an operation that relocates `value`. It must not trap.
    fn run_move(&mut self, operation: Operation, value: &Value, coverage: &mut Coverage) -> Result {
        self.run_operation(operation)?;
        let mut stripped = value.clone();
        self.get_schema().drop_carried_fields(&mut stripped);
        coverage.carried_move_count += u64::from(stripped != *value);
        Ok(())
    }

    /// The model moves each value with all of its fields, whatever the running version knows.
    fn move_entry(&mut self, index: usize, coverage: &mut Coverage) -> Result {
        let (schema, source) = (self.get_schema(), self.get_key_tokens(index)?);
        let mut value = self.peek_record(index)?;
        let other_index = self.random.random_range(0..self.records.len());
        match (self.random.random_range(0..4), self.generate_key()?) {
            (0, (key, destination, None)) => {
                self.run_move(Operation::Move(source, destination), &value, coverage)?;
                self.records[index].0 = key;
                self.store_record(index, value)?;
            }
            // Reading the source would also migrate it.
            (1, (key, destination, None)) if !schema.needs_step(&self.records[index].1) => {
                self.run_move(Operation::Copy(source, destination), &value, coverage)?;
                self.records.push((key, Value::None));
                self.store_record(self.records.len() - 1, value)?;
            }
            (2, _) => {
                let other = self.peek_record(other_index)?;
                let [tokens, other_tokens] =
                    [&value, &other].map(|value| schema.format_tokens(value, &schema.value));
                let destination = self.get_key_tokens(other_index)?;
                let swap = Operation::Swap(source, destination, self.random.random());
                // No record shows an exchange of equal values.
                if tokens != other_tokens {
                    self.run_move(swap, &value, coverage)?;
                    self.store_record(index, other)?;
                    self.store_record(other_index, value)?;
                }
            }
            _ => {
                self.run_move(Operation::Rotate(source), &value, coverage)?;
                schema.rotate_value(&mut value);
                self.store_record(index, value)?;
            }
        }
        Ok(())
    }

    /// Pushes the front element, a copy of it or a fresh value.
    fn change_queue(&mut self, coverage: &mut Coverage) -> Result {
        let (schema, mut value) = (self.get_schema(), self.peek_record(0)?);
        let can_copy =
            self.records.len() < MAX_RECORD_COUNT && !schema.needs_step(&self.records[0].1);
        let operation = match self.random.random_range(0..3) {
            0 if can_copy => Operation::Copy(Vec::new(), Vec::new()),
            1 => {
                value = schema.generate_value(&schema.value, &mut self.random);
                Operation::Update(Vec::new(), schema.format_tokens(&value, &schema.value))
            }
            _ => Operation::Move(Vec::new(), Vec::new()),
        };
        if !matches!(operation, Operation::Copy(..)) {
            self.records.remove(0);
        }
        self.run_move(operation, &value, coverage)?;
        self.records.push((Value::None, Value::None));
        self.store_record(self.records.len() - 1, value)?;
        Ok(())
    }

    fn store_all_records(&mut self) -> Result {
        for index in 0..self.count_peekable_records() {
            let value = self.peek_record(index)?;
            self.store_record(index, value)?;
        }
        Ok(())
    }

    fn migrate_records(&mut self) -> Result {
        self.store_all_records()?;
        self.log.push("migrate".into());
        self.is_migrated = true;
        let admin = self.cluster.get_admin(self.holder);
        self.cluster
            .call(admin.migrate())
            .map(drop)
            .map_err(|rejection| format!("migrate failed: {rejection}"))
    }

    fn upgrade_component(&mut self, target: usize, coverage: &mut Coverage) -> Result {
        let target = match self.options.targets_idle_records {
            true => target.clamp(self.version_index.saturating_sub(1), self.version_index + 1),
            false => target,
        };
        let (first, last) =
            (target.min(*self.visited_range.start()), target.max(*self.visited_range.end()));
        let safety = self.history[first + 1..=last].iter().map(|version| version.safety).max();
        let is_required =
            safety <= Some(if target == last { Safety::Forward } else { Safety::Reversible });
        // A module of 0.1 hides some types, which is a reason to refuse.
        let is_required = is_required && first >= self.options.released_count;
        let needs_migration = target == self.version_index + 1
            && target > *self.visited_range.end()
            && self.history[target].safety == Safety::Migrated;
        let is_migrated =
            self.is_migrated && self.get_schema().location != Location::HandlerOutcome;
        let is_required = is_required || (needs_migration && is_migrated);
        let old_values = self.list_read_values()?;

        let module = self.cluster.upload_wasm(self.modules[target].clone());
        let call =
            self.cluster.get_admin(self.holder).upgrade(module, &(), UpgradeOptions::default());
        if let Err(rejection) = self.cluster.call(call) {
            let Some(ServiceError::Incompatible { problems }) = rejection.get_error() else {
                return Err(format!("the upgrade to version {target} failed: {rejection}"));
            };
            if is_required {
                return Err(format!(
                    "the safe upgrade to version {target} was refused: {problems:?}"
                ));
            }
            coverage.refusal_count += 1;
            return Ok(());
        }
        *match (is_required, target < self.version_index) {
            (true, true) => &mut coverage.required_rollback_count,
            (true, false) => &mut coverage.required_upgrade_count,
            (false, _) => &mut coverage.optional_upgrade_count,
        } += u64::from(target != self.version_index);
        coverage.migrated_upgrade_count += u64::from(needs_migration && is_migrated);
        self.is_migrated = false;
        self.log.push(format!("upgrade to version {target}"));
        let old_schema = self.get_schema();
        let was_transient = old_schema.is_transient;
        (self.version_index, self.visited_range) = (target, first..=last);
        // A collection that becomes transient may be emptied now, or at the next upgrade.
        if was_transient
            || self.get_schema().is_transient && self.run_operation(Operation::ListKeys)?.is_empty()
        {
            self.records.clear();
        }
        self.check_unchanged_values(old_schema, old_values)?;
        if self.get_schema().location == Location::RootField {
            self.store_all_records()?;
        }
        Ok(())
    }

    /// What the running version reads from each record, defaults included, unless it runs a step.
    fn list_read_values(&mut self) -> Result<Vec<Option<Value>>> {
        let values = (0..self.count_peekable_records()).map(|index| {
            let needs_step = self.get_schema().needs_step(&self.records[index].1);
            Ok(Some(self.peek_record(index)?).filter(|_| !needs_step))
        });
        values.collect()
    }

    /// Checks that each record reads as it would if the previous version had rewritten it.
    fn check_unchanged_values(
        &mut self,
        old_schema: &Schema,
        old_values: Vec<Option<Value>>,
    ) -> Result {
        for (index, value) in old_values.into_iter().enumerate().take(self.records.len()) {
            let Some(mut value) = value else { continue };
            old_schema.drop_discarded_fields(&mut value, self.get_schema());
            let stored = std::mem::replace(&mut self.records[index].1, value);
            let result = self.peek_record(index);
            self.records[index].1 = stored;
            result.map_err(|error| format!("the previous version read another value: {error}"))?;
        }
        Ok(())
    }
}
