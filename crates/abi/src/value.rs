//! Values in messages and in state.

use serde::{Deserialize, Serialize};

use crate::LocalName;

/// A CBOR body and the names that it mentions by index. The kernel translates and counts `slots`
/// and does not parse `body`. `N` is a system-wide identity inside the kernel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value<N = LocalName> {
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
    pub slots: Vec<N>,
}

impl<N> Value<N> {
    /// CBOR `null`.
    pub fn null() -> Self {
        Self { body: vec![0xf6], slots: Vec::new() }
    }

    /// The value that consists of `slot` alone.
    pub fn from_slot(slot: N) -> Self {
        Self { body: SINGLE_SLOT_BODY.to_vec(), slots: vec![slot] }
    }

    /// The slot, if the value consists of one slot alone. Messages sent to a promise go there.
    pub fn as_slot(&self) -> Option<&N> {
        self.slots.first().filter(|_| self.body == SINGLE_SLOT_BODY)
    }

    /// The approximate memory in bytes, for bounding frames and queues.
    pub fn estimate_size(&self) -> usize {
        self.body.len() + size_of_val(&self.slots[..])
    }

    /// Translates every slot, stopping at the first error.
    pub fn try_map_slots<M, E>(
        self,
        translate: impl FnMut(N) -> Result<M, E>,
    ) -> Result<Value<M>, E> {
        let slots = self.slots.into_iter().map(translate).collect::<Result<_, E>>()?;
        Ok(Value { body: self.body, slots })
    }
}

/// CBOR `{null: 0}`.
const SINGLE_SLOT_BODY: [u8; 3] = [0xa1, 0xf6, 0x00];

/// A stored value: an object's state, a collection entry or a handler's context.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<N = LocalName> {
    /// The [`Schema::version`](crate::Schema::version) that wrote `value`.
    pub schema_version: u32,
    pub value: Value<N>,
}

/// Whether state outlives the incarnation that created it. Both kinds survive crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    Durable,
    Transient,
}
