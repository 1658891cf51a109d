//! Replaces a token or the device issuer in a running cluster and in its directory. Each function may be repeated
//! after an interruption: the new secret is durable here before the cluster gets it.

use anyhow::{Result, ensure};
use homestate_net::CertificateAuthority;

use super::ClusterDirectory;
use crate::{
    admin::{AcceptedTokens, AdminClient, Done, Method, NewDeviceIssuer, RevokeNode},
    credentials::{self, AUTHORITY_FILE, Api, DEVICE_ISSUER_FILE, TokenHash},
    files,
};

impl ClusterDirectory {
    /// Makes the cluster accept a new token beside the current one, and writes it to the token's file. Until
    /// [`Self::finish_token_rotation`], another call changes nothing.
    pub async fn start_token_rotation(&self, api: Api) -> Result<()> {
        let (client, mut operation) = (self.build_admin_client()?, self.begin_operation(api.get_token_file())?);
        let (accepted, current_hash) = self.read_accepted_tokens(&client, api).await?;
        if accepted.len() == 1 || accepted[0] == current_hash {
            let token: String = operation.get_or_choose(async || Ok(credentials::generate_token())).await?;
            let hashes = [current_hash, TokenHash::compute(token.as_bytes())];
            ensure!(
                accepted.len() == 1 || accepted == hashes,
                "another copy of the cluster directory has started a rotation; use its {}",
                api.get_token_file()
            );
            self.set_accepted_tokens(&client, api, &hashes).await?;
            files::write_private_file(&self.get_path().join(api.get_token_file()), token)?;
        }
        operation.finish()
    }

    /// Makes the cluster accept only the token in this directory.
    pub async fn finish_token_rotation(&self, api: Api) -> Result<()> {
        let client = self.build_admin_client()?;
        let (accepted, current_hash) = self.read_accepted_tokens(&client, api).await?;
        let file = api.get_token_file();
        ensure!(accepted.last() == Some(&current_hash), "{file} still holds the old token; start the rotation again");
        self.set_accepted_tokens(&client, api, &[current_hash]).await
    }

    /// Also returns the hash of this directory's token, which is one of them.
    async fn read_accepted_tokens(&self, client: &AdminClient, api: Api) -> Result<(Vec<TokenHash>, TokenHash)> {
        let path = self.get_path().join(api.get_token_file());
        let hash = TokenHash::compute(credentials::read_token(&path)?.as_bytes());
        let accepted = client.get_configuration().await?.get_token_hashes(api).to_vec();
        ensure!(accepted.contains(&hash), "the cluster does not accept {}; use a current copy", path.display());
        Ok((accepted, hash))
    }

    async fn set_accepted_tokens(&self, client: &AdminClient, api: Api, hashes: &[TokenHash]) -> Result<()> {
        let path = format!("/v1/admin/cluster/tokens/{}", api.get_name());
        client.call::<Done>(Method::PUT, &path, &AcceptedTokens { hashes: hashes.to_vec() }).await?;
        self.list_credentials_directories().try_for_each(|node| credentials::save_token_hashes(&node, api, hashes))
    }

    /// Gives the cluster a new key for device certificates. The previous key's certificates can only be renewed,
    /// and only by the devices that their households list.
    pub async fn replace_device_issuer(&self) -> Result<()> {
        let (path, mut operation) =
            (self.get_path().join(AUTHORITY_FILE), self.begin_operation("replace-device-issuer")?);
        let generate = async || Ok(credentials::read_json::<CertificateAuthority>(&path)?.replace_device_issuer()?);
        let authority = operation.get_or_choose(generate).await?;
        self.send_device_issuer(&authority).await?;
        files::write_private_file(&path, serde_json::to_vec(&authority)?)?;
        for node in self.list_credentials_directories() {
            files::write_private_file(&node.join(DEVICE_ISSUER_FILE), serde_json::to_vec(authority.device_issuer())?)?;
        }
        operation.finish()
    }

    async fn send_device_issuer(&self, authority: &CertificateAuthority) -> Result<Done> {
        let body = NewDeviceIssuer { issuer: authority.device_issuer().clone() };
        Ok(self.build_admin_client()?.call(Method::PUT, "/v1/admin/cluster/device-issuer", &body).await?)
    }

    /// Makes every node refuse `node` at once. The request never goes to that node.
    pub async fn revoke_node(&mut self, node: crate::NodeId, force: bool) -> Result<()> {
        let (client, path) =
            (self.build_admin_client()?.exclude_node(node), format!("/v1/admin/cluster/nodes/{node}/revoke"));
        client.call::<Done>(Method::POST, &path, &RevokeNode { force }).await?;
        self.refresh_nodes(&client).await.map(drop)
    }

    /// Call it before a restore. Nodes that have lost every disk start from the files on their hosts, and would accept
    /// a replaced token or issuer, or a revoked node, again. It refuses in the first cases and repeats the revocations.
    pub async fn prepare_restore(&self) -> Result<()> {
        let (client, authority_path) = (self.build_admin_client()?, self.get_path().join(AUTHORITY_FILE));
        let configuration = client.get_configuration().await?;
        let describe = |file: &str| {
            format!(
                "the cluster does not use this directory's {file}; if the directory is current, create the nodes again \
                 with `cluster init --from`"
            )
        };
        if authority_path.exists() {
            let authority: CertificateAuthority = credentials::read_json(&authority_path)?;
            ensure!(*authority.trust_root() == configuration.trust_root, describe(AUTHORITY_FILE));
        }
        if let Ok(token) = self.read_service_token() {
            let is_accepted = configuration.service_tokens.contains(&TokenHash::compute(token.as_bytes()));
            ensure!(is_accepted, describe(Api::Service.get_token_file()));
        }
        for node in self.manifest.revoked_nodes.iter().filter(|node| !configuration.revoked_nodes.contains(node)) {
            let is_member = configuration.nodes.iter().any(|member| member.id == *node);
            ensure!(!is_member, "node {node} was removed and is a member again; use `cluster init --from`");
            let path = format!("/v1/admin/cluster/nodes/{node}/revoke");
            client.call::<Done>(Method::POST, &path, &RevokeNode { force: true }).await?;
        }
        Ok(())
    }

    fn list_credentials_directories(&self) -> impl Iterator<Item = std::path::PathBuf> {
        self.get_nodes().iter().map(|node| self.get_credentials_directory(node.id)).filter(|path| path.exists())
    }
}
