//! Every token that this cluster has had, or a cluster whose backup it restored. No secret is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatwork_types::{
    ClientId, TokenId,
    backup::Row,
    cluster_map::{ClusterMap, Grant},
    state::Overlay,
};

use crate::schema::Table;

#[derive(Serialize, Deserialize)]
pub struct TokenHistory {
    pub token: TokenId,
    pub client: ClientId,
    /// See [`describe_token`].
    pub description: String,
    pub is_revoked: bool,
}

impl TokenHistory {
    pub fn load_row(state: &Overlay, token: TokenId) -> Option<Self> {
        Table::TokenHistories.get_row(state, &token.0.to_be_bytes())
    }

    pub fn list_rows(state: &Overlay) -> impl Iterator<Item = Self> + use<> {
        Table::TokenHistories.list_rows(state, &[], usize::MAX).into_iter().map(|(_, row)| row)
    }

    pub fn store_row(&self, state: &mut Overlay) {
        Table::TokenHistories.put_row(state, &self.token.0.to_be_bytes(), self);
    }
}

/// The text is stored, and must equal that in the audit records of format version 1.
pub fn describe_token(label: &str, grant: &Grant) -> String {
    format!("label={label:?} grant={grant:?}")
}

/// Adds the rows of the tokens that `map` got from the bootstrap configuration or a forced recovery.
pub fn store_valid_tokens(state: &mut Overlay, map: &ClusterMap) {
    for (&token, record) in &map.tokens {
        if TokenHistory::load_row(state, token).is_none() {
            let client = map.get_client_id(token);
            let description = describe_token(&record.label, &record.grant);
            TokenHistory { token, client, description, is_revoked: false }.store_row(state);
        }
    }
}

/// Adds the client of each token in `rows`, which are an archive's next rows of the control group.
pub fn collect_archived_clients(rows: &[Row<'_>], clients: &mut BTreeMap<TokenId, ClientId>) {
    let rows = rows.iter().filter(|(key, _)| Table::TokenHistories.contains_key(key));
    let histories = rows.filter_map(|(_, value)| postcard::from_bytes(value).ok());
    clients.extend(histories.map(|TokenHistory { token, client, .. }| (token, client)));
}
