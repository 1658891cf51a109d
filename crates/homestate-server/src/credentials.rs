//! The secrets of a cluster and of its nodes, as files that only their owner can read.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use homestate_net::{CertificateAuthority, Credentials, DeviceIssuer, Identity};
use ring::digest::{SHA256, digest};
use serde::de::DeserializeOwned;
use subtle::ConstantTimeEq;

use crate::{NodeId, files};

const AUTHORITY_FILE: &str = "authority.json";
const DEVICE_ISSUER_FILE: &str = "device-issuer.json";
const NODE_FILE: &str = "node.json";
pub const ADMIN_TOKEN_FILE: &str = "admin.token";
pub const SERVICE_TOKEN_FILE: &str = "service.token";
/// The root certificate for HTTPS clients. It is not secret.
pub const ROOT_CERTIFICATE_FILE: &str = "ca.pem";
const MIN_TOKEN_BYTES: usize = 32;

/// The operator's secrets. No node holds them.
#[derive(Clone)]
pub struct ClusterSecrets {
    pub authority: CertificateAuthority,
    /// The bearer token of the admin API.
    pub admin_token: String,
    /// The bearer token of the cloud service's API.
    pub service_token: String,
}

impl ClusterSecrets {
    pub fn generate() -> Result<Self> {
        let generate_token = || URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>());
        let authority = CertificateAuthority::generate()?;
        Ok(Self { authority, admin_token: generate_token(), service_token: generate_token() })
    }

    pub fn load(directory: &Path) -> Result<Self> {
        Ok(Self {
            authority: read_json(&directory.join(AUTHORITY_FILE))?,
            admin_token: read_token(&directory.join(ADMIN_TOKEN_FILE))?,
            service_token: read_token(&directory.join(SERVICE_TOKEN_FILE))?,
        })
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        files::write_private_file(&directory.join(AUTHORITY_FILE), serde_json::to_vec(&self.authority)?)?;
        files::write_private_file(&directory.join(ROOT_CERTIFICATE_FILE), self.authority.certificate_pem())?;
        files::write_private_file(&directory.join(ADMIN_TOKEN_FILE), &self.admin_token)?;
        files::write_private_file(&directory.join(SERVICE_TOKEN_FILE), &self.service_token)
    }

    /// Writes a node's `credentials_directory`: a new certificate, the device issuer and the tokens' hashes.
    pub fn issue_node(&self, node: NodeId, host_names: &[String], directory: &Path) -> Result<()> {
        let credentials = self.authority.issue_node_credentials(node, host_names)?;
        files::write_private_file(&directory.join(NODE_FILE), serde_json::to_vec(&credentials)?)?;
        let device_issuer = serde_json::to_vec(self.authority.device_issuer())?;
        files::write_private_file(&directory.join(DEVICE_ISSUER_FILE), device_issuer)?;
        TokenHash::compute(self.admin_token.as_bytes()).save(directory, ADMIN_TOKEN_FILE)?;
        TokenHash::compute(self.service_token.as_bytes()).save(directory, SERVICE_TOKEN_FILE)
    }
}

/// The SHA-256 of a bearer token, in lowercase hexadecimal.
#[derive(Clone)]
pub(crate) struct TokenHash(Arc<str>);

impl TokenHash {
    fn compute(token: &[u8]) -> Self {
        Self(digest(&SHA256, token).as_ref().iter().map(|byte| format!("{byte:02x}")).collect::<String>().into())
    }

    /// Accepts the output of `sha256sum`.
    fn load(directory: &Path, token_file: &str) -> Result<Self> {
        let path = Self::get_path(directory, token_file);
        let text = files::read_text(&path)?.to_lowercase();
        let hash = text.split_whitespace().next().unwrap_or_default();
        let is_valid = hash.len() == 64 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        ensure!(is_valid, "{} does not start with a SHA-256 hash of 64 hexadecimal digits", path.display());
        Ok(Self(hash.into()))
    }

    fn save(&self, directory: &Path, token_file: &str) -> Result<()> {
        files::write_private_file(&Self::get_path(directory, token_file), &*self.0)
    }

    fn get_path(directory: &Path, token_file: &str) -> PathBuf {
        directory.join(format!("{token_file}.sha256"))
    }

    pub fn matches(&self, token: &[u8]) -> bool {
        token.len() >= MIN_TOKEN_BYTES && bool::from(Self::compute(token).0.as_bytes().ct_eq(self.0.as_bytes()))
    }
}

/// The content of a node's `credentials_directory`.
pub(crate) struct NodeSecrets {
    pub credentials: Credentials,
    pub device_issuer: DeviceIssuer,
    pub admin_token: TokenHash,
    pub service_token: TokenHash,
}

impl NodeSecrets {
    pub fn load(directory: &Path, node: NodeId) -> Result<Self> {
        let credentials: Credentials = read_json(&directory.join(NODE_FILE))?;
        let identity = credentials.parse_identity()?;
        ensure!(identity == Identity::Node(node), "{} holds {identity}, expected node/{node}", directory.display());
        Ok(Self {
            credentials,
            device_issuer: read_json(&directory.join(DEVICE_ISSUER_FILE))?,
            admin_token: TokenHash::load(directory, ADMIN_TOKEN_FILE)?,
            service_token: TokenHash::load(directory, SERVICE_TOKEN_FILE)?,
        })
    }
}

pub(crate) fn read_token(path: &Path) -> Result<String> {
    let token = files::read_text(path)?.trim().to_owned();
    ensure!(token.len() >= MIN_TOKEN_BYTES, "the token in {} is shorter than {MIN_TOKEN_BYTES} bytes", path.display());
    Ok(token)
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}
