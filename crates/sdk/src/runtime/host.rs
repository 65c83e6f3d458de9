//! Safe wrappers of the module's imports.

use std::cell::Cell;

use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::{
    Delivery, LocalName, Record, Syscall, SyscallResult, append_envelope, layout::DefaultRequest,
};

#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code)]
mod imports {
    #[link(wasm_import_module = "vatwork_v1")]
    unsafe extern "C" {
        fn read_input(pointer: *mut u8);
        pub safe fn syscall(pointer: *const u8, length: usize) -> usize;
        pub safe fn write_output(pointer: *const u8, length: usize);
        pub safe fn panic(pointer: *const u8, length: usize) -> !;
    }

    /// `length` must be the length that the host gave for the pending input.
    pub fn copy_input(length: usize) -> Vec<u8> {
        let mut input = Vec::with_capacity(length);
        // SAFETY: the host writes exactly `length` bytes.
        unsafe {
            read_input(input.as_mut_ptr());
            input.set_len(length);
        }
        input
    }
}

#[cfg(not(target_arch = "wasm32"))]
mod imports {
    const MESSAGE: &str = "this operation needs the kernel: run the component with vatwork-testkit";

    pub fn syscall(_: *const u8, _: usize) -> usize {
        panic!("{MESSAGE}")
    }

    pub fn write_output(_: *const u8, _: usize) {
        panic!("{MESSAGE}")
    }

    pub fn panic(_: *const u8, _: usize) -> ! {
        panic!("{MESSAGE}")
    }

    pub fn copy_input(_: usize) -> Vec<u8> {
        panic!("{MESSAGE}")
    }
}

/// Makes a panic trap with its message and source location.
pub(super) fn install_panic_hook() {
    std::panic::set_hook(Box::new(|information| {
        // A panic in the author's `Deserialize` is an ordinary trap.
        super::dispatch::end_argument_decoding();
        let message = information.payload_as_str().unwrap_or_default();
        let text = match information.location() {
            Some(location) => format!("panicked at {location}: {message}"),
            None => format!("panicked: {message}"),
        };
        imports::panic(text.as_ptr(), text.len())
    }));
}

fn read_input<T: DeserializeOwned>(length: usize) -> T {
    super::input::decode_input(&imports::copy_input(length))
}

/// What follows a `Migration`: the object whose record it has, if any, and whether a read of the
/// record might run on another object of the root's kind than the root.
pub(super) type MigrationScope = (Option<LocalName>, bool);

pub(super) fn read_delivery(length: usize) -> (Delivery, Option<MigrationScope>) {
    super::input::decode_extended_input(&imports::copy_input(length))
}

/// Makes the engine return the fuel and the memory that the delivery has used so far.
pub(super) fn mark_decoded_input() {
    // Every earlier input has been read.
    imports::copy_input(0);
}

pub(super) fn write_output(output: &impl Serialize) {
    let bytes = encode_envelope(output);
    imports::write_output(bytes.as_ptr(), bytes.len());
}

/// Available only in `vatwork_describe_defaults`.
#[cold]
pub fn send_default_request<T: DeserializeOwned>(request: DefaultRequest) -> T {
    let request = encode_envelope(&(DefaultRequest::PREFIX, request));
    read_input(imports::syscall(request.as_ptr(), request.len()))
}

fn encode_envelope(envelope: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    append_envelope(envelope, &mut bytes);
    bytes
}

thread_local! {
    static SYSCALL_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// The number of syscalls that this delivery has made.
pub fn get_syscall_count() -> u32 {
    SYSCALL_COUNT.get()
}

#[inline(never)]
pub fn invoke_syscall(syscall: Syscall) -> SyscallResult {
    SYSCALL_COUNT.set(get_syscall_count() + 1);
    let request = encode_envelope(&syscall);
    read_input(imports::syscall(request.as_ptr(), request.len()))
}

pub fn request_name(syscall: Syscall) -> LocalName {
    let SyscallResult::Name(name) = invoke_syscall(syscall) else { report_abi_mismatch() };
    name
}

pub fn request_flag(syscall: Syscall) -> bool {
    let SyscallResult::Flag(flag) = invoke_syscall(syscall) else { report_abi_mismatch() };
    flag
}

pub fn request_record(syscall: Syscall) -> Option<Record> {
    match invoke_syscall(syscall) {
        SyscallResult::Record(record) => Some(record),
        SyscallResult::Absent => None,
        _ => report_abi_mismatch(),
    }
}

#[cold]
pub fn report_abi_mismatch() -> ! {
    panic!("the kernel's input does not match this SDK's version of the guest ABI")
}
