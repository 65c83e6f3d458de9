//! Calls to the `Spawner` and to `Admin` objects.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatwork_abi::{
    ModuleHash, Reason, Value,
    services::{
        self, DeadLetterArguments, KeyArguments, MoveArguments, MoveReport, ServiceError,
        SpawnArguments, SpawnStatus, TerminateArguments, UpgradeArguments, UpgradeOptions,
        UpgradeReport,
    },
};
use vatwork_types::{
    ComponentId, ShardId, format::FormatVersion, inspect::ComponentStatus, request::RequestError,
    session::Capability,
};

use super::{MAP_POLL_INTERVAL, Operator};
use crate::{Error, NoArguments, Reference, Result, Session};

const SPAWN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The shard of a new component: `Any`, `Shard(number)`, `InitialShard(number)` or `Near(component)`.
pub type Placement = services::Placement<ComponentId>;

#[derive(Clone, Debug, Default)]
pub struct SpawnOptions {
    pub labels: BTreeMap<String, String>,
    pub placement: Placement,
    /// The session that holds the references among the start arguments, and receives the new
    /// component's root and `Admin`. The default is one from the operator's pool.
    pub session: Option<Session>,
}

#[derive(Clone, Debug)]
pub struct Deployment {
    pub component: ComponentId,
    pub root: Reference,
    pub admin: Reference,
}

/// What is passed to a module's `start`: a serializable type, or [`EncodedArguments`].
pub trait StartArguments {
    fn encode_arguments(&self, session: &Session) -> Result<Value>;
}

impl<T: Serialize> StartArguments for T {
    fn encode_arguments(&self, session: &Session) -> Result<Value> {
        session.encode_value(self)
    }
}

/// Arguments that have no Rust type, such as those transcoded from JSON.
#[derive(Clone, Debug)]
pub struct EncodedArguments(pub Value<Reference>);

impl StartArguments for EncodedArguments {
    fn encode_arguments(&self, session: &Session) -> Result<Value> {
        session.extract_names(&self.0)
    }
}

impl Operator {
    /// Creates a component without a name. `arguments` are passed to its `start`.
    pub async fn spawn(
        &self,
        module: ModuleHash,
        arguments: &impl StartArguments,
        options: SpawnOptions,
    ) -> Result<Deployment> {
        self.spawn_with_key(module, arguments, options, None).await
    }

    pub(super) async fn spawn_with_key(
        &self,
        module: ModuleHash,
        arguments: &impl StartArguments,
        SpawnOptions { labels, placement, session }: SpawnOptions,
        key: Option<String>,
    ) -> Result<Deployment> {
        #[derive(Deserialize)]
        struct Spawned {
            root: Reference,
            admin: Reference,
        }
        let placement = match self.resolve_placement(placement).await? {
            // Nodes before format version 4 move nothing, and do not know `InitialShard`.
            Some(shard)
                if matches!(placement, Placement::Shard(_))
                    || self.get_cluster_map().await?.format.version < FormatVersion::V4 =>
            {
                services::Placement::Shard(shard.0)
            }
            Some(shard) => services::Placement::InitialShard(shard.0),
            None => services::Placement::Any,
        };
        let spawner = self.get_spawner(session).await?;
        let arguments = arguments.encode_arguments(spawner.get_session())?;
        let arguments = SpawnArguments { module, arguments, labels, placement, key };
        let Spawned { root, admin } = self
            .retry_while_map_spreads(|| call_service(&spawner, services::SPAWN, &arguments))
            .await?;
        Ok(Deployment { component: root.identify().await?, root, admin })
    }

    /// The shard that `placement` requires, if any. The component of `Near` must exist, but may have terminated.
    pub async fn resolve_placement(&self, placement: Placement) -> Result<Option<ShardId>> {
        Ok(match placement {
            Placement::Any => None,
            Placement::Shard(shard) | Placement::InitialShard(shard) => Some(ShardId(shard)),
            Placement::Near(component) => {
                Some(self.get_component(component).await?.summary.get_host())
            }
        })
    }

    /// Returns the component that the spawn with `key` has created in `shard`. If there is none,
    /// there never will be.
    pub(super) async fn cancel_spawn(
        &self,
        shard: ShardId,
        key: &str,
    ) -> Result<Option<ComponentId>> {
        if !self.has_shard(shard).await? {
            return Ok(None);
        }
        let spawner = self.get_spawner(Some(self.pool.get_session(shard).await?)).await?;
        let arguments = KeyArguments { key: key.to_owned() };
        loop {
            match call_service(&spawner, services::CANCEL_SPAWN, &arguments).await? {
                SpawnStatus::Cancelled => return Ok(None),
                SpawnStatus::Pending => tokio::time::sleep(SPAWN_POLL_INTERVAL).await,
                SpawnStatus::Committed(id) => {
                    return id.parse().map(Some).map_err(|_| Error::from_unexpected_response(id));
                }
            }
        }
    }

    pub(super) async fn has_shard(&self, shard: ShardId) -> Result<bool> {
        Ok(self.get_committed_cluster_map().await?.shards.contains_key(&shard))
    }

    async fn get_spawner(&self, session: Option<Session>) -> Result<Reference> {
        let key = session.as_ref().map(Session::get_id);
        let import_spawner = async {
            let session = match session {
                Some(session) => session,
                None => self.pool.get_session(self.client.get_topology().choose_shard()?).await?,
            };
            session.import(Capability::Spawner).await
        };
        self.spawners.get_or_create(key, import_spawner).await
    }

    /// False once `component` has terminated or is lost.
    pub async fn is_live(&self, component: ComponentId) -> Result<bool> {
        match self.get_component(component).await {
            Err(Error::Refused(RequestError::NotFound { .. })) => Ok(false),
            details => Ok(!matches!(details?.summary.status, ComponentStatus::Terminated { .. })),
        }
    }

    /// Upgrades `component` to `module`, or with `None` to its previous module. References among
    /// `arguments` must belong to the pool's session in the shard of the component's ID.
    pub async fn upgrade(
        &self,
        component: ComponentId,
        module: Option<ModuleHash>,
        arguments: &impl StartArguments,
        options: UpgradeOptions,
    ) -> Result<UpgradeReport> {
        // Without a key, this request would equal that of a rollout of release 0.2.
        let key = options.expected_incarnation.map(|_| crate::generate_key());
        self.upgrade_with_key(component, module, arguments, options, key).await
    }

    /// Like [`Self::upgrade`]. The upgrade's record in the component's history has `key`.
    pub async fn upgrade_with_key(
        &self,
        component: ComponentId,
        module: Option<ModuleHash>,
        arguments: &impl StartArguments,
        options: UpgradeOptions,
        key: Option<String>,
    ) -> Result<UpgradeReport> {
        let arguments =
            arguments.encode_arguments(&self.pool.get_session(component.shard).await?)?;
        let arguments = UpgradeArguments { module, arguments, options, key };
        self.call_admin(component, services::UPGRADE, &arguments).await
    }

    /// Once this returns, an upgrade with `key` either is in the component's history or is refused.
    pub async fn cancel_upgrade(&self, component: ComponentId, key: String) -> Result<()> {
        self.call_admin(component, services::CANCEL_UPGRADE, &KeyArguments { key }).await
    }

    /// Returns once `component` runs in the new shard. After an [`Error::Service`] it runs in the old one.
    pub async fn move_component(
        &self,
        component: ComponentId,
        arguments: MoveArguments,
    ) -> Result<MoveReport> {
        self.retry_while_map_spreads(|| self.call_admin(component, services::MOVE, &arguments))
            .await
    }

    /// Repeats `call` while the leader that serves it has yet to receive the map that adds its shard.
    async fn retry_while_map_spreads<R, F: Future<Output = Result<R>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<R> {
        loop {
            match call().await {
                Err(Error::Service(ServiceError::UnknownShard { shard }))
                    if ShardId(shard) != ShardId::CONTROL
                        && self.has_shard(ShardId(shard)).await? =>
                {
                    tokio::time::sleep(MAP_POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    pub async fn terminate(&self, component: ComponentId, reason: &str) -> Result<()> {
        let arguments = TerminateArguments { reason: reason.to_owned() };
        self.call_admin(component, services::TERMINATE, &arguments).await
    }

    /// Terminates `component` and all that descend from it by spawning, whichever of them have
    /// already ended. Returns once none of them runs in any shard.
    pub async fn terminate_tree(&self, component: ComponentId, reason: &str) -> Result<()> {
        let arguments = TerminateArguments { reason: reason.to_owned() };
        self.call_admin(component, services::TERMINATE_TREE, &arguments).await
    }

    pub async fn suspend(&self, component: ComponentId) -> Result<()> {
        self.call_admin(component, services::SUSPEND, &NoArguments {}).await
    }

    pub async fn resume(&self, component: ComponentId) -> Result<()> {
        self.call_admin(component, services::RESUME, &NoArguments {}).await
    }

    /// Migrates every record of an older schema version, and returns their count.
    pub async fn migrate(&self, component: ComponentId) -> Result<u64> {
        self.call_admin(component, services::MIGRATE, &NoArguments {}).await
    }

    /// Redelivers the letters in the order of `sequences`. A refusal of one does not stop the others.
    pub async fn redeliver_dead_letters(
        &self,
        component: ComponentId,
        sequences: &[u64],
    ) -> Result<()> {
        let refusals = self.try_redeliver_dead_letters(component, sequences).await?;
        refusals.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Like [`Self::redeliver_dead_letters`], but returns each refused sequence with its error.
    pub async fn try_redeliver_dead_letters(
        &self,
        component: ComponentId,
        sequences: &[u64],
    ) -> Result<Vec<(u64, Error)>> {
        self.call_for_dead_letters(component, services::REDELIVER_DEAD_LETTER, sequences).await
    }

    pub async fn discard_dead_letters(
        &self,
        component: ComponentId,
        sequences: &[u64],
    ) -> Result<()> {
        let refusals = self.try_discard_dead_letters(component, sequences).await?;
        refusals.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Like [`Self::discard_dead_letters`], but returns each refused sequence with its error.
    pub async fn try_discard_dead_letters(
        &self,
        component: ComponentId,
        sequences: &[u64],
    ) -> Result<Vec<(u64, Error)>> {
        self.call_for_dead_letters(component, services::DISCARD_DEAD_LETTER, sequences).await
    }

    async fn call_for_dead_letters(
        &self,
        component: ComponentId,
        method: &str,
        sequences: &[u64],
    ) -> Result<Vec<(u64, Error)>> {
        let admin = self.pool.get_admin(component).await?;
        let submit_call = |&sequence| admin.call::<()>(method, &DeadLetterArguments { sequence });
        let calls: Vec<_> = sequences.iter().map(submit_call).collect();
        let mut refusals = Vec::new();
        for (&sequence, call) in sequences.iter().zip(calls) {
            match call.await.map_err(|error| decode_service_error(&admin, error)) {
                Err(error @ (Error::Service(_) | Error::Rejected(_)))
                    if !error.is_outcome_unknown() =>
                {
                    refusals.push((sequence, error))
                }
                result => result?,
            }
        }
        Ok(refusals)
    }

    pub(super) async fn call_admin<R: DeserializeOwned>(
        &self,
        component: ComponentId,
        method: &str,
        arguments: &impl Serialize,
    ) -> Result<R> {
        let admin = self.pool.get_admin(component).await?;
        call_service(&admin, method, arguments).await
    }
}

async fn call_service<R: DeserializeOwned>(
    service: &Reference,
    method: &str,
    arguments: &impl Serialize,
) -> Result<R> {
    service.call(method, arguments).await.map_err(|error| decode_service_error(service, error))
}

fn decode_service_error(service: &Reference, error: Error) -> Error {
    match error.get_reason() {
        Some(Reason::Failed { error: value }) => {
            service.get_session().decode_failure(value).map_or(error, Error::Service)
        }
        _ => error,
    }
}
