//! The part of `protobuf-build` that the build script of `raft-proto` 0.7 calls, on a parser written in Rust.
//!
//! The original runs a bundled `protoc`, which has no binary for macOS on ARM.

use std::{env, fs, path::PathBuf};

use protobuf_codegen_pure::{Codegen, Customize};

#[derive(Default)]
pub struct Builder {
    proto_directory: PathBuf,
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.proto_directory = directory.into();
        self
    }

    /// The parser has the only imported file, `rustproto.proto`, built in.
    pub fn includes(&mut self, _directories: &[String]) -> &mut Self {
        self
    }

    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    pub fn generate(&self) {
        let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("protos");
        fs::create_dir_all(&output_directory).expect("OUT_DIR is writable");
        fs::write(output_directory.join("mod.rs"), "pub mod eraftpb;").expect("OUT_DIR is writable");
        Codegen::new()
            .out_dir(&output_directory)
            .include(&self.proto_directory)
            .input(self.proto_directory.join("eraftpb.proto"))
            .customize(Customize { carllerche_bytes_for_bytes: Some(true), ..Customize::default() })
            .run()
            .expect("eraftpb.proto is valid");
    }
}
