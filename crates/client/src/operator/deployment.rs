//! Spawns a component and binds its name, so that an interruption between the two is recoverable.
//!
//! A deployment first reserves the name with the shard and the key of its spawn. One that finds
//! another's reservation cancels that spawn, or gives the name to the component that it created.
//! The reservation stays until the caller has the result, because the component may exit by then.

use vatwork_abi::{
    ModuleHash,
    services::{Placement, ServiceError},
};
use vatwork_types::{
    ComponentId, ShardId,
    control::{ControlRequest, ControlResponse, NameReservation},
    request::RequestError,
};

use super::{Deployment, Operator, SpawnOptions, StartArguments};
use crate::{Error, Result, generate_key};

pub enum DeploymentOutcome {
    Created(Deployment),
    /// An unfinished deployment with the same fingerprint has created this component.
    Repeated(ComponentId),
}

impl Operator {
    /// Spawns a component and binds `name` to it. `name` must be free or name a terminated
    /// component. If an interrupted deployment of `name` has created a component, that one gets the
    /// name, and this call is a `Conflict`.
    pub async fn deploy(
        &self,
        name: &str,
        module: ModuleHash,
        arguments: &impl StartArguments,
        options: SpawnOptions,
    ) -> Result<Deployment> {
        let (outcome, key) =
            self.deploy_with_fingerprint(name, module, arguments, options, None).await?;
        self.finish_deployment(name, key).await?;
        match outcome {
            DeploymentOutcome::Created(deployment) => Ok(deployment),
            DeploymentOutcome::Repeated(_) => unreachable!("a repetition needs a fingerprint"),
        }
    }

    /// Like [`Self::deploy`], but returns the component of an interrupted deployment that had the
    /// same `fingerprint`, even if it has terminated. The deployment counts as interrupted until
    /// [`Self::finish_deployment`] gets the returned key.
    pub async fn deploy_with_fingerprint(
        &self,
        name: &str,
        module: ModuleHash,
        arguments: &impl StartArguments,
        options: SpawnOptions,
        fingerprint: Option<String>,
    ) -> Result<(DeploymentOutcome, String)> {
        let shard = match options.placement {
            Placement::Shard(shard) => ShardId(shard),
            Placement::Any => self.client.get_topology().choose_shard()?,
        };
        let mut reservation = NameReservation { shard, key: String::new(), fingerprint };
        if let Some((component, key)) = self.reserve_name(name, &mut reservation).await? {
            return Ok((DeploymentOutcome::Repeated(component), key));
        }
        let spawn_component = async {
            self.check_name_is_available(name).await?;
            let options = SpawnOptions { placement: Placement::Shard(shard.0), ..options };
            self.spawn_with_key(module, arguments, options, Some(reservation.key.clone())).await
        };
        match spawn_component.await {
            Ok(deployment) => {
                self.bind_deployed_name(name, deployment.component).await?;
                Ok((DeploymentOutcome::Created(deployment), reservation.key))
            }
            Err(Error::Service(ServiceError::Cancelled)) => {
                Err(create_conflict(format!("another deployment of name={name:?} has taken over")))
            }
            Err(error @ (Error::Service(_) | Error::Refused(RequestError::Conflict { .. }))) => {
                self.finish_deployment(name, reservation.key).await?;
                Err(error)
            }
            Err(error) => Err(error),
        }
    }

    pub async fn finish_deployment(&self, name: &str, key: String) -> Result<()> {
        self.exchange_reservation(name, Some(key), None).await.map(drop)
    }

    /// Stores `reservation` with a new key, or completes the earlier deployment that it repeats and returns that
    /// one's component and key.
    async fn reserve_name(
        &self,
        name: &str,
        reservation: &mut NameReservation,
    ) -> Result<Option<(ComponentId, String)>> {
        let mut expected_key = None;
        loop {
            // An attempt whose response was lost may have been stored, and its key cancelled since.
            reservation.key = generate_key();
            let exchange =
                self.exchange_reservation(name, expected_key.take(), Some(reservation.clone()));
            let Some(current) = exchange.await? else { continue };
            if current.key == reservation.key {
                return Ok(None);
            }
            let is_repetition =
                current.fingerprint.is_some() && current.fingerprint == reservation.fingerprint;
            if let Some(component) = self.cancel_spawn(current.shard, &current.key).await?
                && (is_repetition || self.is_live(component).await?)
            {
                self.bind_deployed_name(name, component).await?;
                if is_repetition {
                    return Ok(Some((component, current.key)));
                }
                return Err(create_conflict(format!(
                    "name={name:?} is already bound to component={component}, which an earlier \
                     deployment created; upgrade or terminate that component"
                )));
            }
            expected_key = Some(current.key);
        }
    }

    async fn exchange_reservation(
        &self,
        name: &str,
        expected_key: Option<String>,
        reservation: Option<NameReservation>,
    ) -> Result<Option<NameReservation>> {
        let name = name.to_owned();
        let request = ControlRequest::ExchangeReservation { name, expected_key, reservation };
        match self.send_control(request).await? {
            Some(ControlResponse::Reservation(reservation)) => Ok(reservation),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    /// Terminates `component` if another live one has the name, which only `bind_name` can cause.
    async fn bind_deployed_name(&self, name: &str, component: ComponentId) -> Result<()> {
        if let Some(predecessor) = self.find_named_component(name).await?
            && predecessor != component
            && !self.is_live(predecessor).await?
        {
            let request =
                ControlRequest::UnbindName { name: name.to_owned(), component: predecessor };
            self.send_control(request).await?;
        }
        let result = self.bind_name(name, component).await;
        if let Err(Error::Refused(RequestError::Conflict { .. })) = result {
            self.terminate(component, "its name could not be bound").await?;
        }
        result
    }

    /// Fails if a live component has `name`. Returns the terminated or lost one that has it, if any.
    pub async fn check_name_is_available(&self, name: &str) -> Result<Option<ComponentId>> {
        match self.find_named_component(name).await? {
            Some(component) if self.is_live(component).await? => Err(create_conflict(format!(
                "name={name:?} is already bound to component={component}"
            ))),
            component => Ok(component),
        }
    }

    async fn find_named_component(&self, name: &str) -> Result<Option<ComponentId>> {
        match self.client.resolve_name(name).await {
            Err(Error::Refused(RequestError::NotFound { .. })) => Ok(None),
            result => result.map(Some),
        }
    }
}

fn create_conflict(message: String) -> Error {
    RequestError::Conflict { message }.into()
}
