//! Spawns a component and binds its name, so that an interruption between the two is recoverable.
//!
//! Invariant: a deployment spawns only while its name designates the component that it `replaces`, or
//! nothing if it replaces none. Its own success changes the binding, so no repetition spawns again.
//!
//! A deployment first reserves the name with the shard and the key of its spawn. One that finds an
//! unfinished reservation cancels that spawn, or gives the name to the component that it created.

use vatwork_abi::{ModuleHash, services::ServiceError};
use vatwork_types::{
    ComponentId,
    control::{ControlRequest, ControlResponse, NameReservation},
    request::RequestError,
};

use super::{Deployment, Operator, Placement, SpawnOptions, StartArguments};
use crate::{Error, Result, generate_key};

/// Which deployment of a name is meant.
#[derive(Clone, Copy)]
pub struct DeploymentIdentity<'a> {
    pub name: &'a str,
    /// The terminated or lost component that has the name. `None` if the name is unused.
    pub replaces: Option<ComponentId>,
    /// Equal for deployments that repeat each other, which replace the same component.
    pub fingerprint: Option<&'a str>,
}

pub enum DeploymentOutcome {
    Created(Deployment),
    /// A deployment with the same fingerprint has created this component, which may have terminated.
    Repeated(ComponentId),
}

enum NameState {
    /// Holds the key of the reservation to replace.
    Available(Option<String>),
    Deployed(ComponentId),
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
        let replaces = self.find_named_component(name).await?;
        let identity = DeploymentIdentity { name, replaces, fingerprint: None };
        match self.deploy_once(identity, module, arguments, options).await? {
            DeploymentOutcome::Created(deployment) => Ok(deployment),
            DeploymentOutcome::Repeated(_) => unreachable!("a repetition needs a fingerprint"),
        }
    }

    /// Like [`Self::deploy`], but can be repeated: all calls with one `identity` create one component.
    pub async fn deploy_once(
        &self,
        identity: DeploymentIdentity<'_>,
        module: ModuleHash,
        arguments: &impl StartArguments,
        options: SpawnOptions,
    ) -> Result<DeploymentOutcome> {
        let name = identity.name;
        let shard = match self.resolve_placement(options.placement).await? {
            Some(shard) => shard,
            None => self.choose_shard(identity.replaces).await?,
        };
        let reservation = loop {
            let expected_key = match self.resolve_name_state(identity).await? {
                NameState::Available(expected_key) => expected_key,
                NameState::Deployed(component) => {
                    return Ok(DeploymentOutcome::Repeated(component));
                }
            };
            // An attempt whose response was lost may have been stored, and its spawn cancelled since.
            let reservation = NameReservation {
                shard,
                key: generate_key(),
                spawn_key: generate_key(),
                is_reported: false,
                is_finished: false,
                fingerprint: identity.fingerprint.map(str::to_owned),
            };
            let exchange = self.exchange_reservation(name, expected_key, Some(reservation.clone()));
            if exchange.await?.as_ref() == Some(&reservation) {
                break reservation;
            }
        };
        if let Some(predecessor) = identity.replaces {
            self.inherit_keys(predecessor, shard, &reservation.spawn_key).await?;
        }
        let placement = match options.placement {
            Placement::Shard(_) => options.placement,
            _ => Placement::InitialShard(shard.0),
        };
        let options = SpawnOptions { placement, ..options };
        let spawn_key = Some(reservation.spawn_key.clone());
        let result = self.spawn_with_key(module, arguments, options, spawn_key).await;
        match &result {
            Ok(deployment) => self.bind_deployed_name(name, deployment.component).await?,
            Err(Error::Service(ServiceError::Cancelled)) => {
                let message = format!("another deployment of name={name:?} has taken over");
                return Err(create_conflict(message));
            }
            Err(Error::Service(_)) => {}
            // The spawn may still commit.
            Err(_) => return result.map(DeploymentOutcome::Created),
        }
        self.finish_reservation(name, reservation).await?;
        result.map(DeploymentOutcome::Created)
    }

    /// The component that [`Self::deploy_once`] would report as repeated, or `None` if it would
    /// spawn. Like that method, it completes or cancels an interrupted deployment of the name.
    pub async fn find_deployment(
        &self,
        identity: DeploymentIdentity<'_>,
    ) -> Result<Option<ComponentId>> {
        Ok(match self.resolve_name_state(identity).await? {
            NameState::Available(_) => None,
            NameState::Deployed(component) => Some(component),
        })
    }

    /// A `Conflict` if the name is neither available to `identity` nor the result of it.
    async fn resolve_name_state(&self, identity: DeploymentIdentity<'_>) -> Result<NameState> {
        let DeploymentIdentity { name, replaces, fingerprint } = identity;
        let (reservation, holder) = self.read_settled_name(name).await?;
        let is_repetition = fingerprint.is_some()
            && reservation.as_ref().and_then(|stored| stored.fingerprint.as_deref()) == fingerprint;
        let conflict = match holder {
            Some(holder) if Some(holder) != replaces && is_repetition => {
                return Ok(NameState::Deployed(holder));
            }
            Some(holder) if self.is_live(holder).await? => {
                format!(
                    "is already bound to component={holder}; upgrade or terminate that component"
                )
            }
            _ if holder == replaces => {
                return Ok(NameState::Available(reservation.map(|stored| stored.key)));
            }
            Some(holder) => format!(
                "belongs to component={holder}, which has ended; to give the name to a new \
                 component, pass --replaces {holder}"
            ),
            None => "is unused, so there is no component to replace".to_owned(),
        };
        Err(create_conflict(format!("name={name:?} {conflict}")))
    }

    /// Returns the reservation of `name` and the component that has the name, at a moment when the
    /// reservation's spawn can no longer change that.
    async fn read_settled_name(
        &self,
        name: &str,
    ) -> Result<(Option<NameReservation>, Option<ComponentId>)> {
        let mut reservation = self.exchange_reservation(name, None, None).await?;
        loop {
            if let Some(unfinished) = reservation.clone().filter(|stored| !stored.is_finished) {
                let created = self.cancel_spawn(unfinished.shard, &unfinished.spawn_key).await?;
                if let Some(component) = created {
                    self.bind_deployed_name(name, component).await?;
                }
                reservation = self.finish_reservation(name, unfinished).await?;
                continue;
            }
            let holder = self.find_named_component(name).await?;
            let latest = self.exchange_reservation(name, None, None).await?;
            if std::mem::replace(&mut reservation, latest) == reservation {
                return Ok((reservation, holder));
            }
        }
    }

    /// Returns the stored reservation, which is another one if a deployment has taken over.
    async fn finish_reservation(
        &self,
        name: &str,
        reservation: NameReservation,
    ) -> Result<Option<NameReservation>> {
        let expected_key = Some(reservation.key.clone());
        let finished = NameReservation { key: generate_key(), is_finished: true, ..reservation };
        self.exchange_reservation(name, expected_key, Some(finished)).await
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
