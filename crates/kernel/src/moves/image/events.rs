//! Moves an inbox and the dead letters. Each event keeps its lane and its index, to which the rows of their order refer.

use super::{export::Exporter, page::Row};
use crate::{
    Kernel,
    identity::HolderId,
    ordering::locations::Location,
    quota::{get_dead_letter_charge, get_message_charge},
    storage::{
        rows::{Event, Lane, LaneBounds, StoredDeadLetter},
        schema::{DeadLetterKey, EventKey, LaneKey},
    },
};

impl Kernel {
    pub(super) fn export_dead_letters(&mut self, exporter: &mut Exporter) {
        let owner = self.get_sender(exporter.component);
        self.take_remaining_rows(
            exporter,
            |kernel, exporter, DeadLetterKey(_, sequence), letter| {
                kernel.export_charge(&mut exporter.buffer, get_dead_letter_charge(owner, &letter));
                kernel
                    .append_row(&mut exporter.buffer, Row::DeadLetter(sequence, Box::new(letter)));
            },
        );
    }

    pub(super) fn import_dead_letter(
        &mut self,
        component: HolderId,
        sequence: u64,
        letter: StoredDeadLetter,
    ) {
        self.add_charge(get_dead_letter_charge(self.get_sender(component), &letter));
        self.store.insert_uncached(DeadLetterKey(component, sequence), letter);
    }

    pub(super) fn export_events(&mut self, exporter: &mut Exporter) {
        let location = Location::HeldIn(exporter.export.destination);
        self.take_remaining_rows(
            exporter,
            |kernel, exporter, EventKey(_, lane, index), mut event| {
                match &mut event {
                    Event::Message(message) => {
                        kernel.export_charge(&mut exporter.buffer, get_message_charge(message));
                        kernel.report_message_location(message, location);
                    }
                    Event::Notification { .. } => {}
                    Event::Migration(migration) => {
                        migration
                            .reply
                            .iter_mut()
                            .for_each(|reply| kernel.report_location(reply, location));
                        // Its ranges have this shard's keys. It begins again, as it does after an upgrade.
                        migration.incarnation = 0;
                    }
                }
                kernel.append_row(&mut exporter.buffer, Row::Event(lane, index, event));
            },
        );
    }

    pub(super) fn import_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        index: u64,
        event: Event,
    ) {
        if let Event::Message(message) = &event {
            self.add_charge(get_message_charge(message));
        }
        self.store.insert(EventKey(component, lane, index), event);
    }

    pub(super) fn export_lanes(&mut self, exporter: &mut Exporter) {
        self.take_remaining_rows(exporter, |kernel, exporter, LaneKey(component, lane), bounds| {
            kernel.unload_lane(component, lane, &bounds);
            kernel.append_row(&mut exporter.buffer, Row::Lane(lane, bounds));
        });
    }

    pub(super) fn import_lane(&mut self, component: HolderId, lane: Lane, bounds: LaneBounds) {
        self.store.insert(LaneKey(component, lane), bounds);
        self.load_lane(component, lane);
    }
}
