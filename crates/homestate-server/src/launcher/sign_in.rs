//! The directory's copy of the JWT setting and of the provisioning token. A shard restore compares them with the map
//! of a survivor, which may have missed a change. The admin API changes the setting without the directory, so the copy has
//! the version of its change, and each backup refreshes it.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::ClusterDirectory;
use crate::{
    admin::{AdminClient, AdminError, ClusterConfiguration, Done, Method, SetAuth},
    credentials::{self, Api, PROVISIONING_TOKEN_FILE, TokenHash},
    files,
    sign_in::AuthSetting,
};

const SIGN_IN_FILE: &str = "sign-in.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct SavedAuth {
    auth: Option<AuthSetting>,
    auth_version: Option<u64>,
}

impl SavedAuth {
    /// A restored setting has no version, and precedes every command in the new map.
    fn from_configuration(configuration: &ClusterConfiguration) -> Self {
        Self { auth: configuration.auth.clone(), auth_version: configuration.auth_version.or(Some(0)) }
    }
}

async fn send_auth(client: &AdminClient, setting: &SetAuth) -> Result<Done, AdminError> {
    client.call(Method::PUT, "/v1/admin/cluster/auth", setting).await
}

impl ClusterDirectory {
    /// Changes the accepted JWTs, and saves the setting as the cluster stores it: without private keys.
    pub async fn set_auth(&self, setting: &SetAuth) -> Result<()> {
        let client = self.build_admin_client()?;
        send_auth(&client.begin_command().await?, setting).await?;
        self.write_auth(&client.get_configuration().await?)
    }

    fn write_auth(&self, configuration: &ClusterConfiguration) -> Result<()> {
        let saved = SavedAuth::from_configuration(configuration);
        files::write_private_file(&self.get_path().join(SIGN_IN_FILE), serde_json::to_vec(&saved)?)
    }

    fn read_auth(&self) -> Result<Option<SavedAuth>> {
        let path = self.get_path().join(SIGN_IN_FILE);
        path.try_exists()?.then(|| credentials::read_json(&path)).transpose()
    }

    /// Saves the JWT setting of `configuration`, which must be current, if the directory has another setting or version.
    /// A cluster's restore keeps the setting, and restarts the map's versions.
    pub(super) fn refresh_auth(&self, configuration: &ClusterConfiguration) -> Result<()> {
        let current = SavedAuth::from_configuration(configuration);
        let is_current = self.read_auth()?.map_or(current.auth.is_none(), |saved| saved == current);
        if is_current { Ok(()) } else { self.write_auth(configuration) }
    }

    /// Returns the saved JWT setting if the map of `configuration` has another, and may precede it.
    fn find_missed_auth(&self, configuration: &ClusterConfiguration) -> Result<Option<SetAuth>> {
        let is_missed = |saved: &SavedAuth| {
            saved.auth != configuration.auth
                && saved.auth_version.is_none_or(|version| configuration.auth_version <= Some(version))
        };
        Ok(self.read_auth()?.filter(is_missed).map(|saved| SetAuth { auth: saved.auth }))
    }

    /// Copies the token, if there is one, to the cluster directory that is about to be created at `path`.
    pub(super) fn copy_provisioning_token(&self, path: &std::path::Path) -> Result<()> {
        let source = self.get_path().join(PROVISIONING_TOKEN_FILE);
        if source.try_exists()? {
            files::write_private_file(&path.join(PROVISIONING_TOKEN_FILE), files::read_text(&source)?)?;
        }
        Ok(())
    }

    fn read_provisioning_hash(&self) -> Result<Option<TokenHash>> {
        let path = self.get_path().join(PROVISIONING_TOKEN_FILE);
        let token = path.try_exists()?.then(|| credentials::read_token(&path)).transpose()?;
        Ok(token.map(|token| TokenHash::compute(token.as_bytes())))
    }

    /// Fails if the cluster has an earlier JWT setting or another provisioning token than this directory.
    pub(super) fn check_sign_in(&self, configuration: &ClusterConfiguration, is_whole_cluster: bool) -> Result<()> {
        ensure!(
            self.find_missed_auth(configuration)?.is_none(),
            "the cluster accepts other JWTs than this directory's {SIGN_IN_FILE}; `cluster set-auth` replaces both"
        );
        match self.read_provisioning_hash()? {
            Some(_) => self.check_secrets(configuration, is_whole_cluster, &[Api::Provisioning]),
            None => Ok(()),
        }
    }

    /// Gives the cluster this directory's provisioning token, and its JWT setting unless the cluster's is later. It ignores the confirmations.
    pub(super) async fn reset_sign_in(&self) -> Result<()> {
        let client = self.build_admin_client()?;
        let configuration = client.get_configuration().await?;
        if let Some(saved) = self.find_missed_auth(&configuration)? {
            let result = send_auth(&client.begin_command().await?, &saved).await;
            let _ = self.check_committed(result, |configuration| configuration.auth == saved.auth).await?;
        }
        let hashes = Vec::from_iter(self.read_provisioning_hash()?);
        if !hashes.is_empty() && hashes != configuration.provisioning_tokens {
            let _ = self.set_accepted_tokens(&client.begin_command().await?, Api::Provisioning, &hashes).await?;
        }
        Ok(())
    }
}
