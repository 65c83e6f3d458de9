//! How a new version has handled a sample of real events. It holds none of their data, so a release token can read it.

use serde::{Deserialize, Serialize};

use crate::{ComponentId, TraceId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShadowFinding {
    /// `Kind.method`, or a handler's name. Empty for an [interruption](Self::is_interruption).
    pub method: String,
    pub outcome: ShadowOutcome,
    pub count: u64,
    /// This and `trace` identify the first such event.
    pub component: ComponentId,
    pub trace: TraceId,
    /// With `Same`: stored values differ that the upgrade's changed types prevent from being compared. This is no
    /// outcome, because clients of release 0.4 refuse an unknown one.
    #[serde(default)]
    pub has_uncompared_state: bool,
}

impl ShadowFinding {
    pub fn from_unsampled_component(component: ComponentId) -> Self {
        let (method, outcome) = (String::new(), ShadowOutcome::NotSampled);
        Self {
            method,
            outcome,
            count: 1,
            component,
            trace: TraceId(0),
            has_uncompared_state: false,
        }
    }

    /// Whether no event of `component` was sampled for a part of the run.
    pub fn is_interruption(&self) -> bool {
        self.outcome == ShadowOutcome::NotSampled && self.method.is_empty()
    }

    pub fn is_same_kind(&self, other: &Self) -> bool {
        self.get_sort_key() == other.get_sort_key()
    }

    fn get_sort_key(&self) -> (ShadowOutcome, bool, &str) {
        (self.outcome, !self.has_uncompared_state, &self.method)
    }

    pub fn get_description(&self) -> &'static str {
        match self.has_uncompared_state {
            true => "same, but stores a changed type, which is not compared",
            false if self.is_interruption() => "was not sampled throughout",
            false => self.outcome.get_description(),
        }
    }

    /// Beyond `max_count` kinds of findings, a difference replaces one without a difference.
    pub fn add_to(self, findings: &mut Vec<Self>, max_count: usize) {
        if let Some(finding) = findings.iter_mut().find(|finding| finding.is_same_kind(&self)) {
            finding.count += self.count;
        } else {
            findings.push(self);
            findings.sort_by(|first, second| first.get_sort_key().cmp(&second.get_sort_key()));
            findings.truncate(max_count);
        }
    }
}

/// What the new version has done, compared with the old one. The worst come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShadowOutcome {
    NewTrap,
    NewError,
    NewSuccess,
    OtherError,
    OtherResult,
    /// Its messages, events, watchers, timers or exit.
    OtherMessages,
    /// A record or a handler's context, of a type that the upgrade does not change.
    OtherState,
    /// It needs over eight slices of fuel, and the old version at most one.
    TooSlow,
    /// The sampling was interrupted, the old version needs over one slice, or the new one cannot read a live record.
    NotSampled,
    Same,
}

impl ShadowOutcome {
    pub fn is_difference(self) -> bool {
        !matches!(self, Self::NotSampled | Self::Same)
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::NewTrap => "traps, and the old version does not",
            Self::NewError => "fails, and the old version succeeds",
            Self::NewSuccess => "succeeds, and the old version fails",
            Self::OtherError => "returns another error",
            Self::OtherResult => "returns another result",
            Self::OtherMessages => "sends or awaits other messages",
            Self::OtherState => "stores other values",
            Self::TooSlow => "takes over 8 times as long",
            Self::NotSampled => "could not be compared",
            Self::Same => "same",
        }
    }
}
