//! Spawns a component and binds its name, so that an interruption between the two is recoverable.
//!
//! A deployment first reserves the name with the shard and the key of its spawn. One that finds
//! another's reservation cancels that spawn, or gives the name to the component that it created.
//! The reservation is unfinished until the caller has the result, because the component may exit
//! by then. A repetition takes it over, so exactly one of several equal deployments can finish it.
//! A caller that may give up on finishing first marks it as reported. After a termination, an equal
//! deployment is then refused, because it can be a repetition or a new one, unless its caller knows
//! that the report failed and retracts it.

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

const REPORTED_KEY_SUFFIX: &str = "-reported";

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
        let (outcome, reservation) =
            self.deploy_with_fingerprint(name, module, arguments, options, None).await?;
        self.finish_deployment(name, reservation).await?;
        match outcome {
            DeploymentOutcome::Created(deployment) => Ok(deployment),
            DeploymentOutcome::Repeated(_) => unreachable!("a repetition needs a fingerprint"),
        }
    }

    /// Like [`Self::deploy`], but returns the component of an interrupted deployment that had the
    /// same `fingerprint`, even if it has terminated. The deployment counts as interrupted until
    /// [`Self::finish_deployment`] gets the returned reservation.
    pub async fn deploy_with_fingerprint(
        &self,
        name: &str,
        module: ModuleHash,
        arguments: &impl StartArguments,
        options: SpawnOptions,
        fingerprint: Option<String>,
    ) -> Result<(DeploymentOutcome, NameReservation)> {
        let shard = match options.placement {
            Placement::Shard(shard) => ShardId(shard),
            Placement::Any => self.client.get_topology().choose_shard()?,
        };
        let (reservation, component) = self.reserve_name(name, shard, fingerprint).await?;
        if let Some(component) = component {
            return Ok((DeploymentOutcome::Repeated(component), reservation));
        }
        let spawn_component = async {
            self.check_name_is_available(name).await?;
            let options = SpawnOptions { placement: Placement::Shard(shard.0), ..options };
            self.spawn_with_key(module, arguments, options, Some(reservation.spawn_key.clone()))
                .await
        };
        match spawn_component.await {
            Ok(deployment) => {
                self.bind_deployed_name(name, deployment.component).await?;
                Ok((DeploymentOutcome::Created(deployment), reservation))
            }
            Err(Error::Service(ServiceError::Cancelled)) => {
                Err(create_conflict(format!("another deployment of name={name:?} has taken over")))
            }
            Err(error @ (Error::Service(_) | Error::Refused(RequestError::Conflict { .. }))) => {
                self.finish_deployment(name, reservation).await?;
                Err(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Once this succeeds, the caller may report success even if [`Self::finish_deployment`] gets no
    /// answer. Fails like that method, and returns the reservation to pass to it.
    pub async fn mark_deployment_reported(
        &self,
        name: &str,
        reservation: NameReservation,
    ) -> Result<NameReservation> {
        let key = format!("{}{REPORTED_KEY_SUFFIX}", reservation.key);
        self.update_reservation(name, key, NameReservation { is_reported: true, ..reservation })
            .await
    }

    /// Undoes [`Self::mark_deployment_reported`] if `has_failed` holds for the key of the reservation
    /// that was passed to it, and then returns that key. It must hold only if that caller has not
    /// reported success.
    pub async fn retract_deployment_report(
        &self,
        name: &str,
        has_failed: impl FnOnce(&str) -> bool,
    ) -> Result<Option<String>> {
        let Some(current) = self.exchange_reservation(name, None, None).await? else {
            return Ok(None);
        };
        let key = current.key.strip_suffix(REPORTED_KEY_SUFFIX).filter(|key| has_failed(key));
        let Some(key) = key.map(str::to_owned) else { return Ok(None) };
        let retracted = NameReservation { is_reported: false, ..current };
        self.update_reservation(name, generate_key(), retracted).await?;
        Ok(Some(key))
    }

    /// A `Conflict` if a repetition has taken over `reservation`, and so reports the success.
    pub async fn finish_deployment(&self, name: &str, reservation: NameReservation) -> Result<()> {
        let finished = NameReservation { is_finished: true, ..reservation };
        self.update_reservation(name, generate_key(), finished).await.map(drop)
    }

    /// Replaces the reservation that has the key of `updated`, under `new_key`.
    async fn update_reservation(
        &self,
        name: &str,
        new_key: String,
        mut updated: NameReservation,
    ) -> Result<NameReservation> {
        let expected_key = std::mem::replace(&mut updated.key, new_key);
        match self.exchange_reservation(name, Some(expected_key), Some(updated.clone())).await? {
            Some(current) if current.spawn_key == updated.spawn_key && current != updated => {
                Err(create_conflict(format!(
                    "name={name:?} is already bound: a concurrent, equal deployment has taken over"
                )))
            }
            _ => Ok(updated),
        }
    }

    /// Whether a deployment of `name` with `fingerprint` would repeat an unfinished one.
    pub async fn is_deployment_unfinished(&self, name: &str, fingerprint: &str) -> Result<bool> {
        Ok(self.exchange_reservation(name, None, None).await?.is_some_and(|current| {
            !current.is_finished && current.fingerprint.as_deref() == Some(fingerprint)
        }))
    }

    /// Returns the stored reservation, and the component of the earlier deployment that it repeats.
    async fn reserve_name(
        &self,
        name: &str,
        shard: ShardId,
        fingerprint: Option<String>,
    ) -> Result<(NameReservation, Option<ComponentId>)> {
        // An attempt whose response was lost may have been stored, and its spawn cancelled since.
        let create_reservation = || NameReservation {
            shard,
            key: generate_key(),
            spawn_key: generate_key(),
            is_reported: false,
            is_finished: false,
            fingerprint: fingerprint.clone(),
        };
        let (mut expected_key, mut repetition) = (None, None);
        loop {
            let (reservation, component) = Option::unzip(repetition.take());
            let reservation = reservation.unwrap_or_else(create_reservation);
            let exchange =
                self.exchange_reservation(name, expected_key.take(), Some(reservation.clone()));
            let Some(current) = exchange.await? else { continue };
            if current == reservation {
                return Ok((reservation, component));
            }
            expected_key = Some(current.key.clone());
            let is_repetition = fingerprint.is_some() && current.fingerprint == fingerprint;
            if current.is_finished {
                self.check_name_is_available(name).await?;
            } else if let Some(component) =
                self.cancel_spawn(current.shard, &current.spawn_key).await?
                && (is_repetition || self.is_live(component).await?)
            {
                if current.is_reported && is_repetition && !self.is_live(component).await? {
                    return Err(create_conflict(format!(
                        "an equal deployment of name={name:?} was interrupted after it had reported \
                         component={component}, which has terminated since; that deployment needs \
                         no repetition; to create another component, add or change a label"
                    )));
                }
                self.bind_deployed_name(name, component).await?;
                if !is_repetition {
                    return Err(create_conflict(format!(
                        "name={name:?} is already bound to component={component}, which an earlier \
                         deployment created; upgrade or terminate that component"
                    )));
                }
                repetition = Some((NameReservation { key: generate_key(), ..current }, component));
            }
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
        // A delayed `BindName` of an earlier deployment can take the name whenever it is free.
        loop {
            let result = self.bind_name(name, component).await;
            if !matches!(result, Err(Error::Refused(RequestError::Conflict { .. }))) {
                return result;
            }
            let holder = self.find_named_component(name).await?;
            let Some(holder) = holder.filter(|holder| *holder != component) else { continue };
            if self.is_live(holder).await? {
                self.terminate(component, "its name could not be bound").await?;
                return result;
            }
            let request = ControlRequest::UnbindName { name: name.to_owned(), component: holder };
            self.send_control(request).await?;
        }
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
