//! In version 1, only the audit log names the label and grant of a revoked or backed-up token.

use vatwork_types::{ClientId, TokenId, cluster_map::Grant, control::AuditRecord, state::Overlay};

use crate::{
    schema::decode_row,
    token_history::{TokenHistory, describe_token},
};

const FIRST_OPERATOR_LABEL: &str = "operator";

/// Takes one audit record. The first one about a token counts, because a later one can be a
/// client's own text.
pub fn add_token_history(state: &mut Overlay, _key: &[u8], value: &[u8]) {
    let AuditRecord { token: actor, token_label, action, .. } = decode_row(value);
    let mut add_row = |token, client, description| {
        if TokenHistory::load_row(state, token).is_none() {
            TokenHistory { token, client, description, is_revoked: false }.store_row(state);
        }
    };
    // Only a cluster's first operator token acts without having been created.
    if token_label == FIRST_OPERATOR_LABEL {
        add_row(actor, ClientId::FIRST_OPERATOR, describe_token(&token_label, &Grant::Operator));
    }
    if let Some(text) = action.strip_prefix("create token=")
        && let Some((id, description)) = text.split_once(' ')
        && let Ok(id) = id.parse()
    {
        add_row(TokenId(id), ClientId(id), description.to_owned());
    } else if let Some(Ok(id)) = action.strip_prefix("revoke token=").map(str::parse)
        && let Some(history) = TokenHistory::load_row(state, TokenId(id))
    {
        TokenHistory { is_revoked: true, ..history }.store_row(state);
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::format::{FormatVersion, Rows};

    use super::*;
    use crate::{CONTROL_FORMAT, schema::Table};

    #[test]
    fn tokens_of_version_1_stay_separate_clients_whatever_their_labels() {
        let records = [
            (1, r#"create token=2 label="operator" grant=Operator"#),
            (2, r#"create token=3 label="a\"b" grant=Roots({"c", "d"})"#),
            (2, r#"create token=4 label="a\"b" grant=Roots({"c", "d"})"#),
            (2, r#"create token=1 label="forged" grant=Viewer"#),
            (2, "revoke token=3"),
        ];
        let mut rows = Rows::from([(CONTROL_FORMAT.version_key.to_vec(), vec![1])]);
        for (sequence, (actor, action)) in (1_u64..).zip(records) {
            let (token, token_label, action) = (TokenId(actor), "operator".into(), action.into());
            let record = AuditRecord { sequence, unix_time_us: 0, token, token_label, action };
            let key = Table::AuditRecords.encode_key(&sequence.to_be_bytes());
            rows.insert(key, postcard::to_stdvec(&record).unwrap());
        }
        let histories = (CONTROL_FORMAT.migrate_rows(rows, FormatVersion::CURRENT).into_iter())
            .filter(|(key, _)| Table::TokenHistories.contains_key(key))
            .map(|(_, value)| decode_row::<TokenHistory>(&value))
            .map(|row| (row.token.0, row.client, row.description, row.is_revoked));
        let operator = describe_token("operator", &Grant::Operator);
        let application = describe_token("a\"b", &Grant::Roots(["c".into(), "d".into()].into()));
        let expected = [
            (1, ClientId::FIRST_OPERATOR, operator.clone(), false),
            (2, ClientId(2), operator, false),
            (3, ClientId(3), application.clone(), true),
            (4, ClientId(4), application, false),
        ];
        assert_eq!(Vec::from_iter(histories), expected);
    }
}
