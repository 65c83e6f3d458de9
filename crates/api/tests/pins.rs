//! Pins the gRPC protocol. Clients outlive a build, so nothing in it can be removed or changed.

use vatwork_pins::Pins;

#[test]
fn encodings_are_pinned() {
    let proto_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../proto");
    let files = protox::compile(["vatwork/v1/gateway.proto"], [proto_directory]).unwrap().file;
    let mut pins = Pins::default();
    let mut enums = Vec::from_iter(files.iter().flat_map(|file| &file.enum_type));
    let mut messages = Vec::from_iter(
        files.iter().flat_map(|file| &file.message_type).map(|message| (String::new(), message)),
    );
    while let Some((prefix, message)) = messages.pop() {
        let name = format!("{prefix}{}.", message.name());
        for field in &message.field {
            let oneof = field.oneof_index.map(|index| message.oneof_decl[index as usize].name());
            let layout = format!(
                "{} {:?} {:?}{} oneof:{}",
                field.number(),
                field.label(),
                field.r#type(),
                field.type_name(),
                oneof.unwrap_or_default()
            );
            pins.add_text(&format!("{name}{}", field.name()), &layout);
        }
        enums.extend(&message.enum_type);
        messages.extend(message.nested_type.iter().map(|nested| (name.clone(), nested)));
    }
    for definition in enums {
        for value in &definition.value {
            let root = format!("{}.{}", definition.name(), value.name());
            pins.add_text(&root, &value.number().to_string());
        }
    }
    for service in files.iter().flat_map(|file| &file.service) {
        for method in &service.method {
            let (input, output) = (method.input_type(), method.output_type());
            let streams = (method.client_streaming(), method.server_streaming());
            let root = format!("{}.{}", service.name(), method.name());
            pins.add_text(&root, &format!("{input} {output} streams:{streams:?}"));
        }
    }
    pins.assert_pinned("grpc");
}
