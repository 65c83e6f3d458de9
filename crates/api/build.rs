//! Compiles the published `.proto` files without a system `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let proto_directory = "../../proto";
    println!("cargo::rerun-if-changed={proto_directory}");
    let descriptors = protox::compile(["vatwork/v1/gateway.proto"], [proto_directory])?;
    tonic_prost_build::configure()
        .build_server(false)
        .btree_map(".")
        .bytes(".vatwork.v1.Request.put_module")
        .bytes(".vatwork.v1.Response.module")
        .boxed(".vatwork.v1.SessionRequest.key_check")
        // Boxing the usual variant would cost an allocation for each call.
        .enum_attribute(".vatwork.v1.Request.body", "#[allow(clippy::large_enum_variant)]")
        .extern_path(".vatwork.v1.ClientFrame", "crate::proto::ClientFrame")
        .compile_fds(descriptors)?;
    Ok(())
}
