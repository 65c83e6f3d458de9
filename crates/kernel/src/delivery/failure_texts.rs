//! The texts of the `Failed` reasons with which the kernel ends a call that no method has answered.

use vatwork_abi::{Value, codec::decode_value, services::ServiceError};

pub const REJECTED_TARGET: &str = "the target promise was rejected";
pub const LONG_TARGET_CHAIN: &str = "the chain of target promises exceeds max_length";
pub const NON_OBJECT_TARGET: &str = "the target promise resolved to a value that is not an object";
pub const TERMINATED_SENDER: &str = "the sender terminated before the target promise was resolved";
pub const WAIT_CYCLE: &str = "promises wait for each other in a cycle";
pub const INVALID_MESSAGE: &str = "refused an invalid message";
pub const ABSENT_COMPONENT: &str = "does not exist in shard";

/// Whether `error` may be from the kernel. A guest can produce an equal value.
pub fn is_kernel_error<N>(error: &Value<N>) -> bool {
    let texts = [
        REJECTED_TARGET,
        LONG_TARGET_CHAIN,
        NON_OBJECT_TARGET,
        TERMINATED_SENDER,
        WAIT_CYCLE,
        INVALID_MESSAGE,
        ABSENT_COMPONENT,
    ];
    let error = Value { body: error.body.clone(), slots: Vec::new() };
    decode_value::<&str>(&error).is_ok_and(|error| texts.iter().any(|text| error.contains(text)))
        || decode_value::<ServiceError>(&error).is_ok()
}
