//! Small configuration and credential files.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use anyhow::{Context, Result};

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        fs::create_dir_all(directory)?;
        let temporary_path = path.with_extension(format!("{:016x}.tmp", rand::random::<u64>()));
        let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        fs::File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    Ok(homestate_api::input::read_text_file(path)?)
}

pub fn read_toml<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}
