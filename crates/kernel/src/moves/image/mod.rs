//! Transfers a stopped component's rows, its *image*, in pages. See `journal/design/component-images.md`.
//!
//! Invariant: each row is in the source, in a page in the channel, or in the destination, except that many
//! elements are deleted together, after the last has left. A page is an ordinary item,
//! whose references the source counts on the destination's behalf. One task of the source fills the pages, and its
//! cursor commits with them. The destination applies each page as it arrives.
//!
//! | Module | Job |
//! |---|---|
//! | `offer` | What the two shards agree on, and what is copied while the component runs. |
//! | `size` | Estimates the pause. |
//! | `page` | The channel item. |
//! | `export`, `import` | The order of the tables, and the rows that a component has only one of. |
//! | `entries` | The reference table. Divides each own object's count between the shards. |
//! | `events` | The inbox and the dead letters. |
//! | `dependents` | Followers, and messages that wait for promises. |
//! | `discard` | A partial image whose other shard is lost. |
//! | `watchers` | Watchers and timers. They follow the inbox, because the destination serves their promises at once. |
//! | `outcomes` | The outcomes of the settled promises that the other rows name. |
//!
//! An account moves from shard 1 to 3. Its root record names a statement, to which a session of shard 1 has a
//! reference too, so the statement's entry has the count 2.
//!
//! 1. The first page has the rows in `components` and `usage`.
//! 2. Shard 1 finds one occurrence of the statement in the account's records. The other count becomes its row in
//!    `remote_objects`, and the entry leaves with one count for the record and one for shard 1.
//! 3. The session releases the statement, so shard 1 sends a decrement. That follows the entry in the channel.

mod dependents;
mod discard;
mod entries;
mod events;
mod export;
mod import;
mod offer;
mod outcomes;
mod page;
mod size;
mod watchers;

use std::collections::BTreeMap;

pub use export::Export;
pub use import::Import;
pub use offer::{ImageOffer, ImageRequest};
pub use page::{Page, Row};
use rustc_hash::FxHashMap;
use vatwork_abi::ModuleHash;
use vatwork_types::{ComponentId, overload::Cause, request::RequestError};

use crate::{
    Kernel,
    identity::HolderId,
    storage::schema::{ImageExportKey, ImageImportKey, NameOriginKey},
};

const QUERY_RETRY_DELAY_MS: u32 = 20;

/// All of this is volatile.
#[derive(Default)]
pub struct Images {
    /// Has an element for each row of `image_exports` whose last page is not sent.
    exports: BTreeMap<HolderId, entries::OwnCounts>,
    dependency_counts: FxHashMap<HolderId, size::DependencyCount>,
    outcome_counts: FxHashMap<HolderId, outcomes::OutcomeCount>,
    /// Has an element for each export to another shard whose last outcome is not sent.
    outcome_queues: BTreeMap<HolderId, outcomes::OutcomeQueue>,
    /// By scope.
    key_copies: FxHashMap<ComponentId, offer::KeyCopy>,
    partial_modules: FxHashMap<ModuleHash, offer::PartialModule>,
    /// The images that this shard has accepted, and not imported yet.
    reservations: BTreeMap<ComponentId, offer::ImageReservation>,
}

impl Kernel {
    /// Follows the loading of inboxes and of their order.
    pub(crate) fn load_images(&mut self) {
        self.store.load_table::<ImageImportKey>();
        for key @ NameOriginKey(component) in self.store.load_table() {
            self.names.set_origin(component, *self.store.get(key).expect("row was just loaded"));
        }
        for ImageExportKey(component) in self.store.load_table() {
            self.resume_export(component);
        }
    }

    /// `component` has terminated, or is leaving.
    pub(crate) fn remove_name_origin(&mut self, component: HolderId) {
        if self.names.remove_origin(component) {
            self.store.delete(NameOriginKey(component));
        }
    }

    /// Whether this shard has begun to send the image of `component`, and has yet to send its last page.
    pub(crate) fn is_exporting(&self, component: HolderId) -> bool {
        self.moves.images.exports.contains_key(&component)
    }

    /// Refuses a query about `component` while only some of its rows have arrived.
    pub(crate) fn check_image_complete(
        &mut self,
        component: ComponentId,
    ) -> Result<(), RequestError> {
        match self.is_importing(self.get_holder_id(component)) {
            true => Err(RequestError::from_overload(Cause::NotReady, QUERY_RETRY_DELAY_MS)),
            false => Ok(()),
        }
    }

    /// Whether this shard has received some pages of the image of `component`, and lacks the last.
    pub(crate) fn is_importing(&mut self, component: HolderId) -> bool {
        self.store.get(ImageImportKey(component)).is_some()
    }
}
