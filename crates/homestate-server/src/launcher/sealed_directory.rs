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
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::{ClusterDirectory, MANIFEST_FILE, lineage::generate_lineage_token};
use crate::{
    admin::{Done, Method, SealedDirectory},
    archive::{ClusterState, open_repository},
    config::Config,
    credentials::{ADMIN_TOKEN_FILE, AUTHORITY_FILE, Api, ROOT_CERTIFICATE_FILE, SERVICE_TOKEN_FILE, generate_token},
    files,
};

const KEY_PREFIX: &str = "homestate-recovery-";
/// Names the key's use and the plaintext's format: a JSON object from each file's relative path to its text.
const LABEL: &[u8] = b"homestate cluster directory 1";
const REQUIRED_FILES: [&str; 5] =
    [MANIFEST_FILE, AUTHORITY_FILE, ROOT_CERTIFICATE_FILE, ADMIN_TOKEN_FILE, SERVICE_TOKEN_FILE];
const OPTIONAL_FILES: [&str; 2] = ["successor-id.json", "replaced-admin-tokens.json"];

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

    /// Gives the cluster the copy for its backups. Fails unless this directory is complete and has the current secrets.
    pub async fn upload_sealed_copy(&self) -> Result<()> {
        let (key, mut texts) = (parse_recovery_key(&self.derive_recovery_key()?)?, BTreeMap::new());
        let client = self.build_admin_client()?;
        let configuration = client.get_configuration().await?;
        self.check_credentials(&configuration, false)?;
        self.refresh_auth(&configuration)?;
        // `cluster init --from` takes the webhook targets from any one node.
        let mut configs = self.get_nodes().iter().map(|node| format!("nodes/{}/node.toml", node.id));
        let config =
            configs.find(|name| Config::load(&self.path.join(name)).is_ok_and(|config| !config.webhooks.is_empty()));
        let optional = OPTIONAL_FILES.into_iter().filter(|name| self.path.join(name).exists());
        for name in REQUIRED_FILES.into_iter().chain(optional).chain(config.as_deref()) {
            texts.insert(name, files::read_text(&self.path.join(name))?);
        }
        let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), serde_json::to_vec(&texts)?);
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(LABEL), &mut bytes)
            .map_err(|_| anyhow!("the cluster directory is too large to encrypt"))?;
        let sealed = SealedDirectory { ciphertext_base64: STANDARD.encode([&nonce[..], &bytes].concat()) };
        Ok(client.call::<Done>(Method::PUT, "/v1/admin/archive/sealed-directory", &sealed).await.map(drop)?)
    }

    /// Writes the directory that `location` holds to `path`. It reads the location itself, and needs no node.
    ///
    /// A partial directory can revoke a token, and cannot update the copy. So each revoked token is replaced by a new one.
    pub async fn recover_from_backup(path: &Path, location: &str, recovery_key: &str) -> Result<Self> {
        ensure!(!Self::exists(path), "{} already holds a cluster", path.display());
        let (key, options) = (parse_recovery_key(recovery_key)?, ReplayOptions { backup: None, allows_gaps: true });
        let (summary, _) = open_repository(location).await?.read_restore_summary(options).await?;
        let state: ClusterState = system::decode_value(&summary.cluster_state)?;
        let sealed = state
            .get_sealed_directory()
            .context("the location has no cluster directory; release 0.3.0 and earlier stored none")?;
        let mut bytes = STANDARD.decode(sealed.ciphertext_base64)?;
        let (nonce, ciphertext) = bytes.split_first_chunk_mut().context("the stored cluster directory is truncated")?;
        let plaintext = key
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(LABEL), ciphertext)
            .map_err(|_| anyhow!("the recovery key is not that of the location's cluster"))?;
        let mut texts: BTreeMap<String, String> = serde_json::from_slice(plaintext)?;
        for (api, lineage_id) in [(Api::Admin, None), (Api::Service, state.get_lineage_id())] {
            let stored_token = texts.get_mut(api.get_token_file());
            if let Some(token) = stored_token.filter(|token| state.is_token_revoked(api, token.trim())) {
                *token = lineage_id.map_or_else(generate_token, generate_lineage_token);
            }
        }
        let mut texts = Vec::from_iter(texts);
        // The manifest is written last, so an interrupted call may be repeated.
        texts.sort_by_key(|(name, _)| name == MANIFEST_FILE);
        texts.into_iter().try_for_each(|(name, text)| files::write_private_file(&path.join(name), text))?;
        Self::open(path)
    }
}
