//! Embeds the C sources of the `lua-src` crate, which the demonstration compiles.

use std::{env, error::Error, fs, path::PathBuf, process::Command};

/// `lua-src` does not export its directory, so Cargo is asked for it. A package with only that dependency needs no
/// download, which the whole workspace would.
const MANIFEST: &str = r#"
package = { name = "locator", edition = "2024" }
lib = { path = "unused.rs" }
dependencies = { lua-src = "=551.1.1" }
workspace = {}
"#;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build.rs");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let manifest_path = output_directory.join("Cargo.toml");
    fs::write(&manifest_path, MANIFEST)?;
    let arguments = ["metadata", "--offline", "--format-version=1", "--manifest-path"];
    let output = Command::new(env::var("CARGO")?).args(arguments).arg(manifest_path).output()?;
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let package = packages.find(|package| package["name"] == "lua-src").ok_or("Cargo does not list `lua-src`")?;
    let package_directory = PathBuf::from(package["manifest_path"].as_str().unwrap_or_default()).with_file_name("");

    let mut entries = Vec::new();
    for release in fs::read_dir(package_directory)? {
        let release = release?;
        if release.file_name().to_string_lossy().starts_with("lua-") {
            for file in fs::read_dir(release.path())? {
                let file = file?;
                entries.push(format!(
                    "({:?}, {:?}, include_bytes!({:?}))",
                    release.file_name(),
                    file.file_name(),
                    file.path()
                ));
            }
        }
    }
    entries.sort();
    Ok(fs::write(output_directory.join("lua_sources.rs"), format!("&[{}]", entries.join(",\n")))?)
}
