//! The directory's copy of the JWT setting and of the provisioning token. A shard restore compares them with the map
//! of a survivor, which may have missed a change.

use anyhow::{Result, ensure};

use super::ClusterDirectory;
use crate::{
    admin::{AdminClient, AdminError, ClusterConfiguration, Done, Method, SetAuth},
    credentials::{self, Api, PROVISIONING_TOKEN_FILE, TokenHash},
    files,
};

const SIGN_IN_FILE: &str = "sign-in.json";

async fn send_auth(client: &AdminClient, setting: &SetAuth) -> Result<Done, AdminError> {
    client.call(Method::PUT, "/v1/admin/cluster/auth", setting).await
}

impl ClusterDirectory {
    /// Changes the accepted JWTs, and saves the setting as the cluster stores it: without private keys.
    pub async fn set_auth(&self, setting: &SetAuth) -> Result<()> {
        let client = self.build_admin_client()?;
        send_auth(&client.begin_command().await?, setting).await?;
        let stored = SetAuth { auth: client.get_configuration().await?.auth };
        files::write_private_file(&self.get_path().join(SIGN_IN_FILE), serde_json::to_vec(&stored)?)
    }

    fn read_auth(&self) -> Result<Option<SetAuth>> {
        let path = self.get_path().join(SIGN_IN_FILE);
        path.try_exists()?.then(|| credentials::read_json(&path)).transpose()
    }

    fn read_provisioning_hash(&self) -> Result<Option<TokenHash>> {
        let path = self.get_path().join(PROVISIONING_TOKEN_FILE);
        let token = path.try_exists()?.then(|| credentials::read_token(&path)).transpose()?;
        Ok(token.map(|token| TokenHash::compute(token.as_bytes())))
    }

    /// Fails if the cluster has another JWT setting or provisioning token than this directory.
    pub(super) fn check_sign_in(&self, configuration: &ClusterConfiguration, is_whole_cluster: bool) -> Result<()> {
        ensure!(
            self.read_auth()?.is_none_or(|saved| saved.auth == configuration.auth),
            "the cluster accepts other JWTs than this directory's {SIGN_IN_FILE}; `cluster set-auth` replaces both"
        );
        match self.read_provisioning_hash()? {
            Some(_) => self.check_secrets(configuration, is_whole_cluster, &[Api::Provisioning]),
            None => Ok(()),
        }
    }

    /// Gives the cluster this directory's JWT setting and provisioning token. It ignores the confirmations.
    pub(super) async fn reset_sign_in(&self) -> Result<()> {
        let client = self.build_admin_client()?;
        let configuration = client.get_configuration().await?;
        if let Some(saved) = self.read_auth()?.filter(|saved| saved.auth != configuration.auth) {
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
