//! The exports of [`test_objects::catalog`].

use test_objects::catalog::{Catalog, Product};

vatwork_sdk::component!(Catalog, Product);
