//! Keeps the result of a workload's setup, so that later runs copy it instead of generating it.
//!
//! An entry has the stopped cluster, the device stores, the histories and the runner's own state of each household.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};

use super::arguments::WorkloadArguments;

/// The directory of one saved setup.
#[derive(Clone, Debug)]
pub struct SetupEntry(pub PathBuf);

/// How a run gets its households.
#[derive(Clone, Debug)]
pub enum SetupMode {
    Generate,
    /// Generates them, saves them and ends before the measured phase.
    Save(SetupEntry),
    Restore(SetupEntry),
}

impl SetupEntry {
    /// Returns the entry of this workload and this build of the runner. Its name also covers the boot, because a history
    /// has times of the monotonic clock.
    pub fn locate(cache_directory: &Path, arguments: &WorkloadArguments) -> Result<Self> {
        let mut checksums = Vec::new();
        for path in [&arguments.workload, &std::env::current_exe()?, Path::new("/proc/sys/kernel/random/boot_id")] {
            let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            checksums.push(format!("{:08x}", crc32fast::hash(&bytes)));
        }
        let size = if arguments.multi_machine { "multi-machine" } else { "local" };
        Ok(Self(cache_directory.join(format!("{size}-{}-{}", arguments.scale, checksums.join("-")))))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub fn write_state(&self, name: &str, state: &impl Serialize) -> Result<()> {
        let path = self.0.join(name).with_extension("state");
        fs::write(&path, postcard::to_stdvec(state)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_state<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let path = self.0.join(name).with_extension("state");
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        postcard::from_bytes(&bytes).with_context(|| format!("{} is invalid", path.display()))
    }
}

/// Copies a file or a directory with its permissions. It shares the blocks where the file system can.
pub fn copy_tree(source: &Path, destination: &Path) -> Result<()> {
    let mut command = Command::new("cp");
    let status = command
        .args(["--archive", "--reflink=auto", "--no-target-directory", "--"])
        .arg(source)
        .arg(destination)
        .status();
    ensure!(
        status.context("cannot start cp")?.success(),
        "cannot copy {} to {}",
        source.display(),
        destination.display()
    );
    Ok(())
}

/// As [`copy_tree`], with one thread for each node.
pub fn copy_cluster(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir(destination)?;
    fs::set_permissions(destination, fs::metadata(source)?.permissions())?;
    let entries = fs::read_dir(source)?.collect::<Result<Vec<_>, _>>()?;
    std::thread::scope(|scope| {
        let copy_entry =
            |entry: fs::DirEntry| scope.spawn(move || copy_tree(&entry.path(), &destination.join(entry.file_name())));
        let threads: Vec<_> = entries.into_iter().map(copy_entry).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a copy does not panic"))
    })
}
