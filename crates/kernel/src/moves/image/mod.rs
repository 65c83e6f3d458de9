//! Transfers the rows of a moving component.

use std::{task::Poll, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use crate::{Kernel, identity::HolderId};

/// What the source tells the destination before the move.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImageOffer {}

/// What the destination needs for the import.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImageRequest {}

impl ImageOffer {
    pub fn estimate_pause(&self) -> Duration {
        Duration::ZERO
    }
}

impl ImageRequest {
    /// Whether the destination lacks nothing.
    pub fn is_complete(&self) -> bool {
        true
    }
}

impl Kernel {
    pub(super) fn create_image_offer(&mut self, _component: HolderId) -> ImageOffer {
        ImageOffer {}
    }

    pub(super) fn accept_image_offer(
        &mut self,
        _source: ShardId,
        _component: ComponentId,
        _offer: &ImageOffer,
    ) -> Poll<Result<ImageRequest, String>> {
        Poll::Ready(Ok(ImageRequest {}))
    }

    pub(super) fn send_image_prerequisites(
        &mut self,
        _component: HolderId,
        _destination: ShardId,
        _request: &ImageRequest,
    ) {
    }

    pub(super) fn cancel_image_export(&mut self, _component: HolderId) {}

    /// Names what has to end before `component` can be exported.
    pub(super) fn find_export_obstacle(
        &mut self,
        _component: HolderId,
        _request: &ImageRequest,
    ) -> Option<&'static str> {
        Some("a build that can export components")
    }

    pub(super) fn export_image(
        &mut self,
        component: HolderId,
        destination: ShardId,
        _request: ImageRequest,
    ) {
        let id = self.get_component_id(component);
        self.unload_ordering(component);
        self.set_host(id, destination);
        self.finish_export(id);
    }
}
