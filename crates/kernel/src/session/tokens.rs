//! Ends the sessions of revoked tokens.
//!
//! Each leader reviews every session after it learns of a change in the tokens, so a revocation
//! needs no state of its own and reaches a shard that was down when it happened.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{ClientId, TokenId, cluster_map::ClusterMap, request::RequestError};

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        schema::{SessionDetailsKey, SessionKey},
    },
};

const PAGE_ROW_COUNT: usize = 32;

#[derive(Default)]
pub struct Tokens {
    clients: BTreeMap<TokenId, ClientId>,
    revoked: BTreeSet<TokenId>,
    unreviewed_sessions: KeyRange,
}

impl Tokens {
    /// For a request that was already waiting when its token was revoked.
    pub fn check_token(&self, token: TokenId) -> Result<(), RequestError> {
        match self.revoked.contains(&token) {
            true => {
                Err(RequestError::PermissionDenied { message: format!("token={token} is revoked") })
            }
            false => Ok(()),
        }
    }
}

impl Kernel {
    /// Sets the valid and the revoked tokens.
    pub fn set_tokens(&mut self, map: &ClusterMap) {
        let tokens = &mut self.sessions.tokens;
        if tokens.revoked != map.revoked_tokens || !tokens.clients.keys().eq(map.tokens.keys()) {
            let clients = map.tokens.keys().map(|&token| (token, map.get_client_id(token)));
            *tokens = Tokens {
                clients: clients.collect(),
                revoked: map.revoked_tokens.clone(),
                unreviewed_sessions: KeyRange::from_prefix::<SessionKey>(()),
            };
            self.wake_task(Task::for_shard(TaskKind::SessionReview, WorkClass::Sweep));
        }
    }

    /// Reviews one page.
    pub(crate) fn run_session_review_step(&mut self) -> TaskState {
        let range = &mut self.sessions.tokens.unreviewed_sessions;
        for (SessionKey(session), row) in self.store.scan_bounded_page(range, PAGE_ROW_COUNT) {
            self.review_session(session, row.token);
        }
        TaskState::from_readiness(!self.sessions.tokens.unreviewed_sessions.is_empty())
    }

    fn review_session(&mut self, session: HolderId, last_token: TokenId) {
        if let Some(&client) = self.sessions.tokens.clients.get(&last_token) {
            self.assign_client(session, client);
        }
        let revoked = &self.sessions.tokens.revoked;
        let details = self.store.get(SessionDetailsKey(session));
        if details.is_some_and(|details| details.has_ended) {
            return;
        }
        let tokens = details.map_or(&[last_token][..], |details| &details.tokens).to_vec();
        let valid_tokens =
            Vec::from_iter(tokens.iter().copied().filter(|id| !revoked.contains(id)));
        let Some(&last_token) = valid_tokens.last() else {
            // The nodes end the token's streams as unauthenticated, which answers waiting requests.
            self.sessions.activities.remove(&session);
            return self.end_session(session);
        };
        if valid_tokens != tokens {
            self.get_session_mut(session).token = last_token;
            self.get_session_details_mut(session).tokens = valid_tokens;
        }
    }
}
