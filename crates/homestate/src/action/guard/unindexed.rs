//! The guard files that only an earlier release has used. No holder index lists them, and they name no device.

use std::{
    collections::HashSet,
    fs::{self, File},
    path::Path,
};

use homestate_core::{contract::Fingerprint, escrow::HolderId};

use super::{
    GuardLocation,
    directory::parse_holder,
    slots::{Slot, has_download_count, read_contents},
};
use crate::{Store, platform::decode_path, store::find_store_device};

/// The guard of a store that was deleted or overwritten, and so may be of any device.
pub(super) struct Orphan {
    pub holder: HolderId,
    pub entries: HashSet<Fingerprint>,
}

#[derive(Default)]
pub(super) struct UnindexedHolders {
    /// Each has a store of this device in another directory.
    pub copies: Vec<HolderId>,
    pub orphans: Vec<Orphan>,
}

impl UnindexedHolders {
    /// Most files are of other devices, so it takes no lock and skips what it cannot read.
    pub fn find(store: &Store, own_holder: HolderId, locations: &[GuardLocation]) -> Self {
        let (own_directory, mut holders) =
            (store.get_directory().and_then(|path| path.canonicalize().ok()), Self::default());
        let directories = locations.iter().filter_map(|location| fs::read_dir(location.0.as_ref()?).ok());
        for entry in directories.flatten().flatten() {
            let holder = entry.file_name().to_str().and_then(parse_holder);
            let Some(holder) = holder.filter(|holder| *holder != own_holder) else { continue };
            let Some(Slot { directory: Some(bytes), state, .. }) = read_earlier_slot(&entry.path()) else {
                continue;
            };
            let directory = &*decode_path(&bytes);
            match find_store_device(directory).filter(|_| Some(directory) != own_directory.as_deref()) {
                Some(device) if device == store.get_principal().device => holders.copies.push(holder),
                Some(_) => {}
                None => holders.orphans.push(Orphan { holder, entries: HashSet::from_iter(state.commits) }),
            }
        }
        holders
    }
}

/// Returns `None` for a guard with a download count, which no earlier release writes.
fn read_earlier_slot(guard_path: &Path) -> Option<Slot> {
    let file = File::open(guard_path).ok().filter(|file| matches!(has_download_count(file), Ok(false)))?;
    read_contents(&file).ok()?.slot
}
