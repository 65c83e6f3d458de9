//! Size limits shared by components, clients and the kernel.

/// Largest body of a message, result or record.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// Most slots in one value, and most promises in one watch.
pub const MAX_SLOT_COUNT: usize = 4096;
/// Deepest nesting of arrays and maps in a body.
pub const MAX_NESTING_DEPTH: usize = 64;
/// Longest name of a method, kind, handler, schema, label or component.
pub const MAX_IDENTIFIER_BYTES: usize = 128;
/// Longest collection key.
pub const MAX_KEY_BYTES: usize = 1024;
/// Most causes kept in a rejection. The outermost ones are dropped.
pub const MAX_CAUSE_COUNT: usize = 8;
/// Longest log record or trap message. Longer text is truncated.
pub const MAX_TEXT_BYTES: usize = 4096;
/// Largest Wasm module.
pub const MAX_MODULE_BYTES: usize = 8 << 20;
/// Largest body of an event in a stream.
pub const MAX_EVENT_BYTES: usize = 64 << 10;
/// Longest name of a stream.
pub const MAX_STREAM_NAME_BYTES: usize = 64;
/// Most streams in one shard that the components of one spawn tree and one module name have created.
pub const MAX_MODULE_STREAM_COUNT: usize = 64;
/// Most streams that such components of one home use in another shard.
pub const MAX_VISITOR_STREAM_COUNT: usize = 1024;
