//! Replaces a token or the device issuer in a running cluster and in its directory. Each function may be repeated
//! after an interruption: the new secret is durable here before the cluster gets it.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use homestate_net::CertificateAuthority;

use super::{ClusterDirectory, lineage::generate_successor_token};
use crate::{
    admin::{
        AcceptedTokens, AdminClient, AdminError, ClusterConfiguration, ClusterStatus, Done, MAX_TOKEN_COUNT, Method,
        NewDeviceIssuer, NodeRevoked, RevokeNode,
    },
    credentials::{self, AUTHORITY_FILE, Api, DEVICE_ISSUER_FILE, NodeSecrets, TokenHash},
    files,
};

const NODE_CHECK_CONCURRENCY: usize = 16;

/// An error if a committed change has not reached every shard, or the archive.
type Confirmation = Result<()>;

impl ClusterDirectory {
    /// Makes the cluster accept a new token beside the current ones, and writes it to the token's file. Until
    /// [`Self::finish_token_rotation`], another call changes nothing, unless another copy of the directory has started
    /// a rotation since. With `force`, it revokes the new tokens of the other copies.
    pub async fn start_token_rotation(&mut self, api: Api, force: bool) -> Result<()> {
        let mut operation = self.begin_operation(api.get_token_file())?;
        let (client, mut hashes, current) = self.begin_token_command(api).await?;
        let (current_hash, oldest_hash) = (TokenHash::compute(current.as_bytes()), hashes.first().cloned());
        let is_started = hashes.len() > 1 && hashes.last() == Some(&current_hash);
        hashes.retain(|hash| !force || [oldest_hash.as_ref(), Some(&current_hash)].contains(&Some(hash)));
        if is_started {
            return self.set_accepted_tokens(&client, api, &hashes).await?.and(operation.finish());
        }
        let generate_token = || match api {
            Api::Provisioning => {
                Ok(format!("{}{}", credentials::PROVISIONING_TOKEN_PREFIX, credentials::generate_token()))
            }
            Api::Admin | Api::Service => Ok(generate_successor_token(&current)),
        };
        let token = operation.get_or_generate_successor(&current, generate_token)?;
        let new_hash = TokenHash::compute(token.as_bytes());
        hashes.retain(|hash| *hash != new_hash);
        hashes.push(new_hash);
        ensure!(
            hashes.len() <= MAX_TOKEN_COUNT,
            "copies of the cluster directory have started {} rotations; finish the last one, or revoke their new tokens \
             with --force",
            MAX_TOKEN_COUNT - 1
        );
        let confirmation = self.set_accepted_tokens(&client, api, &hashes).await?;
        if api == Api::Admin {
            self.save_replaced_admin_token(current)?;
        }
        files::write_private_file(&self.get_path().join(api.get_token_file()), token)?;
        confirmation.and(operation.finish())
    }

    /// Makes the cluster accept only the token in this directory.
    pub async fn finish_token_rotation(&mut self, api: Api) -> Result<()> {
        let (file, operation) = (api.get_token_file(), self.begin_operation(api.get_token_file())?);
        let (client, accepted, current) = self.begin_token_command(api).await?;
        let current_hash = TokenHash::compute(current.as_bytes());
        ensure!(
            accepted.last() == Some(&current_hash),
            "{file} does not hold the newest token; start the rotation again"
        );
        self.set_accepted_tokens(&client, api, &[current_hash]).await?.and(operation.finish())
    }

    /// Returns a client for one command, the accepted hashes, and this directory's token, which has one of them. The
    /// provisioning token may be missing, and is then empty.
    async fn begin_token_command(&mut self, api: Api) -> Result<(AdminClient, Vec<TokenHash>, String)> {
        let path = self.get_path().join(api.get_token_file());
        let is_optional = api == Api::Provisioning;
        let token = if is_optional && !path.exists() { String::new() } else { credentials::read_token(&path)? };
        let configuration = self.drop_revoked_nodes().await?;
        let (accepted, hash) = (configuration.get_token_hashes(api).to_vec(), TokenHash::compute(token.as_bytes()));
        ensure!(
            is_optional || accepted.contains(&hash),
            "the cluster does not accept {}; use a current copy",
            path.display()
        );
        Ok((self.build_admin_client()?.with_command(&configuration), accepted, token))
    }

    /// Keeps a new secret from the nodes that another copy of the directory has revoked.
    async fn drop_revoked_nodes(&mut self) -> Result<ClusterConfiguration> {
        let configuration = self.build_admin_client()?.get_configuration().await?;
        if self.get_nodes().iter().any(|node| configuration.revoked_nodes.contains(&node.id)) {
            self.record_nodes(&configuration)?;
        }
        Ok(configuration)
    }

    /// `client` is that of one command.
    pub(super) async fn set_accepted_tokens(
        &self,
        client: &AdminClient,
        api: Api,
        hashes: &[TokenHash],
    ) -> Result<Confirmation> {
        let path = format!("/v1/admin/cluster/tokens/{}", api.get_name());
        let result = client.call(Method::PUT, &path, &AcceptedTokens { hashes: hashes.to_vec() }).await;
        let confirmation =
            self.check_committed(result, |configuration| configuration.get_token_hashes(api) == hashes).await?;
        let mut nodes = self.list_credentials_directories().filter(|_| api != Api::Provisioning);
        nodes.try_for_each(|node| credentials::save_token_hashes(&node, api, hashes))?;
        Ok(confirmation)
    }

    /// Fails unless the request with `result` is known to have changed the cluster.
    pub(super) async fn check_committed(
        &self,
        result: Result<Done, AdminError>,
        is_committed: impl FnOnce(ClusterConfiguration) -> bool,
    ) -> Result<Confirmation> {
        let Err(error) = result else { return Ok(Ok(())) };
        let configuration = self.build_admin_client()?.get_configuration().await;
        if configuration.is_ok_and(is_committed) { Ok(Err(error.into())) } else { Err(error.into()) }
    }

    /// Gives the cluster a new key for device certificates. The previous key's certificates can only be renewed,
    /// and only by the devices that their households list.
    pub async fn replace_device_issuer(&mut self) -> Result<()> {
        let (path, mut operation) =
            (self.get_path().join(AUTHORITY_FILE), self.begin_operation("replace-device-issuer")?);
        let current: CertificateAuthority = credentials::read_json(&path)?;
        let authority =
            operation.get_or_generate_successor(&current, || Ok(current.clone().replace_device_issuer()?))?;
        self.drop_revoked_nodes().await?;
        let client = self.build_admin_client()?.begin_command().await?;
        let confirmation = self.send_device_issuer(&client, &authority).await?;
        for node in self.list_credentials_directories() {
            files::write_private_file(&node.join(DEVICE_ISSUER_FILE), serde_json::to_vec(authority.device_issuer())?)?;
        }
        files::write_private_file(&path, serde_json::to_vec(&authority)?)?;
        confirmation.and(operation.finish())
    }

    pub(super) async fn send_device_issuer(
        &self,
        client: &AdminClient,
        authority: &CertificateAuthority,
    ) -> Result<Confirmation> {
        let body = NewDeviceIssuer { issuer: authority.device_issuer().clone() };
        let result = client.call(Method::PUT, "/v1/admin/cluster/device-issuer", &body).await;
        self.check_committed(result, |configuration| configuration.trust_root == *authority.trust_root()).await
    }

    /// Makes every node refuse `node` at once. The request never goes to that node.
    pub async fn revoke_node(&mut self, node: crate::NodeId, force: bool) -> Result<NodeRevoked> {
        let client = self.build_admin_client()?.exclude_node(node);
        // A revocation that fails may be committed.
        let result = send_revocation(&client, node, force).await;
        let refresh = self.refresh_nodes(&client).await;
        result.and_then(|revocation| refresh.map(|_| revocation))
    }

    /// Call it before a restore. Nodes that have lost every disk start from the files on their hosts, and would accept
    /// a replaced token or issuer, or a revoked node, again. It refuses in the first cases and repeats the revocations.
    /// Without `is_whole_cluster`, the cluster may be in a rotation of which this directory has no record.
    /// A restore that `replaces_service_token` does not compare that token.
    pub async fn prepare_restore(&self, is_whole_cluster: bool, replaces_service_token: bool) -> Result<()> {
        if is_whole_cluster {
            self.require_credential_files()?;
        }
        let client = self.build_admin_client()?;
        let (configuration, status) = (client.get_configuration().await?, client.get_cluster_status().await?);
        let apis = if replaces_service_token { &[Api::Admin][..] } else { &[Api::Admin, Api::Service] };
        let members: Vec<_> = status.nodes.iter().filter(|node| !node.revoked).collect();
        self.check_each_node(&client, &status, is_whole_cluster, apis).await.map_err(|error| {
            // The remedy replaces every node.
            match is_whole_cluster && !error.downcast_ref().is_some_and(AdminError::is_transient) {
                true => {
                    error.context("if this directory is current, create the nodes again with `cluster init --from`")
                }
                false => error,
            }
        })?;
        self.check_secrets(&configuration, is_whole_cluster, apis)?;
        // The cluster map overrides the files of the nodes that could not be checked.
        if is_whole_cluster && configuration.nodes.len() > members.iter().filter(|node| node.up).count() {
            for api in [Api::Admin, Api::Service] {
                self.set_accepted_tokens(
                    &client.with_command(&configuration),
                    api,
                    configuration.get_token_hashes(api),
                )
                .await??;
            }
        }
        // An outdated copy of this directory may also write its issuer into the files of a later node.
        if is_whole_cluster && let Some(authority) = self.read_authority()? {
            self.send_device_issuer(&client.with_command(&configuration), &authority).await??;
        }
        for node in self.manifest.revoked_nodes.iter().filter(|node| !configuration.revoked_nodes.contains(node)) {
            let is_member = configuration.nodes.iter().any(|member| member.id == *node);
            ensure!(!is_member, "node {node} was removed and is a member again; use `cluster init --from`");
            repeat_revocation(&client, *node).await?;
        }
        Ok(())
    }

    /// Applies [`Self::check_secrets`] to each member that is up. Where the cluster map has no credential, each node's own
    /// files decide.
    pub(super) async fn check_each_node(
        &self,
        client: &AdminClient,
        status: &ClusterStatus,
        is_whole_cluster: bool,
        apis: &[Api],
    ) -> Result<()> {
        let members = status.nodes.iter().filter(|node| node.up && !node.revoked && !self.is_node_revoked(node.id));
        let mut checks = futures::stream::iter(members)
            .map(async |node| {
                // An empty cluster lists a moved node's first address until that node has announced its current one.
                let listed =
                    self.get_nodes().iter().filter(|listed| listed.id == node.id).map(|listed| &listed.http_address);
                let addresses =
                    [&node.http_address].into_iter().chain(listed).map(|address| (node.id, address.clone()));
                let own = match client.with_nodes(addresses.collect()).get_configuration().await {
                    Err(error) if error.is_transient() && is_whole_cluster => {
                        return Err(error)
                            .context(format!("node {} cannot be checked; make it reachable, or stop it", node.id));
                    }
                    // As for a node that is down.
                    Err(error) if error.is_transient() => return Ok(()),
                    own => own,
                };
                let result = own.map_err(Into::into).and_then(|own| self.check_secrets(&own, is_whole_cluster, apis));
                result.with_context(|| format!("node {} may have replaced credentials", node.id))
            })
            .buffered(NODE_CHECK_CONCURRENCY);
        while checks.try_next().await?.is_some() {}
        Ok(())
    }

    /// Call it before a restore that follows the loss of the cluster map, and so of the rotations in it.
    pub(super) fn require_credential_files(&self) -> Result<()> {
        let token = credentials::read_token(&self.get_path().join(Api::Service.get_token_file()));
        token.and(credentials::read_json::<CertificateAuthority>(&self.get_path().join(AUTHORITY_FILE))).map(drop).context(
            "this restore compares the nodes' service token and device issuer with this directory's, because theirs may \
             have been replaced; use a complete copy of the cluster directory",
        )
    }

    /// Fails if `configuration` lacks a credential of this directory, or has one that this directory has replaced.
    pub(super) fn check_credentials(&self, configuration: &ClusterConfiguration, is_whole_cluster: bool) -> Result<()> {
        self.check_secrets(configuration, is_whole_cluster, &[Api::Admin, Api::Service])
    }

    pub(super) fn check_secrets(
        &self,
        configuration: &ClusterConfiguration,
        is_whole_cluster: bool,
        apis: &[Api],
    ) -> Result<()> {
        if let Some(authority) = self.read_authority()? {
            ensure!(
                *authority.trust_root() == configuration.trust_root,
                "this directory's {AUTHORITY_FILE} is not in use"
            );
        }
        for &api in apis {
            let (file, hashes) = (api.get_token_file(), configuration.get_token_hashes(api));
            if let Ok(token) = credentials::read_token(&self.get_path().join(file)) {
                ensure!(
                    hashes.contains(&TokenHash::compute(token.as_bytes())),
                    "this directory's {file} is not accepted"
                );
            }
            let is_rotating = || {
                let nodes = self.get_nodes().iter();
                let secrets: Vec<_> = nodes
                    .flat_map(|node| NodeSecrets::load(&self.get_credentials_directory(node.id), node.id))
                    .collect();
                !secrets.is_empty() && secrets.iter().all(|other| other.get_token_hashes(api) == hashes)
            };
            ensure!(
                hashes.len() == 1 || !is_whole_cluster || is_rotating(),
                "a second token is accepted beside {file}; `cluster rotate-token {} --finish` revokes it",
                api.get_name()
            );
        }
        Ok(())
    }

    pub(super) fn read_authority(&self) -> Result<Option<CertificateAuthority>> {
        let path = self.get_path().join(AUTHORITY_FILE);
        path.exists().then(|| credentials::read_json(&path)).transpose()
    }

    pub(super) fn list_credentials_directories(&self) -> impl Iterator<Item = std::path::PathBuf> {
        self.get_nodes().iter().map(|node| self.get_credentials_directory(node.id)).filter(|path| path.exists())
    }
}

/// Revokes `node` during a restore, whose archive may be lost or not yet recovered. The restore then stores the revocation.
pub(super) async fn repeat_revocation(client: &AdminClient, node: crate::NodeId) -> Result<()> {
    let single_attempt = client.clone().with_retry_timeout(std::time::Duration::ZERO);
    let try_revoke = async |sender| {
        let Err(error) = send_revocation(sender, node, true).await else { return Ok(()) };
        let is_committed = client.exclude_node(node).get_configuration().await?.revoked_nodes.contains(&node);
        if is_committed { Ok(()) } else { Err(error) }
    };
    if try_revoke(&single_attempt).await.is_ok() { Ok(()) } else { try_revoke(client).await }
}

async fn send_revocation(client: &AdminClient, node: crate::NodeId, force: bool) -> Result<NodeRevoked> {
    let path = format!("/v1/admin/cluster/nodes/{node}/revoke");
    Ok(client.exclude_node(node).call(Method::POST, &path, &RevokeNode { force }).await?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{admin::NodeSummary, launcher::ClusterOptions};

    #[tokio::test]
    async fn unreachable_node_is_not_taken_for_one_with_replaced_credentials() {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::create(root.path(), ClusterOptions::for_loopback(1, None).unwrap()).unwrap();
        let client = directory.build_admin_client().unwrap().with_retry_timeout(std::time::Duration::ZERO);
        let http_address = directory.get_nodes()[0].http_address.clone();
        let nodes = vec![NodeSummary { id: 1, up: true, http_address, ..Default::default() }];
        let status = ClusterStatus { nodes, ..Default::default() };
        directory.check_each_node(&client, &status, false, &[Api::Admin]).await.unwrap();
        let error = directory.check_each_node(&client, &status, true, &[Api::Admin]).await.unwrap_err();
        assert!(error.to_string().contains("cannot be checked"), "{error:#}");
    }
}
