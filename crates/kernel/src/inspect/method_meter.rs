//! Counts deliveries by method: for each component, which a rollout compares, and for each module, which the node
//! exports. A delivery costs one hash lookup and one search of a short list, and reads no clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_abi::{Manifest, ModuleHash};
use vatwork_types::{
    MonotonicTime,
    method_counts::{CountsByMethod, MethodCounts, MethodSeries},
};

use crate::delivery::DELIVERY_COST_NS;

/// A component's further methods are not counted.
const MAX_METHOD_COUNT: usize = 64;
/// A shard's further methods share one series.
const MAX_SERIES_COUNT: usize = 256;
/// While the table is full, it drops the series that have had no delivery for this long.
const SERIES_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// An entry point, by its indexes in a manifest.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum EntryIndex {
    Method { kind: u32, method: u32 },
    Handler(u32),
}

impl EntryIndex {
    pub fn find_method(manifest: &Manifest, kind: &str, method: &str) -> Option<Self> {
        let (kind, spec) = (0..).zip(&manifest.kinds).find(|(_, spec)| spec.schema.name == kind)?;
        let method = spec.methods.iter().position(|spec| spec.name == method)? as u32;
        Some(Self::Method { kind, method })
    }

    pub fn find_handler(manifest: &Manifest, handler: &str) -> Option<Self> {
        let index = manifest.handlers.iter().position(|schema| schema.name == handler)?;
        Some(Self::Handler(index as u32))
    }

    pub fn format_name(self, manifest: &Manifest) -> String {
        match self {
            Self::Method { kind, method } => {
                let kind = &manifest.kinds[kind as usize];
                format!("{}.{}", kind.schema.name, kind.methods[method as usize].name)
            }
            Self::Handler(index) => manifest.handlers[index as usize].name.clone(),
        }
    }
}

/// One finished delivery.
pub struct MethodSample<'a> {
    pub manifest: &'a Arc<Manifest>,
    pub entry: EntryIndex,
    pub counts: MethodCounts,
}

/// The counts of one incarnation of a component.
#[derive(Default)]
pub struct IncarnationMethods {
    manifest: Option<Arc<Manifest>>,
    entries: Vec<(EntryIndex, MethodCounts)>,
    /// The refused calls of methods that the previous incarnation has run.
    removed_methods: CountsByMethod,
}

impl IncarnationMethods {
    pub fn add_sample(&mut self, sample: &MethodSample) {
        if let Some((_, counts)) = self.entries.iter_mut().find(|(entry, _)| *entry == sample.entry)
        {
            *counts += sample.counts;
        } else if self.entries.len() < MAX_METHOD_COUNT {
            self.manifest.get_or_insert_with(|| sample.manifest.clone());
            self.entries.push((sample.entry, sample.counts));
        }
    }

    /// Ignores a method that `previous` lacks too, so that a caller cannot add names.
    pub fn add_removed_method_call(&mut self, previous: &Self, kind: &str, method: &str) {
        let Some(manifest) = &previous.manifest else { return };
        if let Some(entry) = EntryIndex::find_method(manifest, kind, method)
            && previous.entries.iter().any(|(other, _)| *other == entry)
        {
            *self.removed_methods.entry(entry.format_name(manifest)).or_default() +=
                MethodCounts::from_delivery(true, DELIVERY_COST_NS);
        }
    }

    pub fn list_counts(&self) -> CountsByMethod {
        let mut counts_by_method = self.removed_methods.clone();
        if let Some(manifest) = &self.manifest {
            let entries = self.entries.iter();
            counts_by_method
                .extend(entries.map(|(entry, counts)| (entry.format_name(manifest), *counts)));
        }
        counts_by_method
    }
}

struct Series {
    module: ModuleHash,
    /// Holding it keeps its address, which is part of the key, from being reused.
    manifest: Arc<Manifest>,
    counts: MethodCounts,
    last_delivery_time: MonotonicTime,
}

#[derive(Default)]
pub struct ModuleMethods {
    series: FxHashMap<(usize, EntryIndex), Series>,
    excess_counts: MethodCounts,
    next_eviction_time: MonotonicTime,
}

impl ModuleMethods {
    /// `get_module` is called only for a new series.
    pub fn add_sample(
        &mut self,
        &MethodSample { manifest, entry, counts }: &MethodSample,
        now: MonotonicTime,
        get_module: impl FnOnce() -> ModuleHash,
    ) {
        let key = (Arc::as_ptr(manifest).addr(), entry);
        if let Some(series) = self.series.get_mut(&key) {
            series.counts += counts;
            series.last_delivery_time = now;
            return;
        }
        if self.series.len() == MAX_SERIES_COUNT && self.next_eviction_time <= now {
            self.series.retain(|_, series| series.last_delivery_time + SERIES_IDLE_TIMEOUT > now);
            self.next_eviction_time = now + SERIES_IDLE_TIMEOUT / 10;
        }
        if self.series.len() == MAX_SERIES_COUNT {
            self.excess_counts += counts;
            return;
        }
        let (module, manifest) = (get_module(), manifest.clone());
        self.series.insert(key, Series { module, manifest, counts, last_delivery_time: now });
    }

    /// A module that was loaded twice has two manifests, whose series this merges.
    pub fn list_series(&self) -> Vec<MethodSeries> {
        let mut totals = BTreeMap::<_, MethodCounts>::new();
        for ((_, entry), Series { module, manifest, counts, .. }) in &self.series {
            let labels = (Some(*module), manifest.name.clone(), entry.format_name(manifest));
            *totals.entry(labels).or_default() += *counts;
        }
        if self.excess_counts.delivery_count > 0 {
            totals.insert(Default::default(), self.excess_counts);
        }
        let create_series =
            |((module, package, method), counts)| MethodSeries { module, package, method, counts };
        totals.into_iter().map(create_series).collect()
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::Schema;

    use super::*;

    #[test]
    fn excess_methods_share_one_series_until_others_are_idle() {
        let create_schema = |index: usize| Schema {
            name: format!("handler{index}"),
            version: 1,
            oldest_version: 1,
            fields: Vec::new(),
        };
        let manifest = Arc::new(Manifest {
            name: "package".into(),
            version: "1".into(),
            root_kind: "Root".into(),
            on_trap: Default::default(),
            kinds: Vec::new(),
            handlers: (0..300).map(create_schema).collect(),
            entry_schemas: Vec::new(),
            layouts: None,
        });
        let mut methods = ModuleMethods::default();
        let add_delivery = |methods: &mut ModuleMethods, index, now| {
            let counts = MethodCounts::from_delivery(false, 5000);
            let sample =
                MethodSample { manifest: &manifest, entry: EntryIndex::Handler(index), counts };
            methods.add_sample(&sample, now, || ModuleHash([1; 32]));
        };
        (0..300).for_each(|index| add_delivery(&mut methods, index, MonotonicTime(1)));
        let series = methods.list_series();
        assert_eq!(series.len(), MAX_SERIES_COUNT + 1);
        assert_eq!((series[0].module, series[0].counts.delivery_count), (None, 44));

        add_delivery(&mut methods, 299, MonotonicTime(1) + SERIES_IDLE_TIMEOUT);
        let names = Vec::from_iter(methods.list_series().into_iter().map(|series| series.method));
        assert_eq!(names, ["", "handler299"]);
    }
}
