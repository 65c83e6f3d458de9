//! The store in a data directory.

pub const STORE_DIRECTORY_NAME: &str = "store";
