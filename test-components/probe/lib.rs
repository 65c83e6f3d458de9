//! The exports of [`test_objects::probe`].

use test_objects::probe::{Item, Probe, TransientItem};

vatwork_sdk::component!(Probe, Item, TransientItem);
