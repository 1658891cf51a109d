//! The guard files that only an earlier release has used. No holder index lists them, and they name no device.

use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use homestate_core::escrow::HolderId;

use super::{
    GuardLocation,
    slots::{read_contents, read_download_count},
};
use crate::{Store, store::find_store_device};

#[derive(Default)]
pub(super) struct UnindexedHolders {
    /// Each has a store of this device in another directory.
    pub copies: Vec<HolderId>,
    /// Their stores were deleted or overwritten, so they may be of any device.
    pub orphans: Vec<HolderId>,
}

impl UnindexedHolders {
    /// Most files are of other devices, so it takes no lock and skips what it cannot read.
    pub fn find(store: &Store, own_holder: HolderId, locations: &[GuardLocation]) -> Self {
        let (own_directory, mut holders) =
            (store.get_directory().and_then(|path| path.canonicalize().ok()), Self::default());
        let directories = locations.iter().filter_map(|location| fs::read_dir(location.0.as_ref()?).ok());
        for entry in directories.flatten().flatten() {
            let holder = entry.file_name().to_str().and_then(|name| u64::from_str_radix(name, 16).ok()).map(HolderId);
            let Some(holder) = holder.filter(|holder| *holder != own_holder) else { continue };
            let Some(bytes) = read_store_directory(&entry.path()) else { continue };
            let directory = Path::new(OsStr::from_bytes(&bytes));
            match find_store_device(directory).filter(|_| Some(directory) != own_directory.as_deref()) {
                Some(device) if device == store.get_principal().device => holders.copies.push(holder),
                Some(_) => {}
                None => holders.orphans.push(holder),
            }
        }
        holders
    }
}

/// Returns `None` for a guard with a download count, which no earlier release writes.
fn read_store_directory(guard_path: &Path) -> Option<Vec<u8>> {
    let file = File::open(guard_path).ok().filter(|file| read_download_count(file).is_ok_and(|count| count == 0))?;
    read_contents(&file).ok()?.slot?.directory
}
