//! The JSON form of a rejection.

use std::fmt::{self, Display};

use serde::{Serialize, Serializer, ser::SerializeMap};
use vatwork_abi::{Incarnation, Reason, Rejection};
use vatwork_layouts::json::JsonBody;
use vatwork_types::ComponentId;

/// Displays a reason as one clause, and serializes it as `kind`, `message` and the kind's fields.
pub struct JsonReason<'a, N>(pub &'a Reason<N>);

impl<N: Display> Display for JsonReason<'_, N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Reason::Failed { error } => match JsonBody::from_value(error) {
                Ok(error) => write!(formatter, "the call failed: {error}"),
                Err(error) => write!(formatter, "the call failed with an {error}"),
            },
            Reason::Trapped { message } => write!(formatter, "the component trapped: {message}"),
            Reason::Upgraded { incarnation, .. } => write!(
                formatter,
                "an upgrade ended incarnation={incarnation}; the outcome of the call is unknown"
            ),
            Reason::Abandoned { incarnation, .. } => write!(
                formatter,
                "the target was a transient object of incarnation={incarnation}, which has ended"
            ),
            Reason::Revoked => formatter.write_str("the target was revoked"),
            Reason::ResolverDropped => formatter.write_str("the promise's resolver was dropped"),
            Reason::NoSuchMethod { kind, method } => {
                write!(formatter, "kind {kind:?} has no method {method:?}")
            }
            Reason::InvalidArguments { message } => {
                write!(formatter, "invalid arguments: {message}")
            }
            Reason::Terminated { .. } => formatter.write_str("the component has terminated"),
        }
    }
}

impl<N: Display> Serialize for JsonReason<'_, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("kind", self.0.get_kind_name())?;
        map.serialize_entry("message", &self.to_string())?;
        match self.0 {
            // `message` describes an error that has no JSON form.
            Reason::Failed { error } => {
                map.serialize_entry("value", &JsonBody::from_value(error).ok())?;
            }
            Reason::Upgraded { component, incarnation }
            | Reason::Abandoned { component, incarnation } => {
                map.serialize_entry("component", &JsonBody::from_name(component))?;
                map.serialize_entry("incarnation", incarnation)?;
            }
            Reason::Terminated { proof } => {
                map.serialize_entry("proof", &JsonBody::from_name(proof))?
            }
            _ => {}
        }
        map.end()
    }
}

/// A [`JsonReason`], what a caller can conclude from the whole rejection, and its causes.
#[derive(Serialize)]
#[serde(bound = "N: Display")]
pub struct JsonRejection<'a, N> {
    #[serde(flatten)]
    reason: JsonReason<'a, N>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    causes: Vec<JsonReason<'a, N>>,
    outcome_unknown: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    upgrade: Option<JsonUpgrade>,
}

#[derive(Serialize)]
struct JsonUpgrade {
    component: JsonBody,
    /// Absent if the session ended before it was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    component_id: Option<ComponentId>,
    incarnation: Incarnation,
    is_cause: bool,
}

impl<'a, N: Display> JsonRejection<'a, N> {
    pub fn new(rejection: &'a Rejection<N>) -> Self {
        let upgrade = rejection.get_upgrade().map(|upgrade| JsonUpgrade {
            component: JsonBody::from_name(upgrade.component),
            component_id: None,
            incarnation: upgrade.incarnation,
            is_cause: upgrade.is_cause,
        });
        Self {
            reason: JsonReason(&rejection.reason),
            outcome_unknown: rejection.is_outcome_unknown(),
            upgrade,
            causes: rejection.causes.iter().map(JsonReason).collect(),
        }
    }

    /// Adds the ID of the component that [`Rejection::get_upgrade`] names.
    pub fn with_upgraded_component(mut self, component_id: Option<ComponentId>) -> Self {
        self.upgrade = self.upgrade.map(|upgrade| JsonUpgrade { component_id, ..upgrade });
        self
    }
}

impl<N: Display> Display for JsonRejection<'_, N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reason.fmt(formatter)?;
        self.causes.iter().try_for_each(|cause| write!(formatter, "; caused by: {cause}"))?;
        match self.upgrade.as_ref().and_then(|upgrade| upgrade.component_id) {
            Some(component) => write!(formatter, "; the upgrade was of component={component}"),
            None => Ok(()),
        }
    }
}
