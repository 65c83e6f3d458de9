//! The token of a run's load. It stands for an application's, so its calls stay out of the audit log,
//! where an operator's would add a record each.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tokio::time::timeout;
use vatwork_api::token::{generate_token, hash_token};
use vatwork_client::{Client, ClientConfig, Error, Operator};
use vatwork_types::{TokenId, cluster_map::Grant, control::ClientChoice};

use super::progress::Progress;

/// Removes the token of a run that was killed.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct LoadToken {
    pub operator_config: Arc<ClientConfig>,
    /// Lets another generator with the same operator token derive this one. `None` if the load uses that token.
    pub nonce: Option<u128>,
    id: TokenId,
}

pub(crate) fn derive_load_config(
    operator_config: &ClientConfig,
    nonce: Option<u128>,
) -> Arc<ClientConfig> {
    let mut config = operator_config.clone();
    if let Some(nonce) = nonce {
        let key = blake3::derive_key("vatwork bench load token", config.token.as_bytes());
        config.token = format!("vw_{}", blake3::keyed_hash(&key, &nonce.to_le_bytes()));
    }
    Arc::new(config)
}

impl LoadToken {
    pub async fn create(operator_config: Arc<ClientConfig>, progress: &Progress) -> Result<Self> {
        let nonce = Some(rand::random());
        let mut token = generate_token("bench", Grant::UnauditedOperator);
        token.record.secret_hash = hash_token(&derive_load_config(&operator_config, nonce).token);
        let operator = Operator::new(&Client::connect(&operator_config).await?);
        let registration = async {
            operator.register_token(&token, ClientChoice::New, Some(LIFETIME)).await?;
            operator.get_committed_cluster_map().await
        };
        match registration.await {
            Ok(map) => {
                operator.wait_for_map_propagation(&map, CONTROL_TIMEOUT).await;
                Ok(Self { operator_config, nonce, id: token.id })
            }
            // An expiring operator token cannot create it, and nodes of an earlier release lack its grant.
            Err(error @ (Error::Refused(_) | Error::ResendRefused(_) | Error::Protocol(_))) => {
                progress.print_line(&format!("The load uses the operator's own token: {error}"));
                Ok(Self { operator_config, nonce: None, id: token.id })
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The token expires if this fails.
    pub async fn revoke(self) {
        let revocation = async {
            Operator::new(&Client::connect(&self.operator_config).await?)
                .revoke_token(self.id)
                .await
        };
        if self.nonce.is_some() {
            let _ = timeout(CONTROL_TIMEOUT, revocation).await;
        }
    }
}
