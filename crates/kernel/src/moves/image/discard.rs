//! Disposes of the rows of a [lost](crate::moves::losses) component, of which this shard has or receives only some.
//!
//! The rows that it has leave their tables by an export whose destination is this shard. The component's
//! [residence](crate::references::residence) stays as it is, and its local objects are no longer counted.

use vatwork_types::ShardId;

use super::page::Page;
use crate::{
    Kernel,
    identity::{HolderId, Message},
    replacement::{create_loss_rejection, describe_lost_message},
    storage::{rows::Event, schema::ImageImportKey},
};

impl Kernel {
    /// `source` has sent the pages of `component` that have arrived. Its end calls [`Self::finish_discard`].
    pub(crate) fn discard_import(&mut self, component: HolderId, source: ShardId) {
        self.store.delete(ImageImportKey(component));
        let header = self.begin_export(component, self.shard, 0, true);
        self.set_host(self.get_component_id(component), source);
        if header.usage.queued_bytes != 0 {
            self.report_charge(self.get_sender(component), header.usage.queued_bytes);
        }
        self.resume_export(component);
    }

    /// Ends the counts that the slots of `page` have in this shard.
    pub(crate) fn discard_page(&mut self, page: &Page) {
        for row in &page.rows {
            for resolver in row.list_resolvers() {
                self.resolve_promise(resolver, Err(create_loss_rejection()));
            }
            if let Some(message) = row.get_message().filter(|message| message.is_one_way()) {
                let cause = describe_lost_message(message, "in the image of a moving component");
                let mut copy = Message::clone(message);
                self.store.inline_body(&mut copy.arguments);
                let event = Event::Message(copy.remove_references(self.shard));
                self.store_dead_letter(HolderId::KERNEL, event, cause);
            }
        }
        self.release_identities(page.get_slots());
    }
}
