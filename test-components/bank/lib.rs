//! The exports of [`test_objects::bank`].

use test_objects::bank::{Bank, Escrow};

vatwork_sdk::component!(Bank, Escrow);
