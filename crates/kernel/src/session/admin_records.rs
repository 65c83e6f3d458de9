//! Records each request of a client session to an `Admin` or the `Spawner`, and each message of an
//! operator, in the cluster's audit log.
//!
//! The record commits with the message, so no client can omit it. It stays in a queue in this shard
//! until the control group has it. Records are reported in order, one batch at a time. Each has its own
//! key, so a new leader need not form the same batches.

use vatwork_abi::{
    Value,
    services::{
        self, DeadLetterArguments, MoveArguments, SpawnArguments, TerminateArguments,
        UpgradeArguments,
    },
};
use vatwork_types::{
    ComponentId, TokenId,
    control::{ActionBatch, ShardActions},
    inspect::Query,
    overload::Cause,
    request::RequestError,
    state_machine::{AdminRecord, Output},
};

use super::audited_arguments::format_arguments;
use crate::{
    Kernel,
    identity::{Identity, Message, map_value},
    inspect::format_identity,
    lifecycle::admin::{decode_arguments, get_slot_indexes},
    names::is_root,
    storage::{rows::push_index, schema::AdminRecordKey},
};

/// While a shard has this many unreported records, it refuses the requests that an operator can repeat
/// without limit. They take at most about 1.5 GB, and typically 150 MB.
const MAX_UNREPORTED_COUNT: u64 = 1 << 20;
const CALL_RECORD_COST_NS: u64 = 2000;

/// `None` if the request will be rejected without any effect.
fn describe_arguments(request: &Message) -> Option<String> {
    Some(match request.method.as_str() {
        services::UPGRADE => {
            let UpgradeArguments { module, options, .. } = decode_arguments(request).ok()?;
            let module = module.map_or("previous".to_owned(), |module| module.to_string());
            format!(" module={module} dry_run={}", options.dry_run)
        }
        services::TERMINATE | services::TERMINATE_TREE => {
            let TerminateArguments { reason } = decode_arguments(request).ok()?;
            format!(" reason={:?}", format!("{reason:.64}"))
        }
        services::REDELIVER_DEAD_LETTER | services::DISCARD_DEAD_LETTER => {
            let DeadLetterArguments { sequence } = decode_arguments(request).ok()?;
            format!(" sequence={sequence}")
        }
        services::MOVE => {
            let MoveArguments { shard, max_pause_ms, pin } = decode_arguments(request).ok()?;
            let max_pause_ms = max_pause_ms.unwrap_or(services::DEFAULT_MAX_PAUSE_MS);
            format!(" shard={shard} max_pause_ms={max_pause_ms} pin={pin}")
        }
        services::SKIP => {
            let services::SkipArguments { trap } = decode_arguments(request).ok()?;
            trap.map(|trap| format!(" trap={trap}")).unwrap_or_default()
        }
        services::SUSPEND | services::RESUME | services::MIGRATE => String::new(),
        _ => return None,
    })
}

/// What a spawn or an upgrade passes to `start`, unless that is nothing.
fn find_start_arguments(request: &Message) -> Option<Value<Identity>> {
    let arguments = match request.method.as_str() {
        services::SPAWN => decode_arguments::<SpawnArguments>(request).ok()?.arguments,
        services::UPGRADE => decode_arguments::<UpgradeArguments>(request).ok()?.arguments,
        _ => return None,
    };
    let has_content = arguments.body.len() > 1;
    has_content
        .then(|| map_value(get_slot_indexes(arguments), |index| request.arguments.slots[index]))
}

impl Kernel {
    /// `request` is from a session to the `Admin` of `component`.
    pub(crate) fn queue_admin_record(&mut self, component: ComponentId, request: &Message) {
        let Some(arguments) = describe_arguments(request) else { return };
        let action = format!("{} component={component}{arguments}", request.method);
        self.queue_session_record(request, action);
    }

    /// `request` is from a session to the `Spawner`.
    pub(crate) fn queue_spawn_record(&mut self, request: &Message) {
        if request.method == services::SPAWN
            && let Ok(SpawnArguments { module, .. }) = decode_arguments(request)
        {
            self.queue_session_record(request, format!("spawn module={module}"));
        }
    }

    pub(super) fn check_audit_backlog(&mut self) -> Result<(), RequestError> {
        let bounds = &self.store.get_header().admin_records;
        match bounds.end - bounds.start < MAX_UNREPORTED_COUNT {
            true => Ok(()),
            false => Err(RequestError::from_overload(Cause::SessionStorage, 1000)),
        }
    }

    /// Records a query that shows what a component stores or is about to receive.
    pub(crate) fn record_query(
        &mut self,
        token: TokenId,
        query: &Query,
    ) -> Result<(), RequestError> {
        let action = match *query {
            Query::State { component, .. } => format!("read state component={component}"),
            Query::Queue { component, includes_arguments, .. } => {
                format!("read queue component={component} includes_arguments={includes_arguments}")
            }
            Query::DeadLetter { component, sequence } => {
                format!("read dead letter component={component} sequence={sequence}")
            }
            _ => return Ok(()),
        };
        self.check_audit_backlog().map(|()| self.push_admin_record(token, action))
    }

    /// `message` is a new one of an audited session. The routing records those to a kernel object.
    pub(super) fn queue_call_record(&mut self, token: TokenId, message: &Message, is_call: bool) {
        let target = match message.target {
            Identity::Object(object) if is_root(object.name) => {
                format!("component={}", object.owner)
            }
            Identity::Object(object) => {
                format!("component={} object={}", object.owner, object.name)
            }
            Identity::Promise(_) => format!("target={}", format_identity(&message.target)),
            _ => return,
        };
        let action = format!(
            "{} {target} method={:?} session={} trace={}{}",
            if is_call { "call" } else { "send" },
            message.method,
            message.sender,
            message.trace.id,
            format_arguments(&message.arguments),
        );
        self.store.add_cost(CALL_RECORD_COST_NS + 4 * message.arguments.body.len() as u64);
        self.push_admin_record(token, action);
    }

    fn queue_session_record(&mut self, request: &Message, action: String) {
        let arguments =
            find_start_arguments(request).map(|value| format_arguments(&value)).unwrap_or_default();
        self.push_admin_record(
            request.get_token(),
            format!("{action} session={}{arguments}", request.sender),
        );
    }

    pub(super) fn push_admin_record(&mut self, token: TokenId, action: String) {
        let bounds = &mut self.store.get_header_mut().admin_records;
        let index = push_index(bounds);
        let is_first = index == bounds.start;
        let key = format!("admin {}.{}.{index}", self.shard, self.names.get_epoch());
        self.store.insert(AdminRecordKey(index), AdminRecord { token, key, action });
        if is_first {
            self.report_admin_records();
        }
    }

    /// The audit log holds the records of the [`Output::RecordActions`] that ends with `last_key`.
    pub fn handle_recorded_actions(&mut self, last_key: &str) {
        let batch = self.read_first_admin_records();
        let Some(last_offset) = batch.iter().position(|record| record.key == last_key) else {
            return;
        };
        let bounds = &mut self.store.get_header_mut().admin_records;
        let indexes: Vec<_> = bounds.take(last_offset + 1).collect();
        for index in indexes {
            self.store.delete(AdminRecordKey(index));
        }
        self.report_admin_records();
    }

    pub(crate) fn report_admin_records(&mut self) {
        let batch = self.read_first_admin_records();
        if !batch.is_empty() {
            self.batch.push_output(Output::RecordActions(ShardActions(batch)));
        }
    }

    fn read_first_admin_records(&mut self) -> Vec<AdminRecord> {
        let indexes = self.store.get_header_mut().admin_records.clone();
        indexes
            .take(ActionBatch::MAX_LENGTH)
            .map_while(|index| self.store.get(AdminRecordKey(index)).cloned())
            .collect()
    }
}
