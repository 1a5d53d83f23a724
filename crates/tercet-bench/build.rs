//! Generates the gRPC and Cap'n Proto stubs. The latter needs the `capnp` compiler.

use tonic_build::manual::{Builder, Method, MethodBuilder, Service};

fn main() {
    let service = Service::builder()
        .name("Bench")
        .package("bench")
        .method(declare_method("echo", "Echo", "Payload", "Payload").build())
        .method(declare_method("invoke", "Invoke", "Payload", "Payload").build())
        .method(declare_method("upload", "Upload", "Payload", "Length").client_streaming().build())
        .method(declare_method("download", "Download", "Length", "Payload").server_streaming().build())
        .build();
    Builder::new().compile(&[service]);
    capnpc::CompilerCommand::new()
        .file("bench.capnp")
        .run()
        .expect("compiling bench.capnp needs the capnp compiler (Debian package capnproto)");
    println!("cargo:rerun-if-changed=bench.capnp");
}

fn declare_method(name: &str, route: &str, input_type: &str, output_type: &str) -> MethodBuilder {
    Method::builder()
        .name(name)
        .route_name(route)
        .input_type(format!("crate::systems::tonic::{input_type}"))
        .output_type(format!("crate::systems::tonic::{output_type}"))
        .codec_path("tonic_prost::ProstCodec")
}
