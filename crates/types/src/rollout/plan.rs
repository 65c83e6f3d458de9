//! What the starter of a rollout asks for.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use vatwork_abi::{ModuleHash, Value};

use crate::{RolloutId, inspect::ComponentFilter};

const RELEASE_STAGES: &[Stage] = &[Stage::Percent(1), Stage::Percent(10), Stage::ALL];
/// An empty CBOR map.
const NO_ARGUMENTS: u8 = 0xa0;
/// A CBOR text of 8 bytes.
const HIDDEN_ARGUMENTS: &[u8] = b"\x68(hidden)";

/// A *release* has `module` and a selector: `from`, `labels` or `tag`. A *rollback* has only `rollback_of`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RolloutPlan {
    /// Names the new version. The control group adds the selector and the module.
    pub description: String,
    /// The module to upgrade to.
    pub module: Option<ModuleHash>,
    /// Selects the components whose module's hash starts with these 8 or more digits.
    pub from: String,
    /// Selects the components with all of these labels.
    pub labels: BTreeMap<String, String>,
    /// The module tag to move, which must exist. Without another selector, `from` becomes the tag's module.
    pub tag: Option<String>,
    /// The rollout to undo. The rollback inherits its `labels` and `tag`.
    pub rollback_of: Option<RolloutId>,
    /// Passed to each `start`. The slots are the command line's `$ref` texts.
    pub arguments: Value<String>,
    /// Empty for the default of [`Self::get_stages`].
    pub stages: Vec<Stage>,
    /// How long each stage but the last is observed.
    pub soak_duration_ms: u64,
    /// The size of a batch. `None` is 16, or 256 in a dry run.
    pub concurrency: Option<u32>,
    /// `None` is 0 in a release, and unlimited in a rollback.
    pub max_failure_count: Option<u32>,
    /// Of all upgraded targets together, in their new incarnations. `None` as for `max_failure_count`.
    pub max_trap_count: Option<u64>,
    /// The percentage points by which a method's failure rate may rise, beyond twice its odds.
    pub max_error_increase: u32,
    /// The factor by which a method's CPU time may rise.
    pub max_slowdown: u32,
    pub manual_promotion: bool,
    pub rollback_on_halt: bool,
    pub allow_removed_methods: bool,
    pub allow_irreversible: bool,
}

impl Default for RolloutPlan {
    fn default() -> Self {
        Self {
            description: String::new(),
            module: None,
            from: String::new(),
            labels: BTreeMap::new(),
            tag: None,
            rollback_of: None,
            arguments: Value { body: vec![NO_ARGUMENTS], slots: Vec::new() },
            stages: Vec::new(),
            soak_duration_ms: 30_000,
            concurrency: None,
            max_failure_count: None,
            max_trap_count: None,
            max_error_increase: 1,
            max_slowdown: 3,
            manual_promotion: false,
            rollback_on_halt: false,
            allow_removed_methods: false,
            allow_irreversible: false,
        }
    }
}

impl RolloutPlan {
    pub fn is_rollback(&self) -> bool {
        self.rollback_of.is_some()
    }

    /// The last one is [`Stage::ALL`].
    pub fn get_stages(&self) -> &[Stage] {
        match &self.stages[..] {
            [] if self.is_rollback() => &[Stage::ALL],
            [] => RELEASE_STAGES,
            stages => stages,
        }
    }

    pub fn get_concurrency(&self) -> u32 {
        self.concurrency.unwrap_or(16)
    }

    pub fn get_failure_limit(&self) -> Option<u32> {
        self.max_failure_count.or((!self.is_rollback()).then_some(0))
    }

    pub fn get_trap_limit(&self) -> Option<u64> {
        self.max_trap_count.or((!self.is_rollback()).then_some(0))
    }

    /// Replaces `arguments`, if there are any, by the text that the audit log shows for hidden ones.
    pub fn hide_arguments(&mut self) {
        if self.arguments.body != [NO_ARGUMENTS] {
            self.arguments = Value { body: HIDDEN_ARGUMENTS.to_vec(), slots: Vec::new() };
        }
    }

    pub fn to_filter(&self) -> ComponentFilter {
        let (labels, module_prefix) =
            (self.labels.clone().into_iter().collect(), self.from.clone());
        ComponentFilter { labels, module_prefix, ..ComponentFilter::default() }
    }

    pub fn describe_selector(&self) -> String {
        let module = (!self.from.is_empty()).then(|| format!("module {:.12}", self.from));
        let labels = self.labels.iter().map(|(key, value)| format!("{key}={value}"));
        let tag = self.tag.iter().map(|tag| format!("tag {tag}"));
        Vec::from_iter(module.into_iter().chain(labels).chain(tag)).join(", ")
    }
}

/// How many components are upgraded at the end of a stage. Its text is `5` or `10%`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Stage {
    Count(u32),
    /// Of the targets, rounded up.
    Percent(u8),
}

impl Stage {
    pub const ALL: Self = Self::Percent(100);

    pub fn get_count(self, target_count: u32) -> u32 {
        match self {
            Self::Count(count) => count,
            Self::Percent(percent) => {
                (u64::from(target_count) * u64::from(percent)).div_ceil(100).max(1) as u32
            }
        }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Count(count) => write!(formatter, "{count}"),
            Self::Percent(percent) => write!(formatter, "{percent}%"),
        }
    }
}

impl FromStr for Stage {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let stage = match text.strip_suffix('%') {
            Some(digits) => digits.parse().map(Self::Percent),
            None => text.parse().map(Self::Count),
        };
        match stage {
            Ok(stage @ (Self::Count(1..) | Self::Percent(1..=100))) => Ok(stage),
            _ => Err(format!("stage={text:.32?}, expected a count from 1, or 1% to 100%")),
        }
    }
}

impl From<Stage> for String {
    fn from(stage: Stage) -> Self {
        stage.to_string()
    }
}

impl TryFrom<String> for Stage {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
