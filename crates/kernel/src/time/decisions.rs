//! Enforces the deadline of the SDK's `Decision`: a timer with [`DECISION_HANDLER`], whose context holds the decision's
//! resolver. See `journal/bugs/decision-commits-after-deadline.md`.
//!
//! Invariant: no delivery commits a decision after its deadline, whether or not that timer has run. The SDK cancels the
//! timer before it uses the resolver, and the cancellation of a due one aborts the decision.

use vatwork_abi::{DECISION_HANDLER, LocalName, NameKind, SchemaOwner};

use crate::{storage::rows::Watcher, transaction::get_schema_name};

impl Watcher {
    /// The name of the decision's resolver, if this is the deadline of a decision. `schemas` are its component's.
    pub fn find_decision_resolver(&self, schemas: &[SchemaOwner]) -> Option<LocalName> {
        let name = self.context.value.slots.iter().rfind(|slot| slot.kind == NameKind::Resolver)?;
        (get_schema_name(schemas, self.handler) == DECISION_HANDLER).then_some(*name)
    }

    /// For a timer. It has no alarm once its event is in the inbox.
    pub fn is_due(&self, service_time_us: u64) -> bool {
        self.alarm_time_us.is_none_or(|time_us| time_us <= service_time_us)
    }
}
