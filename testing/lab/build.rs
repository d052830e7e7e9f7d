//! Compiles `preload/lib.rs` into a shared library, which the lab embeds. Cargo cannot yet depend on a shared library's
//! file.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=preload");
    let [rustc, target, out_dir] = ["RUSTC", "TARGET", "OUT_DIR"].map(|name| env::var(name).expect("cargo sets it"));
    let status = Command::new(rustc)
        .args(["preload/lib.rs", "--edition=2024", "--crate-type=cdylib", "--target", &target])
        .args(["-Copt-level=s", "-Cpanic=abort", "-Cstrip=symbols", "-Ctarget-feature=-crt-static"])
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .args(["-o", &format!("{out_dir}/preload.so")])
        .status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile preload/lib.rs");
}
