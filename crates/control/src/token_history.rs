//! Every token that this cluster has had, or a cluster whose backup it restored. No secret is kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{
    ClientId, TokenId,
    backup::{ArchivedToken, Row},
    cluster_map::{ClusterMap, Grant, TokenRecord},
    request::RequestError,
    state::Overlay,
};

use crate::{
    map_delta::MapChange,
    schema::{Table, is_token_element},
};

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

    /// Reverses the escaping of the label by [`describe_token`]. `None` if the text is malformed.
    pub fn parse_label(&self) -> Option<String> {
        let mut characters = self.description.strip_prefix("label=\"")?.chars();
        let mut label = String::new();
        loop {
            label.push(match characters.next()? {
                '"' => return Some(label),
                '\\' => match characters.next()? {
                    '0' => '\0',
                    'n' => '\n',
                    'r' => '\r',
                    't' => '\t',
                    'u' => {
                        let (digits, remainder) =
                            characters.as_str().strip_prefix('{')?.split_once('}')?;
                        characters = remainder.chars();
                        char::from_u32(u32::from_str_radix(digits, 16).ok()?)?
                    }
                    character => character,
                },
                character => character,
            });
        }
    }

    /// Whether `record` has this token's label, and its grant or one of its roots.
    pub fn resembles(&self, record: &TokenRecord) -> bool {
        self.is_covered_by(record) || !self.list_common_roots(record).is_empty()
    }

    /// Whether `record` has this token's label, and grants everything that this token does.
    pub fn is_covered_by(&self, record: &TokenRecord) -> bool {
        let roots = self.list_common_roots(record);
        let grant = if roots.is_empty() { record.grant.clone() } else { Grant::Roots(roots) };
        self.description == describe_token(&record.label, &grant)
    }

    /// Empty if the labels differ.
    fn list_common_roots(
        &self,
        TokenRecord { label, grant, .. }: &TokenRecord,
    ) -> BTreeSet<String> {
        let prefix = format!("label={label:?} grant=Roots");
        let (Some(text), Some(names)) = (self.description.strip_prefix(&prefix), grant.get_roots())
        else {
            return BTreeSet::new();
        };
        names.iter().filter(|name| text.contains(&format!("{name:?}"))).cloned().collect()
    }
}

/// The text is stored, and must equal that in the audit records of format version 1. It omits a
/// consumer's streams: the cluster stores nothing for them, so a rotation can add or remove any.
pub fn describe_token(label: &str, grant: &Grant) -> String {
    let grant = grant.get_roots().cloned().map_or_else(|| grant.clone(), Grant::Roots);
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

/// The tokens of an archive.
#[derive(Default)]
pub struct ArchivedTokens {
    histories: Vec<TokenHistory>,
    /// Has only the tokens and the version.
    map: ClusterMap,
}

impl ArchivedTokens {
    /// `rows` are the archive's next rows of the control group.
    pub fn add_rows(&mut self, rows: &[Row<'_>]) {
        for (key, value) in rows {
            if Table::TokenHistories.contains_key(key) {
                self.histories.extend(postcard::from_bytes::<TokenHistory>(value));
            } else if is_token_element(key)
                && let Ok(change) = postcard::from_bytes::<MapChange>(value)
            {
                change.apply_to(&mut self.map);
            }
        }
    }

    /// The tokens that were not revoked. Empty only in an archive of a release before 0.4.
    pub fn list_valid_tokens(&self) -> Vec<ArchivedToken> {
        let tokens = self.map.tokens.iter().map(|(&id, record)| ArchivedToken {
            id,
            record: record.clone(),
            client: self.map.get_client_id(id),
            expiry_time_us: self.map.token_expiry_times.get(&id).copied(),
        });
        tokens.collect()
    }

    pub fn get_map_version(&self) -> u64 {
        self.map.version
    }

    pub fn get_clients(&self) -> BTreeMap<TokenId, ClientId> {
        self.histories.iter().map(|history| (history.token, history.client)).collect()
    }

    /// Fails if a token of `target` appears to continue an archived one, but would lack its keys.
    pub fn check_target(&self, target: &ClusterMap) -> Result<(), RequestError> {
        for (&token, record) in &target.tokens {
            let client = target.get_client_id(token);
            let is_archived = client == ClientId::FIRST_OPERATOR
                || self.histories.iter().any(|history| history.client == client);
            let mut predecessors =
                self.histories.iter().filter(|history| history.resembles(record));
            if !is_archived
                && record.grant.has_sessions()
                && let Some(predecessor) = predecessors.next()
            {
                let message = format!(
                    "token={token} has label={:?} but not the idempotency keys of the archive's \
                     token={1}, so a repeated call would run again: revoke it, restore, and then \
                     create a token with `--replaces {1}`",
                    record.label, predecessor.token
                );
                return Err(RequestError::Conflict { message });
            }
        }
        Ok(())
    }
}
