//! A promise of format version 2 has no origin, which would now mean that its callee has decided it.

use serde::Deserialize;

use crate::{promises::origins::Origin, storage::rows::Promise};

#[derive(Deserialize)]
pub struct PromiseWithoutOrigin(Promise);

impl From<PromiseWithoutOrigin> for Promise {
    fn from(PromiseWithoutOrigin(row): PromiseWithoutOrigin) -> Self {
        Self { origin: row.outcome.is_some().then_some(Origin::UNKNOWN), ..row }
    }
}
