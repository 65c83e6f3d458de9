//! Records each request of a client session to an `Admin` or the `Spawner` in the cluster's audit log.
//!
//! The record commits with the message, so no client can omit it. It stays in a queue in this shard
//! until the control group has it. Records are reported in order, one batch at a time. Each has its own
//! key, so a new leader need not form the same batches.

use vatwork_abi::services::{
    self, DeadLetterArguments, SpawnArguments, TerminateArguments, UpgradeArguments,
};
use vatwork_types::{
    ComponentId, TokenId,
    control::ActionBatch,
    state_machine::{AdminRecord, Output},
};

use crate::{
    Kernel,
    identity::Message,
    lifecycle::admin::decode_arguments,
    storage::{rows::push_index, schema::AdminRecordKey},
};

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
        services::SUSPEND | services::RESUME | services::MIGRATE => String::new(),
        _ => return None,
    })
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

    fn queue_session_record(&mut self, request: &Message, action: String) {
        self.push_admin_record(request.get_token(), format!("{action} session={}", request.sender));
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
        let Some(&AdminRecord { token, .. }) = batch.first() else { return };
        let actions = batch.into_iter().map(|record| (record.key, record.action)).collect();
        self.outputs.push(Some(Output::RecordActions(token, ActionBatch(actions))));
    }

    /// The oldest records, as far as they have the same token.
    fn read_first_admin_records(&mut self) -> Vec<AdminRecord> {
        let indexes = self.store.get_header_mut().admin_records.clone();
        let mut first_token = None;
        indexes
            .take(ActionBatch::MAX_LENGTH)
            .map_while(|index| self.store.get(AdminRecordKey(index)).cloned())
            .take_while(|record| *first_token.get_or_insert(record.token) == record.token)
            .collect()
    }
}
