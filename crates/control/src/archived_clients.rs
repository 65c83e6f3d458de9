//! Finds the client of each token of a backed-up cluster. An archive has no tokens, and sessions of
//! format version 1 name nothing else, so this reads the records of their creation in the audit log.

use std::collections::BTreeMap;

use vatwork_types::{
    ClientId, TokenId,
    backup::Row,
    cluster_map::{Grant, TokenRecord},
    control::AuditRecord,
};

use crate::schema::Table;

/// Takes the next `rows` of the control group. The first record about a token counts, because a
/// later one can be a client's own text.
pub fn collect_archived_clients(rows: &[Row<'_>], clients: &mut BTreeMap<TokenId, ClientId>) {
    let rows = rows.iter().filter(|(key, _)| Table::AuditRecords.contains_key(key));
    for record in rows.filter_map(|(_, value)| postcard::from_bytes(value).ok()) {
        let AuditRecord { token, token_label, action, .. } = record;
        // Only the cluster's first operator token acts without having been created.
        let client = compute_client_id(token_label, Grant::Operator);
        clients.entry(token).or_insert(client);
        if let Some((token, client)) = parse_creation(&action) {
            clients.entry(token).or_insert(client);
        }
    }
}

fn compute_client_id(label: String, grant: Grant) -> ClientId {
    TokenRecord { label, secret_hash: [0; 32], grant }.get_client_id()
}

/// Reads `create token=7 label="web" grant=Roots({"a", "b"})`. Any other grant, or a text with an
/// escape sequence, gives the token a client that no new token has.
fn parse_creation(action: &str) -> Option<(TokenId, ClientId)> {
    let (id, description) = action.strip_prefix("create token=")?.split_once(' ')?;
    let token = TokenId(id.parse().ok()?);
    let mut texts = description.split('"').skip(1).step_by(2).map(str::to_owned);
    let label = texts.next()?;
    let grant = match description.split('"').nth(2)? {
        _ if description.contains('\\') => return Some((token, ClientId(token.0))),
        " grant=Operator" => Grant::Operator,
        " grant=Roots({" => Grant::Roots(texts.collect()),
        _ => return Some((token, ClientId(token.0))),
    };
    Some((token, compute_client_id(label, grant)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creation_record_gives_the_client_of_an_equal_token_or_of_none() {
        let roots = Grant::Roots(["a b".to_owned(), "c".to_owned()].into());
        let cases = [
            ("wéb grant=Operator", roots.clone(), true),
            ("", Grant::Operator, true),
            ("web", Grant::Viewer, false),
            ("web\" grant=Operator\"", roots, false),
        ];
        for (label, grant, is_known) in cases {
            let action = format!("create token=7 label={label:?} grant={grant:?}");
            let client =
                if is_known { compute_client_id(label.into(), grant) } else { ClientId(7) };
            assert_eq!(parse_creation(&action), Some((TokenId(7), client)), "{action}");
        }
    }
}
