//! Write Vatwork components in Rust. `docs/sdk.md` is the manual.
//!
//! ```
//! use vatwork_sdk::prelude::*;
//!
//! #[data]
//! #[derive(Default)]
//! pub struct Counter {
//!     total: u64,
//! }
//!
//! #[object]
//! impl Counter {
//!     pub fn increment(&mut self, amount: u64) -> Result<u64> {
//!         self.total = self.total.checked_add(amount).ok_or("total would overflow")?;
//!         Ok(self.total)
//!     }
//! }
//!
//! component!(Counter);
//! ```
//!
//! Components also compile for the host, where their `#[data]` types are ordinary serde types and
//! any operation that needs the kernel panics.

extern crate self as vatwork_sdk;

mod any_value;
mod call;
mod collections;
mod data;
mod decision;
mod environment;
mod error;
mod handler;
mod layout;
mod name;
mod object;
mod promise;
mod record;
mod reference;
mod rejection;
mod reply;
mod retry;
mod runtime;
mod schema;
mod services;
mod stream;
mod unknown_fields;

pub use collections::KeyWriter;
pub use data::PlainData;
pub use environment::write_log;
pub use handler::{HandlerInput, Join, Joinable};
pub use prelude::*;
pub use reply::MethodResult;
pub use schema::SchemaCollector;
pub use vatwork_abi::{self as abi, LogLevel};

/// Everything that a component normally names.
pub mod prelude {
    pub use std::time::Duration;

    pub use serde_bytes::ByteBuf;
    pub use vatwork_abi::{
        Incarnation, ModuleHash,
        services::{MoveArguments, MoveReport, ServiceError, UpgradeOptions, UpgradeReport},
    };
    pub use vatwork_sdk_macros::{data, interface, object};

    pub use crate::{
        any_value::AnyValue,
        arguments,
        call::{Call, IdempotentCall},
        collections::{Key, Map, Queue, Set, TransientMap, TransientQueue, TransientSet},
        component,
        data::Data,
        debug,
        decision::{AlreadyDecided, Decision, PendingDecision, Verdict},
        environment::{exit, get_generation, get_incarnation, get_unix_time_us},
        error,
        error::{Error, Result},
        handler::{Handler, Timer, join, set_timer, set_unordered_timer},
        info,
        object::{Object, OwnReference, RootObject},
        promise::{Promise, Resolver, ResolverStatus, create_promise},
        reference::{AnyRef, Reference, Termination},
        rejection::{ComponentName, Outcome, Reason, ReasonChain, Rejection, UpgradeMarker},
        reply::{Reply, defer_result},
        services::{AdminRef, Placement, SpawnOptions, Spawned, SpawnerRef},
        stream::Stream,
        unknown_fields::UnknownFields,
        warn,
    };
}

/// Used by generated code. Not a stable interface.
#[doc(hidden)]
pub mod private {
    pub use serde;
    pub use vatwork_sdk_macros::Data as DeriveData;

    pub use crate::{
        layout::*,
        object::{find_running_object, start_root},
        record::Stored,
        reply::{DescribeDataError, DescribeOtherError, ErrorType},
        runtime::{component::*, dispatch::*},
        unknown_fields::{deserialize_struct, should_omit_fields},
    };
}

/// Compiles the examples in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
#[doc = include_str!("../../../docs/upgrades.md")]
mod manual {}
