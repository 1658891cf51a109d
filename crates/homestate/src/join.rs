//! Redeeming an invite. A join that is interrupted at any point can be repeated, and enrolls one device.
//!
//! The device id derives from the device's key, and the cloud answers a known key with its existing record. So the
//! key is durable, in a file of its own, before the first request leaves. The file is removed once the store has it.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use homestate_core as core;
use homestate_net::{DeviceKey, Invite};

use crate::{
    Device, Error, LeafSubscription, Options, Result, Store,
    network::{self, Enrollment, build_credentials_error},
    platform::{build_private_options, rename_file, sync_directory},
};

/// The keys that an unfinished join has sent, each with the hash of the invite for which it was generated.
const PENDING_KEYS_FILE: &str = "join.keys";
/// The hash of the invite that created the store.
const INVITE_DOCUMENT: &str = "joined_invite";
/// The policy at the time of the join.
pub(crate) const INITIAL_POLICY_DOCUMENT: &str = "initial_policy";

type PendingKeys = Vec<([u8; 32], DeviceKey)>;

pub(crate) async fn join_household(directory: &Path, name: &str, invite: &Invite, options: Options) -> Result<Device> {
    let (path, invite_hash) = (directory.join(PENDING_KEYS_FILE), invite.secret.compute_hash());
    options.leaf.iter().try_for_each(LeafSubscription::validate)?;
    // An invite works once, so a directory that cannot take the store must fail first.
    let device = match Store::prepare_directory(directory) {
        Err(error @ Error::AlreadyJoined { .. }) => {
            let device = Device::open(directory, options)?;
            let joined_hash = device.read(|transaction| transaction.read_document(INVITE_DOCUMENT))?;
            let is_unfinished = path.exists() && device.get_household_id() == invite.household;
            (joined_hash == Some(invite_hash) || is_unfinished).then_some(device).ok_or(error)?
        }
        result => {
            result?;
            let (enrollment, leader_address, policy) = enroll_pending_key(&path, name, invite, &options).await?;
            let directory = directory.to_owned();
            network::run_blocking(move || {
                let device = Device::from_store(enrollment.create_store(&directory, policy, &options)?, options)?;
                leader_address.into_iter().for_each(|address| device.context.initialize_leader_address(address));
                enrollment.save(&device.context).map(|()| device)
            })
            .await?
        }
    };
    network::run_blocking(move || {
        device.write(|transaction| transaction.write_document(INVITE_DOCUMENT, &invite_hash))?;
        if path.exists() {
            fs::remove_file(path)?;
        }
        Ok(device)
    })
    .await
}

/// Tries the keys of earlier attempts first, because one of them may be enrolled already. The cloud refuses such a
/// key if its device was removed, or if `invite` is for another member or role.
async fn enroll_pending_key(
    path: &Path,
    name: &str,
    invite: &Invite,
    options: &Options,
) -> Result<(Enrollment, Option<String>, Option<Vec<u8>>)> {
    let (mut keys, invite_hash) = (read_pending_keys(path)?, invite.secret.compute_hash());
    if keys.iter().all(|(hash, _)| *hash != invite_hash) {
        keys.push((invite_hash, DeviceKey::generate().map_err(build_credentials_error)?));
        write_pending_keys(path, &keys)?;
    }
    let (_, last_key) = keys.pop().expect("the invite has a key");
    for (_, key) in keys {
        match network::enroll(invite, name, key, options).await {
            Err(Error::Core(core::Error::PermissionDenied(_))) => {}
            result => return result,
        }
    }
    network::enroll(invite, name, last_key, options).await
}

fn read_pending_keys(path: &Path) -> Result<PendingKeys> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(postcard::from_bytes(&result?)?),
    }
}

/// Also syncs the directories above the store, any of which this join may have created.
fn write_pending_keys(path: &Path, keys: &PendingKeys) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = build_private_options().truncate(true).open(&temporary_path)?;
    file.write_all(&postcard::to_stdvec(keys)?)?;
    file.sync_all()?;
    rename_file(temporary_path, path)?;
    for directory in fs::canonicalize(path)?.ancestors().skip(1) {
        match sync_directory(directory) {
            // This join has created no entry in a directory that it cannot read or that is read-only.
            Err(error) if is_foreign_directory(&error) => break,
            result => result?,
        }
    }
    Ok(())
}

fn is_foreign_directory(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput)
}
