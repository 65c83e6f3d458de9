//! Pins every encoding of the kernel.

use bytes::Bytes;
use vatwork_abi::{ModuleHash, NameKind};
use vatwork_pins::Pins;
use vatwork_types::{ComponentId, Epoch, ShardId, TokenId, session::CommandId};

use super::{
    KeyPart,
    conversions::SHARD_FORMAT,
    rows::{Lane, SweepPhase},
    schema::add_table_pins,
};
use crate::{
    channels::frame::{Frame, Item},
    forced_recovery::Comparison,
    identity::{HolderId, Identity, ObjectId, PromiseId, Sender},
    names::compose_name,
};

#[test]
fn encodings_are_pinned() {
    let mut pins = Pins::default();
    add_table_pins(&mut pins);
    add_key_part_pins(&mut pins);
    pins.add_stored::<Item>("table 21 item");
    pins.add_stored::<crate::streams::NumberedEvent>("table 164 event");
    pins.add_transient::<Frame<Bytes>>("frame");
    pins.add_transient::<Comparison>("comparison");
    pins.add_group_conversions(SHARD_FORMAT);
    pins.assert_pinned("kernel");
}

/// The fields of each sample differ, so that a swap changes its bytes.
fn add_key_part_pins(pins: &mut Pins) {
    fn add_sample(pins: &mut Pins, name: &str, part: impl KeyPart) {
        let mut bytes = Vec::new();
        part.write_to(&mut bytes);
        pins.add_bytes(&format!("key part {name}"), &bytes);
    }
    let holder = HolderId { kind: crate::identity::HolderKind::Session, epoch: 300, counter: 2 };
    let owner = ComponentId { shard: ShardId(3), epoch: Epoch(400), counter: 5 };
    let promise = PromiseId { shard: ShardId(6), is_monitor: true, epoch: 700, counter: 8 };
    let name = compose_name(NameKind::Timer, 9, 1000, 11);
    let sender = Sender { shard: ShardId(12), holder };
    add_sample(pins, "u64", (239_u64, 240_u64, 0x01_0203_u64, u64::MAX));
    add_sample(pins, "u32", u32::MAX);
    add_sample(pins, "bytes", vec![0_u8, 255]);
    add_sample(pins, "String", "key".to_owned());
    add_sample(pins, "ShardId", ShardId(300));
    add_sample(pins, "TokenId", TokenId(300));
    add_sample(pins, "ModuleHash", ModuleHash(std::array::from_fn(|index| index as u8)));
    add_sample(pins, "HolderId", holder);
    add_sample(pins, "ComponentId", owner);
    add_sample(pins, "PromiseId", promise);
    add_sample(pins, "LocalName", name);
    add_sample(pins, "Sender", sender);
    add_sample(pins, "Lane", Lane::Messages(sender));
    add_sample(pins, "SweepPhase", SweepPhase::Entries);
    add_sample(pins, "Identity::Object", Identity::Object(ObjectId { owner, name }));
    add_sample(pins, "Identity::Promise", Identity::Promise(promise));
    add_sample(pins, "CommandId::Sequence", CommandId::Sequence(300));
    add_sample(pins, "CommandId::Key", CommandId::Key("key".to_owned()));
    pins.add_text("counter of a name", &name.counter.to_string());
}
