//! Learns which modules' instances are short-lived. All of this state is volatile.
//!
//! A shard reports each early exit to the shard that placed the component. There, a module's *score* rises with each
//! report and falls with each spawn, so it is positive while over four fifths of the recent instances exit early.

use std::{collections::BTreeMap, time::Duration};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;
use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::identity::HolderId;

/// An exit is early until this long after the spawn, and until the shard has this many younger live components.
const MAX_SHORT_LIFETIME: Duration = Duration::from_secs(10);
const MAX_YOUNG_COUNT: usize = 4096;
const EXIT_POINTS: i64 = 5;
const SPAWN_POINTS: i64 = 4;
/// If a module's instances stop exiting, 256 more of them count as short-lived.
const MAX_SCORE: i64 = 256 * SPAWN_POINTS;

/// The start of a module's hash. A collision only affects placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ModuleTag([u8; 8]);

impl From<ModuleHash> for ModuleTag {
    fn from(module: ModuleHash) -> Self {
        Self(std::array::from_fn(|index| module.0[index]))
    }
}

struct YoungComponent {
    /// When it ceases to be young.
    end_time: MonotonicTime,
    /// The shard that placed it.
    source: ShardId,
    /// Present if it is expected to be short-lived, and has started beside its spawner.
    spawner: Option<ComponentId>,
}

#[derive(Default)]
pub struct Lifetimes {
    /// Oldest first.
    young_components: BTreeMap<HolderId, YoungComponent>,
    /// Only a report adds an entry, so spawns of unknown modules take no memory.
    scores: FxHashMap<ModuleTag, i64>,
}

impl Lifetimes {
    pub fn record_arrival(
        &mut self,
        component: HolderId,
        source: ShardId,
        spawner: Option<ComponentId>,
        now: MonotonicTime,
    ) {
        if self.young_components.len() == MAX_YOUNG_COUNT {
            self.young_components.pop_first();
        }
        self.young_components.insert(
            component,
            YoungComponent { end_time: now + MAX_SHORT_LIFETIME, source, spawner },
        );
    }

    pub fn find_spawner(&self, component: HolderId, now: MonotonicTime) -> Option<ComponentId> {
        self.young_components.get(&component).filter(|young| now < young.end_time)?.spawner
    }

    pub fn is_short_lived(&self, module: ModuleTag) -> bool {
        self.scores.get(&module).is_some_and(|score| *score >= 0)
    }

    /// Returns the shard to report to, if the exit is early.
    pub fn record_exit(&mut self, component: HolderId, now: MonotonicTime) -> Option<ShardId> {
        let YoungComponent { end_time, source, .. } = self.young_components.remove(&component)?;
        (now < end_time).then_some(source)
    }

    pub fn add_early_exits(&mut self, module: ModuleTag, exit_count: u32) {
        let score = self.scores.entry(module).or_default();
        *score = MAX_SCORE.min(*score + EXIT_POINTS * i64::from(exit_count));
    }

    /// Counts a spawn of `module`, and returns whether it is expected to be short-lived.
    pub fn record_spawn(&mut self, module: ModuleTag) -> bool {
        let Some(score) = self.scores.get_mut(&module) else { return false };
        *score -= SPAWN_POINTS;
        let is_short_lived = *score >= 0;
        if *score < -MAX_SCORE {
            self.scores.remove(&module);
        }
        is_short_lived
    }
}
