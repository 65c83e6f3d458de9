//! Tells the `Failed` reasons that the kernel raises from those of methods, whatever their values.
//!
//! The kernel writes the argument of the first CBOR head in 8 bytes. Decoders read the same value, and no SDK
//! writes that form for a text or a map. Every SDK keeps the bytes of a reason, so the origin also survives
//! in a rejection that a guest stores, or raises as a cause.

use vatwork_abi::Value;

const ARGUMENT_MASK: u8 = 0x1f;
/// The additional information of a head whose argument has 1 byte, and 8 bytes.
const ONE_BYTE_ARGUMENT: u8 = 24;
const EIGHT_BYTE_ARGUMENT: u8 = 27;
const TEXT_TYPE: u8 = 3 << 5;
const MAP_TYPE: u8 = 5 << 5;

/// `error` is a text or an enum's variant.
pub fn mark_kernel_error<N>(mut error: Value<N>) -> Value<N> {
    let (major_type, information) = (error.body[0] & !ARGUMENT_MASK, error.body[0] & ARGUMENT_MASK);
    let mut head = [major_type | EIGHT_BYTE_ARGUMENT, 0, 0, 0, 0, 0, 0, 0, 0];
    let argument_bytes = information.checked_sub(ONE_BYTE_ARGUMENT).map_or(0, |power| 1 << power);
    match argument_bytes {
        0 => head[8] = information,
        _ => head[9 - argument_bytes..].copy_from_slice(&error.body[1..=argument_bytes]),
    }
    error.body.splice(..=argument_bytes, head);
    debug_assert!(is_kernel_error(&error));
    error
}

/// A guest that writes its own CBOR can make this true for its errors.
pub fn is_kernel_error<N>(error: &Value<N>) -> bool {
    let heads = [TEXT_TYPE, MAP_TYPE].map(|major_type| major_type | EIGHT_BYTE_ARGUMENT);
    error.body.first().is_some_and(|head| heads.contains(head))
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use serde::{Serialize, de::DeserializeOwned};
    use vatwork_abi::{
        codec::{decode_value, encode_value},
        services::ServiceError,
    };

    use super::*;

    fn check_marking<T: Serialize + DeserializeOwned + PartialEq + Debug>(error: T) {
        let unmarked = encode_value(&error).unwrap();
        assert!(!is_kernel_error(&unmarked));
        let marked = mark_kernel_error(unmarked);
        assert!(is_kernel_error(&marked));
        assert_eq!(decode_value::<T>(&marked).unwrap(), error);
    }

    #[test]
    fn marked_error_decodes_to_the_same_value() {
        for length in [0, 23, 24, 255, 256, 65_536] {
            check_marking("a".repeat(length));
        }
        check_marking(ServiceError::Cancelled);
        check_marking(ServiceError::UnknownShard { shard: 7 });
    }
}
