//! The append-only log of operator actions. A record commits with the action that it describes.

use vatwork_types::{
    Now, TokenId,
    abi::limits::MAX_TEXT_BYTES,
    control::{ActionBatch, AuditRecord, ControlResponse, ShardActions},
    request::RequestError,
    state_machine::AdminRecord,
};

use super::{
    Controller, RequestContext, check_length, get_page_size, restore::skip_issued_numbers,
};
use crate::{schema::Table, token_history::TokenHistory};

/// Precedes the key of a node's record. No UTF-8 text has this byte, so no note's key can match.
const NODE_KEY_PREFIX: &[u8] = &[0xFF];
/// Exceeds the records that a cluster writes after its last backup.
const AUDIT_GAP: u64 = 1_000_000_000_000;

impl Controller {
    pub(super) fn append_audit_record(&mut self, context: RequestContext, action: String) {
        self.store_audit_record(self.create_audit_record(context, action));
    }

    /// For an action that no request has caused.
    pub(super) fn append_token_record(&mut self, now: Now, token: TokenId, action: String) {
        self.store_audit_record(self.create_token_record(now, token, action));
    }

    fn create_audit_record(&self, context: RequestContext, action: String) -> AuditRecord {
        let mut record = self.create_token_record(context.now, context.principal.token, action);
        if record.token == TokenId::NODE {
            record.token_label = format!("key of node {}", context.reply_to.node);
        }
        record
    }

    fn create_token_record(&self, now: Now, token: TokenId, action: String) -> AuditRecord {
        let token_label = match self.map.tokens.get(&token) {
            Some(record) => record.label.clone(),
            // A shard reports this ID for a message without a token, such as one of format version 2.
            None if token == TokenId::NODE => "unknown".to_owned(),
            None if token == TokenId::ROLLOUT_DRIVER => "rollout driver".to_owned(),
            // A shard or node can report an action after a revocation or a restore.
            None => TokenHistory::load_row(&self.state, token)
                .and_then(|history| history.parse_label())
                .unwrap_or_default(),
        };
        AuditRecord { sequence: 0, unix_time_us: now.unix_us, token, token_label, action }
    }

    /// Inserts the next `records` of an archive, with their sequence numbers, before those that this
    /// cluster has written itself.
    pub(super) fn insert_archived_records(&mut self, now: Now, records: Vec<AuditRecord>) {
        if records.is_empty() {
            return;
        }
        let mut last_sequence = Table::LastArchivedAudit.get_row(&self.state, &[]).unwrap_or(0_u64);
        let after = last_sequence.to_be_bytes();
        let own_rows =
            Table::AuditRecords.list_rows::<AuditRecord>(&self.state, &after, usize::MAX);
        for (suffix, _) in &own_rows {
            self.state.delete(&Table::AuditRecords.encode_key(suffix));
        }
        for record in records {
            Table::AuditRecords.put_row(&mut self.state, &record.sequence.to_be_bytes(), &record);
            last_sequence = last_sequence.max(record.sequence);
        }
        Table::LastArchivedAudit.put_row(&mut self.state, &[], &last_sequence);
        let skipped_sequence = skip_issued_numbers(last_sequence, AUDIT_GAP, now.unix_us);
        Table::LastAuditSequence.put_row(&mut self.state, &[], &skipped_sequence);
        for (_, record) in own_rows {
            self.store_audit_record(record);
        }
    }

    /// Gives `record` the next sequence number, and returns that.
    fn store_audit_record(&mut self, record: AuditRecord) -> u64 {
        let sequence = Table::LastAuditSequence.get_row(&self.state, &[]).unwrap_or(0_u64) + 1;
        let record = AuditRecord { sequence, ..record };
        Table::AuditRecords.put_row(&mut self.state, &sequence.to_be_bytes(), &record);
        Table::LastAuditSequence.put_row(&mut self.state, &[], &sequence);
        sequence
    }

    /// Records a client's own text, in a form that no other record has.
    pub(super) fn record_action(
        &mut self,
        context: RequestContext,
        key: &str,
        action: String,
    ) -> Result<(), RequestError> {
        check_length("key", key, MAX_TEXT_BYTES)?;
        check_length("action", &action, MAX_TEXT_BYTES)?;
        let record = self.create_audit_record(context, format!("note {action:?}"));
        self.store_record_once(key.as_bytes(), record);
        Ok(())
    }

    fn store_record_once(&mut self, key: &[u8], record: AuditRecord) {
        let suffix = [&record.token.0.to_be_bytes(), key].concat();
        if Table::ActionKeys.get_row::<u64>(&self.state, &suffix).is_none() {
            let sequence = self.store_audit_record(record);
            Table::ActionKeys.put_row(&mut self.state, &suffix, &sequence);
        }
    }

    /// Records what a node reports for the token of the request.
    pub(super) fn record_actions(
        &mut self,
        context: RequestContext,
        ActionBatch(actions): ActionBatch,
    ) -> Result<(), RequestError> {
        let token = context.principal.token;
        let records = actions.into_iter().map(|(key, action)| AdminRecord { token, key, action });
        self.record_shard_actions(context, ShardActions(records.collect()))
    }

    /// No text is refused, because that would lose the record.
    pub(super) fn record_shard_actions(
        &mut self,
        context: RequestContext,
        ShardActions(actions): ShardActions,
    ) -> Result<(), RequestError> {
        if actions.len() > ActionBatch::MAX_LENGTH {
            let message = format!(
                "action_count={} exceeds the limit of {}",
                actions.len(),
                ActionBatch::MAX_LENGTH
            );
            return Err(RequestError::Invalid { message });
        }
        for AdminRecord { token, key, action } in actions {
            let record = self.create_token_record(context.now, token, action);
            self.store_record_once(&[NODE_KEY_PREFIX, key.as_bytes()].concat(), record);
        }
        Ok(())
    }

    /// Arguments are application data, so only a token that may read state gets them.
    pub(super) fn list_audit_records(
        &self,
        context: RequestContext,
        after: Option<u64>,
        limit: u32,
    ) -> ControlResponse {
        let hides_arguments = !self.can_read_state(context);
        let redact_record = |(_, mut record): (_, AuditRecord)| {
            if hides_arguments
                && let Some(index) = record.action.find(AuditRecord::ARGUMENTS_PREFIX)
            {
                record
                    .action
                    .replace_range(index + AuditRecord::ARGUMENTS_PREFIX.len().., "(hidden)");
            }
            record
        };
        let after = after.unwrap_or(0).to_be_bytes();
        let rows = Table::AuditRecords.list_rows(&self.state, &after, get_page_size(limit));
        ControlResponse::AuditRecords(rows.into_iter().map(redact_record).collect())
    }
}
