//! Reports the events that wait in a component's inbox.

use vatwork_abi::services::MIGRATE;
use vatwork_layouts::rendering::{render_record, render_value};
use vatwork_types::{
    ComponentId,
    contents::{EventKind, PoisonEvent, QueuePage, QueuedEvent},
    request::RequestError,
};

use super::{cursor::PageReader, format_identity, format_slots};
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::is_root,
    storage::{
        KeyRange, Store,
        rows::Event,
        schema::{EventKey, LaneKey, WatcherKey},
    },
    transaction::get_schema_name,
};

impl Kernel {
    pub(super) fn read_queue_page(
        &mut self,
        component: ComponentId,
        cursor: Vec<u8>,
        includes_arguments: bool,
    ) -> Result<QueuePage, RequestError> {
        let holder = self.require_component(component)?;
        let poison = self.find_poison(holder).filter(|_| cursor.is_empty());
        let store = &mut self.store;
        let poison_event = poison.and_then(|poison| {
            let index = store.get(LaneKey(holder, poison.lane))?.events.start;
            let mut head = KeyRange::from_prefix::<EventKey>((holder, poison.lane, index));
            let (_, event) = store.scan_page::<EventKey>(&mut head, 1).pop()?;
            let event = describe_event(store, holder, event, includes_arguments)?;
            Some(PoisonEvent { trap: poison.trap, cause: poison.cause, event })
        });
        let (mut reader, mut events) = (PageReader::new(holder, cursor), Vec::new());
        reader.read_rows(
            store,
            KeyRange::from_prefix::<EventKey>(holder),
            |store, _: EventKey, event| {
                let event = describe_event(store, holder, event, includes_arguments);
                let arguments = event.as_ref().and_then(|event| event.arguments_json.as_ref());
                let byte_count = arguments.map_or(0, String::len);
                events.extend(event);
                byte_count
            },
        );
        let queued_event_count = self.scheduler.get_queue_length(holder);
        Ok(QueuePage { queued_event_count, poison_event, events, cursor: reader.into_cursor() })
    }
}

/// `None` for a cancelled timer, which will not be delivered.
fn describe_event(
    store: &mut Store,
    component: HolderId,
    event: Event,
    includes_arguments: bool,
) -> Option<QueuedEvent> {
    let create_event = |kind, entry_point: &str| {
        let (sender, target, trace, arguments_json) = Default::default();
        QueuedEvent {
            kind,
            entry_point: entry_point.to_owned(),
            sender,
            target,
            trace,
            arguments_json,
        }
    };
    Some(match event {
        Event::Message(mut message) => QueuedEvent {
            sender: Some(message.sender.to_string()),
            target: Some(match message.target {
                Identity::Object(object) if is_root(object.name) => "root".to_owned(),
                Identity::Object(object) => object.name.to_string(),
                target => format_identity(&target),
            }),
            trace: Some(message.trace.id),
            arguments_json: includes_arguments.then(|| {
                store.inline_body(&mut message.arguments);
                render_value(&format_slots(&message.arguments, format_identity)).to_string()
            }),
            ..create_event(
                if message.reply.is_some() { EventKind::Call } else { EventKind::Send },
                &message.method,
            )
        },
        Event::Notification { watcher, .. } => {
            let watcher = store.get(WatcherKey(component, watcher))?.clone();
            let schemas = store.get_component(component).schemas.clone();
            let kind = if watcher.subscriptions.is_empty() {
                EventKind::Timer
            } else {
                EventKind::Notification
            };
            QueuedEvent {
                trace: Some(watcher.trace.id),
                arguments_json: includes_arguments.then(|| {
                    render_record(&store.inline_record(watcher.context).value).to_string()
                }),
                ..create_event(kind, get_schema_name(&schemas, watcher.handler))
            }
        }
        Event::Migration(_) => create_event(EventKind::Migration, MIGRATE),
    })
}
