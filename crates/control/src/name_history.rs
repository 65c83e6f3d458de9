//! The components that have had each name. See `journal/bugs/key-after-new-deployment.md`.

use vatwork_types::{
    ComponentId,
    control::{AuditRecord, NameHistory},
    state::Overlay,
};

use crate::schema::{Table, decode_row};

/// Bounds the size of a row. The oldest predecessor is removed first.
const MAX_PREDECESSOR_COUNT: usize = 4096;

/// Rows are keyed by the quoted form that the audit log has, so the conversion needs no parser for it.
pub fn quote_name(name: &str) -> String {
    format!("{name:?}")
}

pub fn load_history(state: &Overlay, quoted_name: &str) -> NameHistory {
    Table::NameHistories.get_row(state, quoted_name.as_bytes()).unwrap_or_default()
}

pub fn add_predecessor(state: &mut Overlay, quoted_name: &str, component: ComponentId) {
    let mut history = load_history(state, quoted_name);
    // A delayed `BindName` can return the name to a predecessor.
    if history.predecessors.contains(&component) {
        return;
    }
    history.predecessors.insert(0, component);
    history.predecessors.truncate(MAX_PREDECESSOR_COUNT);
    history.shards.insert(component.shard);
    Table::NameHistories.put_row(state, quoted_name.as_bytes(), &history);
}

pub fn remove_predecessor(state: &mut Overlay, quoted_name: &str, component: ComponentId) {
    let mut history = load_history(state, quoted_name);
    if history.predecessors.contains(&component) {
        history.predecessors.retain(|predecessor| *predecessor != component);
        Table::NameHistories.put_row(state, quoted_name.as_bytes(), &history);
    }
}

/// Before format version 3, only the audit log names a predecessor.
pub fn convert_audit_record(state: &mut Overlay, _key: &[u8], value: &[u8]) {
    let AuditRecord { action, .. } = decode_row(value);
    if let Some(text) = action.strip_prefix("unbind name=")
        && let Some((quoted_name, component)) = text.rsplit_once(" component=")
        && let Ok(component) = component.parse()
    {
        add_predecessor(state, quoted_name, component);
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{
        ShardId, TokenId,
        format::{FormatVersion, Rows},
    };

    use super::*;
    use crate::CONTROL_FORMAT;

    #[test]
    fn conversion_finds_the_predecessors_in_the_audit_log() {
        let name = "a \" component=c9.9.9";
        let mut rows =
            Rows::from([(CONTROL_FORMAT.version_key.to_vec(), vec![FormatVersion::V2.0])]);
        let actions = [("unbind", "c1.1.1"), ("unbind", "c2.1.1"), ("bind", "c3.1.1")];
        for (sequence, (verb, component)) in (1_u64..).zip(actions) {
            let record = AuditRecord {
                sequence,
                unix_time_us: 0,
                token: TokenId(1),
                token_label: String::new(),
                action: format!("{verb} name={name:?} component={component}"),
            };
            let key = Table::AuditRecords.encode_key(&sequence.to_be_bytes());
            rows.insert(key, postcard::to_stdvec(&record).unwrap());
        }
        let rows = CONTROL_FORMAT.migrate_rows(rows, FormatVersion::V3);
        let history: NameHistory =
            decode_row(&rows[&Table::NameHistories.encode_key(quote_name(name).as_bytes())]);
        assert_eq!(history.predecessors, ["c2.1.1", "c1.1.1"].map(|id| id.parse().unwrap()));
        assert_eq!(history.shards, [ShardId(1), ShardId(2)].into());
    }
}
