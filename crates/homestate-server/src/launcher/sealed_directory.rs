//! The encrypted copy of a cluster directory that every backup holds, so that the directory's loss loses no cluster.
//!
//! The recovery key is derived from the authority's key, which never changes. So every copy of the directory has the
//! same one, and no node has it.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{
    Engine,
    engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD},
};
use homestate_backup::ReplayOptions;
use homestate_core::system;
use homestate_net::CertificateAuthority;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::{ClusterDirectory, MANIFEST_FILE, archive_record::write_record, lineage::generate_lineage_token};
use crate::{
    admin::{AdminError, ArchiveRecord, ClusterConfiguration, Done, Method, SealedDirectory, StoredCredentials},
    archive::{ClusterState, open_repository, read_stored_state},
    config::Config,
    credentials::{
        ADMIN_TOKEN_FILE, AUTHORITY_FILE, Api, PROVISIONING_TOKEN_FILE, ROOT_CERTIFICATE_FILE, SERVICE_TOKEN_FILE,
        TokenHash, generate_token, is_tracked_token, read_token,
    },
    files,
};

const KEY_PREFIX: &str = "homestate-recovery-";
/// Names the key's use and the plaintext's format: a JSON object from each file's relative path to its text. Since
/// release 0.5.0 that is compressed by zstd, because it has three lists of the nodes.
const LABEL: &[u8] = b"homestate cluster directory 1";
const REQUIRED_FILES: [&str; 5] =
    [MANIFEST_FILE, AUTHORITY_FILE, ROOT_CERTIFICATE_FILE, ADMIN_TOKEN_FILE, SERVICE_TOKEN_FILE];
const OPTIONAL_FILES: [&str; 3] = ["successor-id.json", "replaced-admin-tokens.json", PROVISIONING_TOKEN_FILE];
const COMPRESSION_LEVEL: i32 = 9;

fn parse_recovery_key(text: &str) -> Result<LessSafeKey> {
    let bytes = text.trim().strip_prefix(KEY_PREFIX).and_then(|encoded| URL_SAFE_NO_PAD.decode(encoded).ok());
    let key = bytes.and_then(|bytes| UnboundKey::new(&CHACHA20_POLY1305, &bytes).ok());
    key.map(LessSafeKey::new).with_context(|| format!("a recovery key is {KEY_PREFIX} and 32 bytes in URL-safe base64"))
}

impl ClusterDirectory {
    pub fn derive_recovery_key(&self) -> Result<String> {
        let authority =
            self.read_authority()?.with_context(|| format!("the cluster directory has no {AUTHORITY_FILE}"))?;
        Ok(format!("{KEY_PREFIX}{}", URL_SAFE_NO_PAD.encode(authority.derive_secret(LABEL))))
    }

    /// Gives the cluster the copy for its backups. Returns the cause if this directory is partial or outdated, and so
    /// must not replace the stored one.
    pub async fn upload_sealed_copy(&self) -> Result<Result<()>> {
        let client = self.build_admin_client()?;
        loop {
            let configuration = client.get_configuration().await?;
            let sealed = match self.seal_current_files(&configuration) {
                Ok(sealed) => sealed,
                Err(cause) => return Ok(Err(cause)),
            };
            let command = client.with_command(&configuration);
            match command.call::<Done>(Method::PUT, "/v1/admin/archive/sealed-directory", &sealed).await {
                // Another directory has stored its copy since the check, and may have later credentials.
                Err(AdminError::Refused { status: 409, .. }) => {}
                result => return Ok(result.map(|_| Ok(()))?),
            }
        }
    }

    fn read_untracked_token(&self, api: Api) -> Option<String> {
        read_token(&self.path.join(api.get_token_file())).ok().filter(|token| !is_tracked_token(token))
    }

    /// Reports whether [`Self::check_untracked_credentials`] has anything to compare.
    pub fn has_untracked_credential(&self) -> bool {
        [Api::Admin, Api::Service].into_iter().any(|api| self.read_untracked_token(api).is_some())
            || self.read_authority().ok().flatten().is_some_and(|authority| !authority.is_issuer_tracked())
    }

    /// Fails if this directory has a device issuer, or a token of `apis`, that release 0.4.0 or earlier has generated,
    /// and `stored` has another. Those releases listed no replaced credential. If one of them has also written
    /// `stored`, either may be the later one, and the operator's assertion `is_current` decides.
    pub fn check_untracked_credentials(
        &self,
        stored: &StoredCredentials,
        apis: &[Api],
        is_current: bool,
    ) -> Result<()> {
        if is_current && stored.is_from_earlier_release {
            return Ok(());
        }
        let assertion = match stored.is_from_earlier_release {
            true => "; if the location is older than this directory, add --reset-credentials",
            false => "",
        };
        for (api, hashes) in [(Api::Admin, &stored.admin_tokens), (Api::Service, &stored.service_tokens)] {
            let untracked = self.read_untracked_token(api).filter(|_| apis.contains(&api));
            let Some((token, hashes)) = untracked.zip(hashes.as_ref()) else { continue };
            ensure!(
                hashes.contains(&TokenHash::compute(token.as_bytes())),
                "the location accepts another {name} token, so this directory's may be revoked; use a current cluster \
                 directory, or run `cluster rotate-token {name}` and its --finish first{assertion}",
                name = api.get_name()
            );
        }
        let Some(authority) = self.read_authority()?.filter(|authority| !authority.is_issuer_tracked()) else {
            return Ok(());
        };
        let key = parse_recovery_key(&self.derive_recovery_key()?)?;
        // The key of another authority does not open the copy, and none of its certificates are valid here.
        let read_sealed_root = || {
            let texts = unseal_files(&key, stored.sealed_directory.clone()?).ok()?;
            Some(serde_json::from_str::<CertificateAuthority>(texts.get(AUTHORITY_FILE)?).ok()?.trust_root().clone())
        };
        let own = authority.trust_root();
        let archived = stored.trust_root.clone().or_else(read_sealed_root);
        ensure!(
            archived
                .is_none_or(|archived| archived == *own || archived.get_node_issuer_key() != own.get_node_issuer_key()),
            "the location has another device issuer, so this directory's may be replaced; use a current cluster \
             directory, such as that of `cluster recover-directory`, or run `cluster replace-device-issuer` \
             first{assertion}"
        );
        Ok(())
    }

    /// Fails if the nodes accept a predecessor of this directory's untracked token of `apis`, and `stored` shows that
    /// the rotation has finished.
    pub fn check_finished_rotations(
        &self,
        stored: &StoredCredentials,
        configuration: &ClusterConfiguration,
        apis: &[Api],
    ) -> Result<()> {
        for (api, hashes) in [(Api::Admin, &stored.admin_tokens), (Api::Service, &stored.service_tokens)] {
            let untracked = self.read_untracked_token(api).filter(|_| apis.contains(&api));
            let Some((token, hashes)) = untracked.zip(hashes.as_ref()) else { continue };
            let own_hash = TokenHash::compute(token.as_bytes());
            let mut predecessors = configuration.get_token_hashes(api).iter().take_while(|hash| **hash != own_hash);
            ensure!(
                !hashes.contains(&own_hash) || predecessors.all(|hash| hashes.contains(hash)),
                "the nodes accept an earlier {name} token, which the location shows as revoked; run `cluster \
                 rotate-token {name} --finish` first",
                name = api.get_name()
            );
        }
        Ok(())
    }

    /// Returns the hash of the provisioning token, unless it is untracked and `stored` has others. `is_current` is as in
    /// [`Self::check_untracked_credentials`].
    pub fn read_unrevoked_provisioning_hash(
        &self,
        stored: &StoredCredentials,
        is_current: bool,
    ) -> Result<Option<TokenHash>> {
        let is_trusted =
            self.read_untracked_token(Api::Provisioning).is_none() || is_current && stored.is_from_earlier_release;
        let is_stored = |hash: &TokenHash| stored.provisioning_tokens.as_ref().is_none_or(|all| all.contains(hash));
        Ok(self.read_provisioning_hash()?.filter(|hash| is_trusted || is_stored(hash)))
    }

    fn seal_current_files(&self, configuration: &ClusterConfiguration) -> Result<SealedDirectory> {
        self.check_credentials(configuration, false)?;
        for api in [Api::Admin, Api::Service] {
            let hash = TokenHash::compute(read_token(&self.path.join(api.get_token_file()))?.as_bytes());
            let is_newest = configuration.get_token_hashes(api).last() == Some(&hash);
            ensure!(is_newest, "another copy of the directory has a later {}", api.get_token_file());
        }
        self.seal_files()
    }

    fn seal_files(&self) -> Result<SealedDirectory> {
        let (key, mut texts) = (parse_recovery_key(&self.derive_recovery_key()?)?, BTreeMap::new());
        // `cluster init --from` takes the webhook targets from any one node.
        let mut configs = self.get_nodes().iter().map(|node| format!("nodes/{}/node.toml", node.id));
        let config =
            configs.find(|name| Config::load(&self.path.join(name)).is_ok_and(|config| !config.webhooks.is_empty()));
        let optional = OPTIONAL_FILES.into_iter().filter(|name| self.path.join(name).exists());
        for name in REQUIRED_FILES.into_iter().chain(optional).chain(config.as_deref()) {
            texts.insert(name, files::read_text(&self.path.join(name))?);
        }
        let mut bytes = zstd::bulk::compress(&serde_json::to_vec(&texts)?, COMPRESSION_LEVEL)?;
        let nonce = rand::random::<[u8; NONCE_LEN]>();
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(LABEL), &mut bytes)
            .map_err(|_| anyhow!("the cluster directory is too large to encrypt"))?;
        Ok(SealedDirectory { ciphertext_base64: STANDARD.encode([&nonce[..], &bytes].concat()) })
    }

    /// Writes the directory that `location` holds to `path`. It reads the location itself, and needs no node. With
    /// `allows_gaps`, the last backup's settings stand in for lost ones.
    ///
    /// A partial directory can revoke a credential, and cannot update the copy. So each revoked one is replaced by a new
    /// one or omitted, and the result includes the names of those files.
    pub async fn recover_from_backup(
        path: &Path,
        location: &str,
        recovery_key: &str,
        allows_gaps: bool,
    ) -> Result<(Self, Vec<&'static str>)> {
        ensure!(!Self::exists(path), "{} already holds a cluster", path.display());
        let (key, state) = (parse_recovery_key(recovery_key)?, read_last_state(location, allows_gaps).await?);
        let sealed = state.get_sealed_directory().context(NO_DIRECTORY_CAUSE)?;
        let (mut texts, mut replaced_files) = (unseal_files(&key, sealed)?, Vec::new());
        for (api, lineage_id) in [(Api::Admin, None), (Api::Service, state.get_lineage_id()), (Api::Provisioning, None)]
        {
            let file = api.get_token_file();
            if texts.get(file).is_some_and(|token| state.is_token_revoked(api, token.trim())) {
                match api {
                    Api::Provisioning => texts.remove(file),
                    _ => texts.insert(file.to_owned(), lineage_id.map_or_else(generate_token, generate_lineage_token)),
                };
                replaced_files.push(file);
            }
        }
        let authority_text = texts.get_mut(AUTHORITY_FILE).context("the stored cluster directory has no authority")?;
        let authority: CertificateAuthority = serde_json::from_str(authority_text)?;
        if state.is_issuer_replaced(authority.trust_root()) {
            *authority_text = serde_json::to_string(&authority.replace_device_issuer()?)?;
            replaced_files.push(AUTHORITY_FILE);
        }
        if let Some(setting) = state.get_archive_setting() {
            write_record(path, &ArchiveRecord { id: setting.id, location: setting.location, has_register: true })?;
        }
        let mut texts = Vec::from_iter(texts);
        // The manifest is written last, so an interrupted call may be repeated.
        texts.sort_by_key(|(name, _)| name == MANIFEST_FILE);
        texts.into_iter().try_for_each(|(name, text)| files::write_private_file(&path.join(name), text))?;
        Ok((Self::open(path)?, replaced_files))
    }
}

const NO_DIRECTORY_CAUSE: &str = "the location has no cluster directory; release 0.3.0 and earlier stored none";

async fn read_last_state(location: &str, allows_gaps: bool) -> Result<ClusterState> {
    let repository = open_repository(location).await?;
    let remedy = "--allow-gaps uses the last backup's copy, which may have revoked credentials";
    let stored = read_stored_state(&repository, allows_gaps).await;
    if let Some((_, state)) = stored.with_context(|| format!("cannot read the location's settings; {remedy}"))? {
        return Ok(state);
    }
    let (summary, _) = repository.read_restore_summary(ReplayOptions { backup: None, allows_gaps: true }).await?;
    ensure!(summary.cluster.is_some(), NO_DIRECTORY_CAUSE);
    ensure!(allows_gaps, "the location has lost its settings; {remedy}");
    Ok(system::decode_value(&summary.cluster_state)?)
}

/// Returns the text of each file by its relative path.
fn unseal_files(key: &LessSafeKey, sealed: SealedDirectory) -> Result<BTreeMap<String, String>> {
    let mut bytes = STANDARD.decode(sealed.ciphertext_base64)?;
    let (nonce, ciphertext) = bytes.split_first_chunk_mut().context("the stored cluster directory is truncated")?;
    let plaintext = key
        .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(LABEL), ciphertext)
        .map_err(|_| anyhow!("the recovery key is not that of the location's cluster"))?;
    let json = if plaintext.starts_with(b"{") { plaintext.to_vec() } else { zstd::decode_all(&*plaintext)? };
    Ok(serde_json::from_slice(&json)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::launcher::{ClusterOptions, parse_node_addresses};

    #[test]
    fn copy_of_a_directory_with_1000_nodes_is_small_and_whole() {
        let build_node = |id: u64| {
            let (zone, suffix) = (format!("europe-west/europe-west-{}", id % 3), rand::random::<u32>());
            parse_node_addresses(id, &zone, &format!("node-{id}-{suffix:08x}.homestate.example.com")).unwrap()
        };
        let root = tempfile::tempdir().unwrap();
        let options = ClusterOptions::for_hosts(vec![build_node(1)]);
        let mut directory = ClusterDirectory::create(root.path(), options).unwrap();
        let nodes = Vec::from_iter((1..=1000).map(build_node));
        (directory.manifest.options.nodes, directory.manifest.bootstrap.initial_nodes) = (nodes.clone(), nodes);
        directory.save_manifest().unwrap();
        files::write_private_file(&root.path().join(PROVISIONING_TOKEN_FILE), "token").unwrap();

        let sealed = directory.seal_files().unwrap();
        assert!(sealed.ciphertext_base64.len() < 64 << 10, "{} bytes", sealed.ciphertext_base64.len());
        let texts =
            unseal_files(&parse_recovery_key(&directory.derive_recovery_key().unwrap()).unwrap(), sealed).unwrap();
        for name in [MANIFEST_FILE, PROVISIONING_TOKEN_FILE] {
            assert_eq!(texts[name], files::read_text(&root.path().join(name)).unwrap());
        }
    }
}
