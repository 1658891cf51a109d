//! Compiles `src/intercept.c` to the shared library that `install_library` writes out.

use std::env;
use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=src/intercept.c");
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("intercept.so");
    let is_supported = env::var("TARGET").is_ok_and(|target| target.ends_with("linux-gnu"))
        && env::var("CARGO_CFG_TARGET_POINTER_WIDTH").is_ok_and(|width| width == "64");
    if !is_supported {
        // `install_library` reports an empty library as an unsupported platform.
        return std::fs::write(library, []).expect("OUT_DIR is writable");
    }
    let mut command = cc::Build::new().opt_level(2).pic(true).warnings(true).get_compiler().to_command();
    command.args(["-shared", "src/intercept.c", "-ldl", "-lpthread", "-o"]).arg(library);
    let status = command.status().expect("the C compiler can be started");
    assert!(status.success(), "{command:?} failed with {status}");
}
