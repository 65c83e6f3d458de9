//! The channel item that carries rows of a component, and the buffer in which one is filled.

use std::{collections::BTreeSet, rc::Rc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Manifest, ModuleHash, Outcome};
use vatwork_layouts::description::ModuleLayouts;
use vatwork_types::{ComponentId, ShardId, keys::KeyPage};

use super::watchers::MovedWatcher;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{Identity, Message, PromiseId, Resolver, Sender, iter_outcome_slots},
    names::NameOrigin,
    promises::origins::Origin,
    quota::{Charge, is_charged},
    references::{bodies::BodySlot, is_counted},
    storage::{
        rows::{Component, Entry, Event, Lane, LaneBounds, Referent, StoredDeadLetter, Usage},
        verbatim::EncodedRow,
    },
    trees::Ancestry,
    tuning::STEP_BYTES,
};

/// What a row and each of its counted slots count as beyond their encoding, for the work of importing them.
const ROW_BYTES: u64 = 32;
const SLOT_BYTES: u64 = 256;

#[derive(Debug, Serialize, Deserialize)]
#[serde(from = "StoredPage")]
pub struct Page {
    pub component: ComponentId,
    pub rows: Vec<Row>,
    /// One element for each count that `rows` own.
    #[serde(skip_serializing)]
    slots: Vec<Identity>,
}

#[derive(Deserialize)]
struct StoredPage {
    component: ComponentId,
    rows: Vec<Row>,
}

impl From<StoredPage> for Page {
    fn from(StoredPage { component, rows }: StoredPage) -> Self {
        let mut slots = Vec::new();
        rows.iter().for_each(|row| row.append_slots(&mut slots));
        Self { component, rows, slots }
    }
}

/// The rows that a component has only one of, and that are needed to import the others.
#[derive(Debug, Serialize, Deserialize)]
pub struct Header {
    pub component: Component,
    pub usage: Usage,
    pub ancestry: Option<Ancestry>,
    pub spawn_key: Option<String>,
    pub name_origin: NameOrigin,
    /// That of the source, to which the deadlines in later pages refer.
    pub service_time_us: u64,
}

/// The first three variants are copies, which can precede the `Header`.
#[derive(Debug, Serialize, Deserialize)]
pub enum Row {
    ModuleChunk(ModuleHash, u64, Bytes),
    Description(ModuleHash, Box<Manifest>, Option<Rc<ModuleLayouts>>),
    Keys(KeyPage),
    Header(Box<Header>),
    Entry(LocalName, Entry),
    /// Stands for an import that nothing counted, and that the source has freed.
    FreedImport,
    EntriesEnd,
    DeadLetter(u64, Box<StoredDeadLetter>),
    Event(Lane, u64, Event),
    /// Follows its events.
    Lane(Lane, LaneBounds),
    /// Rows of the table with this tag. Their keys begin after the `HolderId`.
    Verbatim(u8, Vec<EncodedRow>),
    /// Follows the inbox and the rows of its order.
    InboxEnd,
    Follower(PromiseId, Resolver),
    PipelinedMessage(Box<Message>),
    Watcher(LocalName, Box<MovedWatcher>),
    /// Follows a row that names the promise, of which it holds no count.
    Outcome(PromiseId, Box<Outcome<Identity>>, Option<Origin>),
    /// Follows the outcomes of its watcher.
    DelayedResult(LocalName, bool),
    End,
}

impl Row {
    pub fn get_event(&self) -> Option<&Event> {
        match self {
            Self::Event(_, _, event) => Some(event),
            Self::DeadLetter(_, letter) => Some(&letter.event),
            _ => None,
        }
    }

    pub fn get_message(&self) -> Option<&Message> {
        match (self, self.get_event()) {
            (Self::PipelinedMessage(message), _) | (_, Some(Event::Message(message))) => {
                Some(message)
            }
            _ => None,
        }
    }

    pub fn list_resolvers(&self) -> Vec<Resolver> {
        match (self, self.get_event()) {
            (Self::Entry(_, Entry { referent: Referent::Resolver(held), .. }), _) => {
                vec![held.resolver]
            }
            (Self::Follower(_, resolver), _) => vec![*resolver],
            (_, Some(Event::Migration(migration))) => Vec::from_iter(migration.reply),
            _ => self.get_message().into_iter().flat_map(Message::iter_resolvers).collect(),
        }
    }

    pub fn is_copy(&self) -> bool {
        matches!(self, Self::ModuleChunk(..) | Self::Description(..) | Self::Keys(_))
    }

    fn append_slots(&self, slots: &mut Vec<Identity>) {
        match self {
            Self::Entry(_, Entry { referent: Referent::Import(identity), .. }) => {
                slots.push(*identity)
            }
            Self::Follower(promise, _) => slots.push(Identity::Promise(*promise)),
            Self::Watcher(_, watcher) => {
                slots.extend(watcher.iter_promises().map(Identity::Promise))
            }
            Self::Outcome(_, outcome, _) => slots.extend(iter_outcome_slots(outcome)),
            _ if let Some(message) = self.get_message() => {
                slots.extend(message.arguments.slots.iter().chain([&message.target]))
            }
            _ => {}
        }
    }
}

impl Page {
    /// Includes bodies.
    pub fn get_slots(&self) -> &[Identity] {
        &self.slots
    }
}

/// A step sends it before it ends, because the rows in it are nowhere else.
pub(super) struct PageBuffer {
    pub destination: ShardId,
    page: Page,
    /// Includes the bodies that precede the page.
    byte_count: u64,
    /// The sessions that are charged for its rows.
    charged_sessions: BTreeSet<Sender>,
}

impl PageBuffer {
    pub fn new(component: ComponentId, destination: ShardId) -> Self {
        let page = Page { component, rows: Vec::new(), slots: Vec::new() };
        Self { destination, page, byte_count: 0, charged_sessions: BTreeSet::new() }
    }
}

impl Kernel {
    /// Ends this shard's `charge` for the next row of `buffer`. One byte keeps a closed session in its client's account
    /// until the destination has reported its own charge.
    pub(super) fn export_charge(
        &mut self,
        buffer: &mut PageBuffer,
        charge @ (payer, bytes): Charge,
    ) {
        if payer.holder.is_session()
            && is_charged(payer.holder, bytes)
            && buffer.destination != self.shard
            && buffer.charged_sessions.insert(payer)
        {
            self.report_charge(payer, 1);
        }
        self.remove_charge(charge);
    }

    /// Takes over the counts of `row`. Sends the page if it is then full.
    pub(super) fn append_row(&mut self, buffer: &mut PageBuffer, row: Row) {
        let previous_count = buffer.page.slots.len();
        row.append_slots(&mut buffer.page.slots);
        // The component cannot reach a promise through its follower.
        if !matches!(row, Row::Follower(..)) {
            let component = self.get_holder_id(buffer.page.component);
            self.queue_outcomes(component, &buffer.page.slots[previous_count..]);
        }
        for slot in buffer.page.slots[previous_count..].iter().filter(|slot| is_counted(slot)) {
            buffer.byte_count +=
                SLOT_BYTES + slot.as_body().map_or(0, |body| body.byte_count.into());
        }
        let row_count = if let Row::Verbatim(_, rows) = &row { rows.len() as u64 } else { 1 };
        let encoded_bytes = postcard::experimental::serialized_size(&row).expect("a row encodes");
        buffer.byte_count += row_count * ROW_BYTES + encoded_bytes as u64;
        buffer.page.rows.push(row);
        if buffer.byte_count >= STEP_BYTES {
            self.send_page(buffer);
        }
    }

    /// Does nothing if `buffer` is empty.
    pub(super) fn send_page(&mut self, buffer: &mut PageBuffer) {
        if !buffer.page.rows.is_empty() {
            let empty = PageBuffer::new(buffer.page.component, buffer.destination);
            let PageBuffer { destination, page, byte_count, charged_sessions } =
                std::mem::replace(buffer, empty);
            self.store.count_copy(byte_count as usize);
            match destination == self.shard {
                true => self.discard_page(&page),
                false => {
                    self.send_image_item(destination, &Item::Image(Box::new(page)), byte_count)
                }
            }
            for session in charged_sessions {
                self.send_item(destination, Item::ImageChargeFence(session));
            }
        }
    }

    /// Sends `row` in a page of its own.
    pub(super) fn send_row(&mut self, component: ComponentId, destination: ShardId, row: Row) {
        let mut buffer = PageBuffer::new(component, destination);
        self.append_row(&mut buffer, row);
        self.send_page(&mut buffer);
    }
}
