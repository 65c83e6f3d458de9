//! Reports the contents of one dead letter.

use vatwork_abi::{LocalName, Value};
use vatwork_types::{ComponentId, inspect::DeadLetterDetails, request::RequestError};

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::{
        rows::Event,
        schema::{DeadLetterContextKey, DeadLetterKey, WatcherKey},
    },
};

impl Kernel {
    pub(super) fn describe_dead_letter(
        &mut self,
        component: ComponentId,
        sequence: u64,
    ) -> Result<DeadLetterDetails, RequestError> {
        let holder = self.require_component(component)?;
        let letter = self.store.get(DeadLetterKey(holder, sequence)).ok_or_else(|| {
            RequestError::NotFound { message: format!("no dead letter has sequence={sequence}") }
        })?;
        let summary = letter.summary.clone();
        let (sender, arguments) = match &letter.event {
            Event::Message(message) => {
                let (sender, mut arguments) = (message.sender, message.arguments.clone());
                self.store.inline_body(&mut arguments);
                (Some(sender.to_string()), Some(format_slots(&arguments, format_identity)))
            }
            Event::Notification { .. } => {
                (None, self.store.get(DeadLetterContextKey(holder, sequence)).cloned())
            }
            Event::Migration(_) => (None, None),
        };
        Ok(DeadLetterDetails { summary, sender, arguments: arguments.unwrap_or_else(Value::null) })
    }

    pub(crate) fn format_context(
        &mut self,
        holder: HolderId,
        watcher: LocalName,
    ) -> Option<Value<String>> {
        let context = self.store.get(WatcherKey(holder, watcher))?.context.clone();
        Some(format_slots(&self.store.inline_record(context).value, ToString::to_string))
    }
}

pub(crate) fn format_slots<N>(value: &Value<N>, format_slot: fn(&N) -> String) -> Value<String> {
    Value { body: value.body.clone(), slots: value.slots.iter().map(format_slot).collect() }
}

pub(crate) fn format_identity(identity: &Identity) -> String {
    match identity {
        Identity::Object(object) => format!("{} of {}", object.name, object.owner),
        Identity::Promise(promise) => promise.to_string(),
        Identity::Resolver(resolver) => format!("resolver of {}", resolver.promise),
        Identity::StaleResolver => "stale resolver".into(),
        Identity::Component(component) => component.to_string(),
        Identity::Proof(component) | Identity::PrivateProof(component) => {
            format!("proof of {component}")
        }
        Identity::Admin(component) => format!("admin:{component}"),
        Identity::Spawner => "spawner".into(),
        Identity::Body(body) => body.to_string(),
    }
}
