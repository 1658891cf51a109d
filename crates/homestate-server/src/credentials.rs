//! The secrets of a cluster and of its nodes, as files that only their owner can read.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use homestate_net::{CertificateAuthority, Credentials, DeviceIssuer, Identity};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use subtle::ConstantTimeEq;

use crate::{NodeId, config::Config, files};

pub(crate) const AUTHORITY_FILE: &str = "authority.json";
pub(crate) const DEVICE_ISSUER_FILE: &str = "device-issuer.json";
const NODE_FILE: &str = "node.json";
/// Absent until the node's credentials are reissued.
const GENERATION_FILE: &str = "generation.json";
/// Only in a cluster from `cluster init --from`, where its random number tells two successors with the same node ids apart.
const SUCCESSOR_ID_FILE: &str = "successor-id.json";
pub const ADMIN_TOKEN_FILE: &str = "admin.token";
pub const SERVICE_TOKEN_FILE: &str = "service.token";
pub const PROVISIONING_TOKEN_FILE: &str = "provisioning.token";
/// By it a leader tells a forwarded provisioning token from the admin token, whatever its map has.
pub(crate) const PROVISIONING_TOKEN_PREFIX: &str = "provisioning_";
/// The root certificate for HTTPS clients. It is not secret.
pub const ROOT_CERTIFICATE_FILE: &str = "ca.pem";
const MIN_TOKEN_BYTES: usize = 32;

/// Each HTTP API has its own bearer token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Api {
    Admin,
    Service,
    /// The part of the admin API that creates households and their first invites. It has no token at first.
    Provisioning,
}

impl Api {
    pub fn get_name(self) -> &'static str {
        self.get_token_file().trim_end_matches(".token")
    }

    pub fn get_token_file(self) -> &'static str {
        match self {
            Self::Admin => ADMIN_TOKEN_FILE,
            Self::Service => SERVICE_TOKEN_FILE,
            Self::Provisioning => PROVISIONING_TOKEN_FILE,
        }
    }
}

/// Marks the tokens of release 0.5.0 and later, whose revocation the cluster lists. An earlier token never has it at its
/// end, because the last character of 32 bytes in base64 has two zero bits.
const TRACKED_TOKEN_SUFFIX: char = '5';

pub(crate) fn generate_token() -> String {
    format!("{}{TRACKED_TOKEN_SUFFIX}", URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
}

pub(crate) fn is_tracked_token(token: &str) -> bool {
    token.ends_with(TRACKED_TOKEN_SUFFIX)
}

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
        save_token_hashes(directory, Api::Admin, &[TokenHash::compute(self.admin_token.as_bytes())])?;
        save_token_hashes(directory, Api::Service, &[TokenHash::compute(self.service_token.as_bytes())])
    }
}

/// The SHA-256 of a bearer token, in lowercase hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(try_from = "String")]
pub struct TokenHash(String);

impl TokenHash {
    pub fn compute(token: &[u8]) -> Self {
        Self(digest(&SHA256, token).as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    pub(crate) fn matches(&self, token: &[u8]) -> bool {
        token.len() >= MIN_TOKEN_BYTES && bool::from(Self::compute(token).0.as_bytes().ct_eq(self.0.as_bytes()))
    }
}

impl TryFrom<String> for TokenHash {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let is_valid = text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        ensure!(is_valid, "expected a SHA-256 hash of 64 hexadecimal digits");
        Ok(Self(text.to_lowercase()))
    }
}

/// Accepts the output of `sha256sum`: a hash at the start of each line.
fn load_token_hashes(directory: &Path, api: Api) -> Result<Vec<TokenHash>> {
    let path = get_hashes_path(directory, api);
    let text = files::read_text(&path)?;
    let words = text.lines().filter_map(|line| line.split_whitespace().next());
    let hashes: Result<Vec<_>> = words.map(|word| word.to_owned().try_into()).collect();
    let hashes = hashes.with_context(|| format!("{} is invalid", path.display()))?;
    ensure!(!hashes.is_empty(), "{} is empty", path.display());
    Ok(hashes)
}

pub(crate) fn save_token_hashes(directory: &Path, api: Api, hashes: &[TokenHash]) -> Result<()> {
    let lines: Vec<_> = hashes.iter().map(|hash| hash.0.as_str()).collect();
    files::write_private_file(&get_hashes_path(directory, api), lines.join("\n"))
}

fn get_hashes_path(directory: &Path, api: Api) -> PathBuf {
    directory.join(format!("{}.sha256", api.get_token_file()))
}

/// Returns the [generation](homestate_consensus::Config::generation) of the credentials in `directory`.
pub(crate) fn read_generation(directory: &Path) -> Result<u64> {
    let path = directory.join(GENERATION_FILE);
    if path.try_exists()? { read_json(&path) } else { Ok(0) }
}

pub(crate) fn save_generation(directory: &Path, generation: u64) -> Result<()> {
    files::write_private_file(&directory.join(GENERATION_FILE), generation.to_string())
}

pub(crate) fn read_successor_id(directory: &Path) -> Result<Option<u64>> {
    let path = directory.join(SUCCESSOR_ID_FILE);
    if path.try_exists()? { read_json(&path) } else { Ok(None) }
}

pub(crate) fn save_successor_id(directory: &Path, id: u64) -> Result<()> {
    files::write_private_file(&directory.join(SUCCESSOR_ID_FILE), id.to_string())
}

/// The content of a node's `credentials_directory`.
#[derive(Serialize, Deserialize)]
pub struct NodeSecrets {
    pub(crate) credentials: Credentials,
    pub(crate) device_issuer: DeviceIssuer,
    pub(crate) successor_id: Option<u64>,
    pub(crate) generation: u64,
    admin_tokens: Vec<TokenHash>,
    service_tokens: Vec<TokenHash>,
}

impl NodeSecrets {
    pub fn load_configured(config: &Config) -> Result<Self> {
        Self::load(&config.credentials_directory, config.node.id)
    }

    pub(crate) fn load(directory: &Path, node: NodeId) -> Result<Self> {
        let secrets = Self {
            credentials: read_json(&directory.join(NODE_FILE))?,
            generation: read_generation(directory)?,
            device_issuer: read_json(&directory.join(DEVICE_ISSUER_FILE))?,
            successor_id: read_successor_id(directory)?,
            admin_tokens: load_token_hashes(directory, Api::Admin)?,
            service_tokens: load_token_hashes(directory, Api::Service)?,
        };
        secrets.check_identity(node).map_err(|error| anyhow::anyhow!("{} {error}", directory.display()))?;
        Ok(secrets)
    }

    pub(crate) fn check_identity(&self, node: NodeId) -> Result<()> {
        let identity = self.credentials.parse_identity()?;
        ensure!(identity == Identity::Node(node), "holds {identity}, expected node/{node}");
        Ok(())
    }

    pub(crate) fn get_token_hashes(&self, api: Api) -> &[TokenHash] {
        match api {
            Api::Admin => &self.admin_tokens,
            Api::Service => &self.service_tokens,
            Api::Provisioning => &[],
        }
    }
}

pub(crate) fn read_token(path: &Path) -> Result<String> {
    let token = homestate_api::input::read_token_file(path)?;
    ensure!(token.len() >= MIN_TOKEN_BYTES, "the token in {} is shorter than {MIN_TOKEN_BYTES} bytes", path.display());
    Ok(token)
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}
