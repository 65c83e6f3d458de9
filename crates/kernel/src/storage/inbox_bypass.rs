//! The event that is being delivered without having joined its inbox. Reads of a lane's head see it.

use super::rows::{Event, Lane};
use crate::identity::HolderId;

/// It is `Closed` between steps, so no commit misses the event.
#[derive(Default)]
pub enum InboxBypass {
    #[default]
    Closed,
    /// The next message for this component is not to be queued.
    Open(HolderId),
    Occupied(HolderId, Lane, Event),
}

impl InboxBypass {
    pub fn get_event(&self, component: HolderId, lane: Lane) -> Option<&Event> {
        match self {
            Self::Occupied(owner, held_lane, event)
                if (*owner, *held_lane) == (component, lane) =>
            {
                Some(event)
            }
            _ => None,
        }
    }

    pub fn take_event(&mut self, component: HolderId, lane: Lane) -> Option<Event> {
        self.get_event(component, lane)?;
        let Self::Occupied(.., event) = std::mem::take(self) else { return None };
        Some(event)
    }
}
