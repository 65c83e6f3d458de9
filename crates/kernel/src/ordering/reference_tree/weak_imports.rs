//! Lets a shard leave a tree although a session of sessionless requests holds the component's root.
//!
//! Such a session lasts for 24 hours after its last key. In a former host it only repeats stored results, so its import
//! of a root is *weak*: it keeps no node.
//!
//! Invariant: a message with a weak import is sent only while its shard has a node, or knows that the tree is dissolved.
//! Otherwise its command is refused until the home has introduced the shard again.
//!
//! An escrow has served a keyed call in shard 2, and has moved to shard 3.
//!
//! 1. Shard 2 leaves the tree, so the escrow's timers no longer query it. It still answers each repeat of the key.
//! 2. The result expires, and the key is used again. Shard 2 refuses the command, and sends `Join` to the home.
//! 3. The introduction arrives with the route. The client's resend is admitted, and goes to shard 3.

use vatwork_types::{
    ComponentId, overload::Cause, request::RequestError, session::is_sessionless_key,
};

use crate::{
    Kernel,
    identity::{HolderId, Identity, Message},
    storage::{rows::Session, schema::SessionKey},
};

const JOIN_REFUSAL: RequestError = RequestError::from_overload(Cause::NotReady, 20);

/// `session` is the row of `holder`, which a closed session lacks.
pub fn is_weak_import(identity: Identity, holder: HolderId, session: Option<&Session>) -> bool {
    holder.is_session()
        && find_root_owner(&identity).is_some()
        && session.is_none_or(|session| is_sessionless_key(&session.key))
}

fn find_root_owner(identity: &Identity) -> Option<ComponentId> {
    identity.get_receiver().filter(|component| *identity == Identity::from_root(*component))
}

impl Kernel {
    /// Refuses a session's new `message` if this shard first has to join the tree of a weak import in it.
    pub(crate) fn check_weak_imports(&mut self, message: &Message) -> Result<(), RequestError> {
        let (session, mut result) = (message.sender.holder, Ok(()));
        for identity in message.arguments.slots.iter().chain([&message.target]) {
            if let Some(component) = find_root_owner(identity)
                && component.shard != self.shard
                && is_weak_import(*identity, session, self.store.get(SessionKey(session)))
                && !self.rejoin_reference_tree(component)
            {
                result = Err(JOIN_REFUSAL);
            }
        }
        result
    }
}
