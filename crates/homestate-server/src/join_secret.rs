//! One string from which a node starts, in place of a copy of `nodes/<id>/`.
//!
//! It holds that directory's configuration and credentials, so it identifies one node and cannot create another. It
//! lacks the [marker of a new cluster](crate::bootstrap): a secret outlives every disk.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};

use crate::{config::Config, credentials::NodeSecrets, files, launcher::check_zone, restart};

/// Its number is the format version.
const PREFIX: &str = "homestate-join-1.";
/// The secret or a flag decides them.
const FIXED_FIELDS: [&str; 5] = ["format_version", "data_directory", "credentials_directory", "node", "cluster"];

#[derive(Serialize, Deserialize)]
struct JoinSecret {
    /// The text of `node.toml`.
    config: String,
    secrets: NodeSecrets,
}

pub struct JoinOptions {
    pub secret_file: PathBuf,
    pub data_directory: PathBuf,
    /// Replaces the zone in the secret, and its region only if it names one.
    pub zone: Option<String>,
    /// A TOML file with fields of `node.toml`, which replace those in the secret.
    pub settings_file: Option<PathBuf>,
}

/// Returns the secret of the node whose configuration is at `config_path`.
pub(crate) fn encode_join_secret(config_path: &Path) -> Result<String> {
    let secrets = NodeSecrets::load_configured(&Config::load(config_path)?)?;
    let bytes = serde_json::to_vec(&JoinSecret { config: files::read_text(config_path)?, secrets })?;
    Ok(format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes)))
}

/// The error quotes nothing of `text`.
fn decode_join_secret(text: &str) -> Result<JoinSecret> {
    let text: String = text.split_whitespace().collect();
    let encoded = text.strip_prefix(PREFIX).with_context(|| format!("it does not start with {PREFIX:?}"))?;
    let secret = URL_SAFE_NO_PAD.decode(encoded).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    secret.context("it is truncated or damaged")
}

/// Relative paths in the configuration start at the directory of the settings, or else at that of the secret.
pub fn load_join_secret(options: &JoinOptions) -> Result<(Config, NodeSecrets)> {
    let secret_file = &options.secret_file;
    let JoinSecret { config, secrets } = decode_join_secret(&restart::read_join_secret(secret_file)?)
        .with_context(|| format!("{} is not the output of `cluster show-join-secret`", secret_file.display()))?;
    let source = options.settings_file.as_ref().unwrap_or(secret_file);
    let settings = options.settings_file.as_deref().map(files::read_toml).transpose()?.unwrap_or_default();
    let mut config = apply_settings(&config, settings).with_context(|| format!("{} is invalid", source.display()))?;
    if let Some(zone) = &options.zone {
        check_zone(zone)?;
        config.node.zone = replace_zone(&config.node.zone, zone);
    }
    config.data_directory = std::path::absolute(&options.data_directory)?;
    config.credentials_directory = std::path::absolute(secret_file)?;
    secrets.check_identity(config.node.id).with_context(|| format!("{} is invalid", secret_file.display()))?;
    Ok((config.resolve_paths(source)?, secrets))
}

fn replace_zone(previous: &str, zone: &str) -> String {
    match previous.split_once('/') {
        Some((region, _)) if !zone.contains('/') => format!("{region}/{zone}"),
        _ => zone.to_owned(),
    }
}

/// A table of `settings` is merged into its counterpart, except `webhooks`, from which a target must be removable.
fn apply_settings(config: &str, settings: toml::Table) -> Result<Config> {
    let mut fields: toml::Table = toml::from_str(config)?;
    for (name, value) in settings {
        match (fields.get_mut(&name), value) {
            _ if FIXED_FIELDS.contains(&name.as_str()) => bail!("`{name}` comes from the join secret or a flag"),
            (Some(toml::Value::Table(table)), toml::Value::Table(changes)) if name != "webhooks" => {
                table.extend(changes)
            }
            (_, value) => _ = fields.insert(name, value),
        }
    }
    Ok(fields.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zone_without_a_region_keeps_the_previous_region() {
        let zones = [("eu/a", "b"), ("eu/a", "us/b"), ("a", "b")].map(|(previous, zone)| replace_zone(previous, zone));
        assert_eq!(zones, ["eu/b", "us/b", "b"]);
    }
}
