//! v2 adds an optional field to a defaulted struct, whose default exceeds 64 KiB except in the control.
use vatwork_sdk::prelude::*;

const TEXT_BYTES: usize = if cfg!(feature = "control") { 60_000 } else { 70_000 };

#[data]
pub struct Terms {
    text: String,
    #[cfg(feature = "v2")]
    note: Option<String>,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            text: "x".repeat(TEXT_BYTES),
            #[cfg(feature = "v2")]
            note: None,
        }
    }
}

#[data]
pub struct Order {
    #[serde(default)]
    terms: Terms,
}

#[data]
#[derive(Default)]
pub struct Desk {}

#[object]
impl Desk {
    pub fn count_bytes(&self, order: Order) -> u64 {
        order.terms.text.len() as u64
    }
}

component!(Desk);
