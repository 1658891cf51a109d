//! The versions of the fleet-wide settings, and the one rule that merges a stored copy into a cluster map.
//!
//! A setting's version is the map version of its last command, plus the map's offset. A merge raises the offset above
//! every stored version, and first fixes the versions that must not rise with it. So a command that ran since the
//! metadata group began or was recreated is later than anything stored, and otherwise the higher version wins. No clock
//! takes part.

use std::collections::BTreeMap;

use homestate_consensus::{ClusterMap, LEADER_ZONES_RECORD};
use homestate_core::{
    Result,
    escrow::Directive,
    system::{self, SystemValue},
};
use serde::{Deserialize, Serialize};

use super::{
    lineage::{SecretHashes, WEBHOOK_SECRETS_RECORD},
    setting::{LOST_ENROLLMENTS_RECORD, SEALED_DIRECTORY_RECORD},
};
use crate::{
    admin::BACKUP_SCHEDULE_RECORD,
    credentials::PROVISIONING_TOKEN_FILE,
    settings::{DIRECTIVE_RECORD, OUTBOX_PAUSED_RECORD},
    sign_in::SIGN_IN_RECORD,
    trust::RETIRED_CREDENTIAL_PREFIX,
};

pub(super) type Records = BTreeMap<String, Vec<u8>>;
type RecordChanges = Vec<(String, Option<Vec<u8>>)>;

/// Only commands and merges may change them.
const VERSIONED_RECORDS: [&str; 8] = [
    DIRECTIVE_RECORD,
    OUTBOX_PAUSED_RECORD,
    SIGN_IN_RECORD,
    PROVISIONING_TOKEN_FILE,
    BACKUP_SCHEDULE_RECORD,
    SEALED_DIRECTORY_RECORD,
    LOST_ENROLLMENTS_RECORD,
    LEADER_ZONES_RECORD,
];
const OFFSET_RECORD: &str = "cluster_state_version_offset";
const FIXED_VERSIONS_RECORD: &str = "fixed_setting_versions";
/// Only in a stored state, and not in one of release 0.4.0 or earlier.
const STORED_VERSIONS_RECORD: &str = "setting_versions";

#[derive(Default, Serialize, Deserialize)]
struct VersionOffset(u64);

impl SystemValue for VersionOffset {}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct FixedVersion {
    /// `version` applies until another command changes the setting.
    command_version: Option<u64>,
    version: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct FixedVersions(BTreeMap<String, FixedVersion>);

impl SystemValue for FixedVersions {}

#[derive(Default, Serialize, Deserialize)]
struct StoredVersions(BTreeMap<String, u64>);

impl SystemValue for StoredVersions {}

fn read_record<T: SystemValue>(records: &Records, key: &str) -> Result<Option<T>> {
    records.get(key).map(|value| system::decode_value(value)).transpose()
}

fn read_offset(map: &ClusterMap) -> Result<u64> {
    Ok(read_record::<VersionOffset>(&map.records, OFFSET_RECORD)?.unwrap_or_default().0)
}

/// Returns 0 for a setting that no command or merge has changed.
fn list_versions(map: &ClusterMap) -> Result<BTreeMap<String, u64>> {
    let (offset, FixedVersions(fixed)) =
        (read_offset(map)?, read_record(&map.records, FIXED_VERSIONS_RECORD)?.unwrap_or_default());
    let get_version = |key: &str| {
        let command_version = map.get_command_version(key);
        let fixed = fixed.get(key).filter(|fixed| fixed.command_version == command_version);
        fixed.map_or(command_version.map_or(0, |version| version + offset), |fixed| fixed.version)
    };
    Ok(VERSIONED_RECORDS.iter().map(|key| (key.to_string(), get_version(key))).collect())
}

/// Reports whether a command has set `key` since the metadata group began or was recreated.
pub(super) fn has_current_command(map: &ClusterMap, key: &str) -> bool {
    map.get_command_version(key).is_some_and(|version| map.is_in_current_incarnation(version))
}

/// Reports whether release 0.5.0 or later has written `stored`.
pub(super) fn has_setting_versions(stored: &Records) -> bool {
    stored.contains_key(STORED_VERSIONS_RECORD)
}

/// Returns the version of the whole of `map`, and the records that [`merge_settings`] reads.
pub(super) fn export_settings(map: &ClusterMap) -> Result<(u64, Records)> {
    let is_exported = |key: &str| {
        VERSIONED_RECORDS.contains(&key) || key == WEBHOOK_SECRETS_RECORD || key.starts_with(RETIRED_CREDENTIAL_PREFIX)
    };
    let mut records: Records = map
        .records
        .iter()
        .filter(|(key, _)| is_exported(key))
        .map(|(key, value)| (key.clone(), value.clone()))
        .collect();
    let versions = system::encode_value(&StoredVersions(list_versions(map)?))?;
    records.insert(STORED_VERSIONS_RECORD.to_owned(), versions.into());
    Ok((map.version + read_offset(map)?, records))
}

/// Returns the changes that merge `stored`, which has the version `state_version`, into `map`, or none if that has it
/// all. Apply them as one command on the version of `map`.
pub(super) fn merge_settings(map: &ClusterMap, state_version: u64, stored: &Records) -> Result<RecordChanges> {
    let (offset, stored_versions) = (read_offset(map)?, read_record::<StoredVersions>(stored, STORED_VERSIONS_RECORD)?);
    let (mut changes, mut fixed, mut has_later_version) = (RecordChanges::new(), BTreeMap::new(), false);
    let mut highest_version = state_version;
    for (key, own_version) in list_versions(map)? {
        let (own_value, stored_value) = (map.records.get(&key), stored.get(&key));
        let stored_version = match &stored_versions {
            Some(StoredVersions(versions)) => versions.get(&key).copied().unwrap_or(0),
            // An earlier release stored only the version of the whole state, and changed settings without a command.
            None if stored_value.is_none() => 0,
            None if own_version == 0 && !map.has_lost_version(state_version.saturating_sub(offset)) => 0,
            None => state_version,
        };
        highest_version = highest_version.max(stored_version);
        let is_current = has_current_command(map, &key);
        let is_stored_later =
            !is_current && (stored_version, stored_value.is_some()) > (own_version, own_value.is_some());
        if !is_current {
            let (command_version, version) = (map.get_command_version(&key), own_version.max(stored_version));
            has_later_version |= version > own_version;
            fixed.insert(key.clone(), FixedVersion { command_version, version });
        }
        let (mut value, replaced) =
            if is_stored_later { (stored_value.cloned(), own_value) } else { (own_value.cloned(), stored_value) };
        if let (DIRECTIVE_RECORD, Some(value), Some(replaced)) = (key.as_str(), &mut value, replaced) {
            *value = supersede_directive(value, replaced)?;
        }
        if value.as_ref() != own_value {
            changes.push((key, value));
        }
    }
    changes.extend(merge_sets(&map.records, stored)?);
    if highest_version > offset + map.get_incarnation_start() {
        changes.push((OFFSET_RECORD.to_owned(), Some(system::encode_value(&VersionOffset(highest_version))?.into())));
    }
    if has_later_version || !changes.is_empty() {
        // As the command's subject, it orders concurrent merges.
        let value = system::encode_value(&FixedVersions(fixed))?;
        changes.insert(0, (FIXED_VERSIONS_RECORD.to_owned(), Some(value.into())));
    }
    Ok(changes)
}

/// Households order directives by a generation from the clock, which may have been ahead for `replaced`.
fn supersede_directive(later: &[u8], replaced: &[u8]) -> Result<Vec<u8>> {
    let (mut later, replaced): (Directive, Directive) = (system::decode_value(later)?, system::decode_value(replaced)?);
    if later != replaced {
        later.generation = later.generation.max(replaced.generation + 1);
    }
    Ok(system::encode_value(&later)?.into())
}

/// The retired credentials and the webhook secrets only grow, so they need no version.
fn merge_sets(own: &Records, stored: &Records) -> Result<RecordChanges> {
    let retired =
        stored.iter().filter(|(key, _)| key.starts_with(RETIRED_CREDENTIAL_PREFIX) && !own.contains_key(*key));
    let mut changes = Vec::from_iter(retired.map(|(key, value)| (key.clone(), Some(value.clone()))));
    let read_secrets =
        |records| read_record::<SecretHashes>(records, WEBHOOK_SECRETS_RECORD).map(Option::unwrap_or_default);
    let (SecretHashes(own_secrets), SecretHashes(stored_secrets)) = (read_secrets(own)?, read_secrets(stored)?);
    if !stored_secrets.is_subset(&own_secrets) {
        let value = system::encode_value(&SecretHashes(&own_secrets | &stored_secrets))?;
        changes.push((WEBHOOK_SECRETS_RECORD.to_owned(), Some(value.into())));
    }
    Ok(changes)
}

#[cfg(test)]
mod tests;
