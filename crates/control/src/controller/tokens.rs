//! Creates and revokes tokens, and decides whose sessions and idempotency keys a new one gets.
//! See `journal/design/idempotency-keys.md`.

use std::collections::BTreeSet;

use vatwork_types::{
    ClientId, TokenId,
    abi::{check_stream_name, limits::MAX_IDENTIFIER_BYTES},
    backup::ArchivedToken,
    cluster_map::{ConsumerScope, Grant, ReleaseScope, TokenRecord},
    control::ClientChoice,
    request::RequestError,
};

use super::{Controller, RequestContext, check_length};
use crate::token_history::{TokenHistory, describe_token};

/// Every node holds every token, so their total size is limited.
const MAX_TOKEN_COUNT: usize = 1024;
const MAX_GRANTED_NAME_COUNT: usize = 64;
const MAX_LISTED_TOKEN_COUNT: usize = 8;

impl Controller {
    /// Nodes check tokens against their committed maps, which lack the revocations that precede this
    /// request in the same batch or in uncommitted ones.
    pub(super) fn check_token(&self, context: RequestContext) -> Result<(), RequestError> {
        let token = context.principal.token;
        if self.map.is_valid_token(token) && !self.map.has_token_expired(token, context.now.unix_us)
        {
            return Ok(());
        }
        Err(RequestError::TokenRevoked { message: format!("token={token} has been revoked") })
    }

    /// `None` for the tokens of nodes and rollout drivers.
    pub(super) fn find_grant(&self, context: RequestContext) -> Option<&Grant> {
        self.map.tokens.get(&context.principal.token).map(|record| &record.grant)
    }

    /// Whether the caller may read application data, such as arguments.
    pub(super) fn can_read_state(&self, context: RequestContext) -> bool {
        self.find_grant(context)
            .is_some_and(|grant| grant.is_operator() || *grant == Grant::StateViewer)
    }

    pub(super) fn put_token(
        &mut self,
        context: RequestContext,
        token: TokenId,
        record: TokenRecord,
        choice: ClientChoice,
        lifetime_ms: Option<u64>,
    ) -> Result<(), RequestError> {
        check_token_record(&record)?;
        if self.map.tokens.get(&token) == Some(&record) {
            return Ok(());
        }
        let message = if self.map.revoked_tokens.contains(&token) {
            format!("token={token} has been revoked")
        } else if [TokenId::NODE, TokenId::ROLLOUT_DRIVER].contains(&token)
            || token.0 == ClientId::FIRST_OPERATOR.0
        {
            format!("token={token} is reserved")
        } else if self.map.tokens.contains_key(&token) {
            format!("token={token} exists with another record")
        } else if self.map.tokens.values().any(|other| other.secret_hash == record.secret_hash) {
            format!("token={token} has the secret of another token")
        } else if self.map.tokens.len() >= MAX_TOKEN_COUNT {
            format!("the cluster has the maximum token_count={MAX_TOKEN_COUNT}")
        } else {
            let expiry_time_us = self.compute_expiry_time(context, lifetime_ms)?;
            let client = self.choose_client(token, &record, choice)?;
            let description = describe_token(&record.label, &record.grant);
            let mut action = format!("create token={token} {description}");
            if let Grant::Consumer(ConsumerScope { streams, .. }) = &record.grant {
                action += &format!(" streams={streams:?}");
            }
            if client != ClientId(token.0) {
                action += &format!(" client={client}");
                self.map.token_clients.insert(token, client);
            }
            if let Some((time_us, lifetime_ms)) = expiry_time_us.zip(lifetime_ms) {
                action += &format!(" lifetime_ms={lifetime_ms}");
                self.map.token_expiry_times.insert(token, time_us);
            }
            self.record_map_change(context, action);
            self.map.tokens.insert(token, record);
            TokenHistory { token, client, description, is_revoked: false }
                .store_row(&mut self.state);
            return Ok(());
        };
        Err(RequestError::Conflict { message })
    }

    /// Accepts a token of the archive that is being restored, unless this cluster has or had it.
    pub(super) fn keep_token(
        &mut self,
        context: RequestContext,
        ArchivedToken { id, record, client, expiry_time_us }: ArchivedToken,
    ) -> Result<(), RequestError> {
        check_token_record(&record)?;
        let description = describe_token(&record.label, &record.grant);
        let is_archived = TokenHistory::load_row(&self.state, id)
            .is_some_and(|history| history.description == description);
        if !is_archived {
            let message = format!("token={id} with {description} is not in the restored backup");
            return Err(RequestError::Invalid { message });
        }
        if self.map.tokens.contains_key(&id) || self.map.revoked_tokens.contains(&id) {
            return Ok(());
        }
        self.check_expiry_time(context, expiry_time_us)?;
        self.record_map_change(context, format!("keep token={id} {description}"));
        self.map.tokens.insert(id, record);
        if client != ClientId(id.0) {
            self.map.token_clients.insert(id, client);
        }
        self.map.token_expiry_times.extend(expiry_time_us.map(|time_us| (id, time_us)));
        Ok(())
    }

    pub(super) fn revoke_token(
        &mut self,
        context: RequestContext,
        token: TokenId,
    ) -> Result<(), RequestError> {
        if self.map.revoked_tokens.contains(&token) {
            return Ok(());
        }
        self.check_revocation(token)?;
        self.remove_token(context, token);
        Ok(())
    }

    pub(super) fn remove_all_tokens(&mut self, context: RequestContext) {
        for token in Vec::from_iter(self.map.tokens.keys().copied()) {
            self.remove_token(context, token);
        }
    }

    fn remove_token(&mut self, context: RequestContext, token: TokenId) {
        self.record_map_change(context, format!("revoke token={token}"));
        self.invalidate_token(token);
        self.interrupt_unauthorized_rollouts(context.now);
    }

    pub(super) fn invalidate_token(&mut self, token: TokenId) {
        self.map.token_expiry_times.remove(&token);
        let client = self.map.get_client_id(token);
        self.map.tokens.remove(&token);
        self.map.token_clients.remove(&token);
        self.mark_revoked_tokens(client);
        self.map.revoked_tokens.insert(token);
    }

    fn check_revocation(&self, token: TokenId) -> Result<(), RequestError> {
        if !self.map.tokens.contains_key(&token) {
            return Err(RequestError::NotFound {
                message: format!("token={token} does not exist"),
            });
        }
        let permanent_operators = self.map.tokens.iter().filter(|(id, record)| {
            record.grant.is_operator() && !self.map.token_expiry_times.contains_key(id)
        });
        if permanent_operators.map(|(&id, _)| id).eq([token]) {
            let message = format!(
                "token={token} is the last operator token that does not expire: create another one first"
            );
            return Err(RequestError::Conflict { message });
        }
        Ok(())
    }

    fn choose_client(
        &self,
        token: TokenId,
        record: &TokenRecord,
        choice: ClientChoice,
    ) -> Result<ClientId, RequestError> {
        let description = describe_token(&record.label, &record.grant);
        let histories = Vec::from_iter(TokenHistory::list_rows(&self.state));
        if histories
            .iter()
            .any(|history| history.token == token && history.description != description)
        {
            let message = format!("token={token} had another label or grant in a restored backup");
            return Err(RequestError::Conflict { message });
        }
        // A client's sessions hold references, so its grant can only grow.
        let can_join = |client: &ClientId| {
            (histories.iter().filter(|history| history.client == *client))
                .all(|history| history.is_covered_by(record))
        };
        let earlier_tokens =
            Vec::from_iter(histories.iter().filter(|history| history.resembles(record)));
        let is_automatic = choice == ClientChoice::Automatic && record.grant.has_sessions();
        match choice {
            ClientChoice::Replaces(predecessor) => (earlier_tokens.iter())
                .find(|history| history.token == predecessor)
                .map(|history| history.client)
                .filter(can_join)
                .ok_or_else(|| RequestError::NotFound {
                    message: format!(
                        "no token={predecessor} has had {description}, or that label and only some \
                         of those roots; a client's grant cannot shrink"
                    ),
                }),
            _ if is_automatic && self.is_restoring() => {
                let message = "a restore is unfinished, so the token might miss its idempotency \
                               keys: complete it first, or use `--new-client`";
                Err(RequestError::Conflict { message: message.to_owned() })
            }
            _ if is_automatic && !earlier_tokens.is_empty() => self
                .find_restored_client(&histories, &description)
                .filter(can_join)
                .ok_or_else(|| {
                    let listed_tokens = earlier_tokens.iter().take(MAX_LISTED_TOKEN_COUNT);
                    let ids = Vec::from_iter(listed_tokens.map(|history| history.token.0));
                    let message = format!(
                        "tokens={ids:?} have had the label and some of the grant in {description}: \
                         use `--replaces ID` to keep one's sessions and idempotency keys, or \
                         `--new-client` to start without them"
                    );
                    RequestError::Conflict { message }
                }),
            ClientChoice::Automatic | ClientChoice::New => Ok(ClientId(token.0)),
        }
    }

    /// The only client whose token with exactly `description` a restore has left without a successor.
    fn find_restored_client(
        &self,
        histories: &[TokenHistory],
        description: &str,
    ) -> Option<ClientId> {
        let earlier_tokens = histories.iter().filter(|history| history.description == description);
        let has_local_token = earlier_tokens.clone().any(|TokenHistory { token, .. }| {
            self.map.tokens.contains_key(token) || self.map.revoked_tokens.contains(token)
        });
        let valid_tokens = earlier_tokens.filter(|history| !history.is_revoked);
        let clients = BTreeSet::from_iter(valid_tokens.map(|history| history.client));
        clients.first().copied().filter(|_| clients.len() == 1 && !has_local_token)
    }

    /// Marks every token of `client` that is no longer valid, including those of a restored backup.
    fn mark_revoked_tokens(&mut self, client: ClientId) {
        for history in TokenHistory::list_rows(&self.state) {
            if history.client == client
                && !history.is_revoked
                && !self.map.tokens.contains_key(&history.token)
            {
                TokenHistory { is_revoked: true, ..history }.store_row(&mut self.state);
            }
        }
    }
}

fn check_token_record(record: &TokenRecord) -> Result<(), RequestError> {
    check_length("label", &record.label, MAX_IDENTIFIER_BYTES)?;
    match &record.grant {
        Grant::Roots(names) => check_granted_names("name", names.iter()),
        Grant::Consumer(ConsumerScope { streams, .. }) if streams.is_empty() => {
            Err(RequestError::Invalid {
                message: "a consumer grant needs at least one stream".to_owned(),
            })
        }
        Grant::Consumer(ConsumerScope { streams, roots }) => {
            check_granted_names("stream", streams.iter())?;
            (streams.iter().try_for_each(|name| check_stream_name(name)))
                .map_err(|message| RequestError::Invalid { message })?;
            check_granted_names("name", roots.iter())
        }
        Grant::Release(ReleaseScope { labels, .. }) if labels.is_empty() => {
            Err(RequestError::Invalid {
                message: "a release grant needs at least one label".to_owned(),
            })
        }
        Grant::Release(ReleaseScope { labels, tags }) => {
            check_granted_names("label", labels.keys())?;
            check_granted_names("label_value", labels.values().filter(|value| !value.is_empty()))?;
            check_granted_names("tag", tags.iter())
        }
        _ => Ok(()),
    }
}

fn check_granted_names<'a>(
    parameter: &str,
    mut names: impl Iterator<Item = &'a String> + Clone,
) -> Result<(), RequestError> {
    let count = names.clone().count();
    if count > MAX_GRANTED_NAME_COUNT {
        let message = format!(
            "grant has {parameter}_count={count}, expected at most {MAX_GRANTED_NAME_COUNT}"
        );
        return Err(RequestError::Invalid { message });
    }
    names.try_for_each(|name| check_length(parameter, name, MAX_IDENTIFIER_BYTES))
}
