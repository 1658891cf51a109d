//! The cluster directory's part in sign-in: the command that sets the accepted JWTs, and the provisioning token.

use std::path::Path;

use anyhow::Result;

use super::ClusterDirectory;
use crate::{
    admin::{Done, Method, SetAuth},
    credentials::{self, PROVISIONING_TOKEN_FILE, TokenHash},
    files,
};

impl ClusterDirectory {
    /// Changes the accepted JWTs.
    pub async fn set_auth(&self, setting: &SetAuth) -> Result<()> {
        let client = self.build_admin_client()?.begin_command().await?;
        Ok(client.call::<Done>(Method::PUT, "/v1/admin/cluster/auth", setting).await.map(drop)?)
    }

    fn read_provisioning_token(&self) -> Result<Option<String>> {
        let path = self.get_path().join(PROVISIONING_TOKEN_FILE);
        path.try_exists()?.then(|| credentials::read_token(&path)).transpose()
    }

    pub fn read_provisioning_hash(&self) -> Result<Option<TokenHash>> {
        Ok(self.read_provisioning_token()?.map(|token| TokenHash::compute(token.as_bytes())))
    }

    /// Copies the token, if there is one, to the cluster directory that is about to be created at `path`.
    pub(super) fn copy_provisioning_token(&self, path: &Path) -> Result<()> {
        let write_token = |token| files::write_private_file(&path.join(PROVISIONING_TOKEN_FILE), token);
        self.read_provisioning_token()?.map_or(Ok(()), write_token)
    }
}
