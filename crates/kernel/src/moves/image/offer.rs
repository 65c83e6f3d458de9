//! Prepares the destination while the component still runs.
//!
//! The source sends an offer, and the destination answers with what it lacks. The source copies a bounded part of
//! that and repeats its offer, until the answer is complete. Copies need no clean-up after an abort: keys expire, and
//! a module is retained like that of an exit.

use std::{collections::BTreeSet, task::Poll, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;
use vatwork_types::{
    ComponentId, MonotonicTime, ShardId, hash_module,
    keys::{KeyHash, KeyPage, KeyRecord},
    module_chunks::{CHUNK_BYTES, get_next_chunk_index, is_last_chunk},
};

use super::{
    page::{PageBuffer, Row},
    size::ImageSize,
};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        encode,
        schema::{
            ArrivalKey, HistoryKey, ImageExportKey, LayoutsKey, ManifestKey, ModuleChunkKey,
            StampsKey, TreeMemberKey,
        },
    },
    trees::Ancestry,
};

/// The pages of keys that precede one offer.
const ROUND_KEY_PAGE_COUNT: usize = 4;
/// The chunks of a module whose copy was abandoned are dropped after this long.
const PARTIAL_MODULE_TIMEOUT: Duration = Duration::from_secs(60);
/// By then the source of an accepted offer has either begun its export or aborted.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageOffer {
    size: ImageSize,
    module: ModuleHash,
    previous_module: Option<ModuleHash>,
    /// The modules whose manifests the component needs, each with whether the source has its layouts.
    descriptions: Vec<(ModuleHash, bool)>,
    ancestry: Option<Ancestry>,
    has_uncopied_keys: bool,
}

impl ImageOffer {
    pub fn estimate_pause(&self) -> Duration {
        self.size.estimate_pause()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageRequest {
    /// A committed epoch of the destination.
    pub(super) epoch: u64,
    /// False if this build cannot compile it, so that no rollback could succeed.
    pub(super) keeps_previous_module: bool,
    missing_chunks: Vec<(ModuleHash, u64)>,
    missing_descriptions: Vec<ModuleHash>,
    needs_keys: bool,
}

impl ImageRequest {
    /// Whether the destination is ready for the image.
    pub fn is_complete(&self) -> bool {
        self.missing_chunks.is_empty() && self.missing_descriptions.is_empty() && !self.needs_keys
    }
}

/// While it exists, each new key of its scope is sent to `destination` at once.
pub(super) struct KeyCopy {
    component: ComponentId,
    destination: ShardId,
    last_hash: Option<KeyHash>,
    is_complete: bool,
}

/// Disk space that no measurement shows as used yet.
pub(super) struct ImageReservation {
    byte_count: u64,
    /// It does not apply once the image has begun to arrive.
    expiry_time: MonotonicTime,
}

pub(super) struct PartialModule {
    wasm: Vec<u8>,
    expiry_time: MonotonicTime,
}

/// The source's side.
impl Kernel {
    pub(crate) fn create_image_offer(&mut self, component: HolderId) -> ImageOffer {
        let row = self.store.get_component(component);
        let (module, previous_module) = (row.module, row.previous_module);
        let scope = self.get_key_scope(self.get_component_id(component));
        ImageOffer {
            size: self.measure_image(component),
            module,
            previous_module,
            descriptions: self.list_descriptions(component),
            ancestry: self
                .store
                .get(TreeMemberKey(component))
                .map(|member| member.ancestry.clone()),
            has_uncopied_keys: match self.moves.images.key_copies.get(&scope) {
                Some(copy) => !copy.is_complete,
                None => self.has_scope_keys(scope),
            },
        }
    }

    /// Every module that the row, the stamps or the history of `component` name, if it has run here.
    fn list_descriptions(&mut self, component: HolderId) -> Vec<(ModuleHash, bool)> {
        let row = self.store.get_component(component);
        let mut modules = BTreeSet::from_iter(row.previous_module.into_iter().chain([row.module]));
        let history = self.store.get(HistoryKey(component)).into_iter().flatten();
        modules.extend(history.map(|record| record.module));
        let schemas = self.store.get(StampsKey(component)).into_iter().flat_map(|row| &row.schemas);
        modules.extend(schemas.flat_map(|schema| &schema.stamps).flat_map(|stamp| &stamp.modules));
        let describe_module = |module| {
            self.store.get(ManifestKey(module))?;
            Some((module, self.store.get(LayoutsKey(module)).is_some()))
        };
        modules.into_iter().filter_map(describe_module).collect()
    }

    /// Sends a bounded part of what the incomplete `request` lacks. Another offer has to follow.
    pub(crate) fn send_image_prerequisites(
        &mut self,
        holder: HolderId,
        destination: ShardId,
        request: &ImageRequest,
    ) {
        let component = self.get_component_id(holder);
        let mut buffer = PageBuffer::new(component, destination);
        for &(module, index) in &request.missing_chunks {
            if let Some(chunk) = self.store.read_uncached(ModuleChunkKey(module, index)) {
                self.append_row(&mut buffer, Row::ModuleChunk(module, index, chunk));
            }
        }
        let mut description_bytes = 0;
        for &module in &request.missing_descriptions {
            let Some(manifest) = self.store.get(ManifestKey(module)).cloned() else { continue };
            let layouts = self.store.get(LayoutsKey(module)).cloned();
            let row = Row::Description(module, Box::new(manifest), layouts);
            description_bytes += encode(&row).len();
            self.append_row(&mut buffer, row);
            if description_bytes >= CHUNK_BYTES {
                break;
            }
        }
        if request.needs_keys {
            self.copy_key_pages(component, &mut buffer);
        }
        self.send_page(&mut buffer);
    }

    fn copy_key_pages(&mut self, component: ComponentId, buffer: &mut PageBuffer) {
        let (scope, destination) = (self.get_key_scope(component), buffer.destination);
        let copy = self.moves.images.key_copies.remove(&scope);
        let mut copy = copy.filter(|copy| copy.destination == destination).unwrap_or(KeyCopy {
            component,
            destination,
            last_hash: None,
            is_complete: false,
        });
        for _ in 0..ROUND_KEY_PAGE_COUNT {
            copy.is_complete = self.append_key_page(buffer, scope, &mut copy.last_hash);
            if copy.is_complete {
                break;
            }
        }
        self.moves.images.key_copies.insert(scope, copy);
    }

    /// Appends the keys that follow `last_hash`, and advances it. Returns true if there were none.
    pub(super) fn append_key_page(
        &mut self,
        buffer: &mut PageBuffer,
        scope: ComponentId,
        last_hash: &mut Option<KeyHash>,
    ) -> bool {
        let page = self.read_scope_keys(scope, *last_hash);
        let next_hash = page.keys.last().map(|record| record.hash);
        *last_hash = next_hash.or(*last_hash);
        self.append_row(buffer, Row::Keys(page));
        next_hash.is_none()
    }

    /// `scope` has got the key of `record`.
    pub(crate) fn copy_new_key(&mut self, scope: ComponentId, record: KeyRecord) {
        if let Some(&KeyCopy { component, destination, .. }) =
            self.moves.images.key_copies.get(&scope)
        {
            let page = KeyPage { scope, horizon_us: 0, keys: vec![record] };
            self.send_row(component, destination, Row::Keys(page));
        }
    }

    /// Whether `destination` has all keys of `scope`.
    pub(super) fn has_copied_keys(&self, scope: ComponentId, destination: ShardId) -> bool {
        let copy = self.moves.images.key_copies.get(&scope);
        copy.is_some_and(|copy| copy.is_complete && copy.destination == destination)
    }

    /// The move of `holder` is aborted, or its export has begun.
    pub(crate) fn end_image_preparation(&mut self, holder: HolderId) {
        let component = self.get_component_id(holder);
        self.moves.images.dependency_counts.remove(&holder);
        self.moves.images.outcome_counts.remove(&holder);
        self.moves.images.key_copies.retain(|_, copy| copy.component != component);
    }

    /// Names what keeps `component` from being exported now. Each of these ends by itself.
    pub(crate) fn find_export_obstacle(&mut self, component: HolderId) -> Option<&'static str> {
        if self.sweeper.iter_job_keys(component).next().is_some() {
            Some("the clean-up after its last upgrade")
        } else if !self.count_dependencies(component) {
            Some("the count of the promises that it follows or has sent to")
        } else {
            (!self.count_outcomes(component)).then_some("the count of its settled promises")
        }
    }
}

/// The destination's side.
impl Kernel {
    /// After `Pending`, the caller asks again. An error says why this shard cannot be the host.
    pub(crate) fn accept_image_offer(
        &mut self,
        component: ComponentId,
        offer: &ImageOffer,
    ) -> Poll<Result<ImageRequest, String>> {
        self.check_image_limits(component, offer)?;
        // The component has left this shard, whose copy of its keys is still being deleted.
        if self.store.get(ImageExportKey(self.get_holder_id(component))).is_some() {
            return Poll::Pending;
        }
        let now = self.now.monotonic;
        self.moves.images.partial_modules.retain(|_, partial| now < partial.expiry_time);
        let (mut missing_chunks, mut keeps_previous_module, mut is_compiling) =
            (Vec::new(), true, false);
        for module in offer.previous_module.into_iter().chain([offer.module]) {
            match self.load_present_module(module) {
                None => {
                    let partial = self.moves.images.partial_modules.get(&module);
                    let index = partial.map_or(0, |partial| get_next_chunk_index(&partial.wasm));
                    missing_chunks.push((module, index));
                }
                Some(Poll::Pending) => is_compiling = true,
                Some(Poll::Ready(Ok(()))) => {}
                Some(Poll::Ready(Err(_))) if module != offer.module => {
                    keeps_previous_module = false
                }
                Some(Poll::Ready(Err(error))) => return Poll::Ready(Err(error.to_string())),
            }
        }
        missing_chunks.dedup();
        let is_missing = |&&(module, has_layouts): &&(ModuleHash, bool)| {
            self.store.get(ManifestKey(module)).is_none()
                || (has_layouts && self.store.get(LayoutsKey(module)).is_none())
        };
        let request = ImageRequest {
            missing_descriptions: offer
                .descriptions
                .iter()
                .filter(is_missing)
                .map(|pair| pair.0)
                .collect(),
            epoch: self.names.get_epoch(),
            keeps_previous_module,
            missing_chunks,
            needs_keys: offer.has_uncopied_keys,
        };
        if request.is_complete() {
            let (byte_count, expiry_time) = (offer.size.byte_count, now + RESERVATION_TIMEOUT);
            let reservation = ImageReservation { byte_count, expiry_time };
            self.moves.images.reservations.insert(component, reservation);
            if is_compiling || !self.moves.import_slots.has_room(component, now) {
                return Poll::Pending;
            }
            self.moves.import_slots.acquire_slot(component, now);
        }
        Poll::Ready(Ok(request))
    }

    /// The space that the accepted images of components other than `component` leave.
    fn get_unreserved_bytes(&mut self, component: ComponentId) -> u64 {
        let (reservations, now) = (&mut self.moves.images.reservations, self.now.monotonic);
        reservations.retain(|&id, reservation| {
            id != component
                && (now < reservation.expiry_time || self.store.get(ArrivalKey(id)).is_some())
        });
        let reserved_bytes = reservations.values().map(|reservation| reservation.byte_count).sum();
        self.disk_limits.get_arrival_limit().saturating_sub(reserved_bytes)
    }

    /// Each round of keys follows an offer, so their copy ends once they have taken the space.
    fn check_image_limits(
        &mut self,
        component: ComponentId,
        offer: &ImageOffer,
    ) -> Result<(), String> {
        let (byte_count, available_bytes) =
            (offer.size.byte_count, self.get_unreserved_bytes(component));
        if byte_count > available_bytes || self.is_disk_exhausted() {
            return Err(format!(
                "the disks of shard={} have no room for byte_count={byte_count} \
                 (available_bytes={available_bytes})",
                self.shard
            ));
        }
        offer.ancestry.iter().try_for_each(|ancestry| {
            self.check_ancestors_live(ancestry)
                .map_err(|_| "the component belongs to a terminated tree".to_owned())?;
            self.check_descendant_counts(ancestry)
        })
    }

    /// Ignores a chunk that this shard does not need next.
    pub(super) fn import_module_chunk(&mut self, module: ModuleHash, index: u64, chunk: &[u8]) {
        let partials = &mut self.moves.images.partial_modules;
        let mut wasm = partials.remove(&module).map_or(Vec::new(), |partial| partial.wasm);
        if index == get_next_chunk_index(&wasm) {
            wasm.extend_from_slice(chunk);
            if is_last_chunk(chunk) {
                if hash_module(&wasm) == module {
                    self.supply_module(module, Bytes::from(wasm));
                }
                return;
            }
        }
        let expiry_time = self.now.monotonic + PARTIAL_MODULE_TIMEOUT;
        partials.insert(module, PartialModule { wasm, expiry_time });
    }
}
