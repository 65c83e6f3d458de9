//! Pins the encodings whose types are public.

use vatwork_pins::Pins;
use vatwork_types::{
    ShardId,
    abi::{Completion, Delivery, IMPORT_MODULE, Manifest, Syscall, SyscallResult, layout::Layouts},
    backup::{BackupRequest, BackupResponse},
    state::{Write, WriteSet},
};

/// Modules are stored, so the guest ABI has the rules of stored data.
#[test]
fn guest_encodings_are_pinned() {
    let mut pins = Pins::default();
    pins.add_text("import module", IMPORT_MODULE);
    pins.add_stored::<Manifest>("manifest");
    pins.add_stored::<Layouts>("layouts");
    pins.add_stored::<Delivery>("delivery");
    pins.add_stored::<Syscall>("syscall");
    pins.add_stored::<SyscallResult>("result of a syscall");
    pins.add_stored::<Completion>("completion");
    pins.assert_pinned("guest");
}

#[test]
fn write_set_encodings_are_pinned() {
    let (mut pins, mut write_set) = (Pins::default(), WriteSet::default());
    write_set.push(Write::Put { key: b"key", value: b"value" });
    pins.add_bytes("write set", write_set.as_bytes());
    pins.add_stored::<Write<'_>>("write");
    pins.add_stored::<(ShardId, BackupRequest)>("backup request");
    pins.add_stored::<BackupResponse>("backup response");
    pins.assert_pinned("write-sets");
}
