//! The secrets of a cluster and of its nodes, as files that only their owner can read.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use homestate_net::{CertificateAuthority, Credentials, Identity};
use serde::de::DeserializeOwned;

use crate::{NodeId, files};

const AUTHORITY_FILE: &str = "authority.json";
const NODE_FILE: &str = "node.json";
pub const ADMIN_TOKEN_FILE: &str = "admin.token";
pub const SERVICE_TOKEN_FILE: &str = "service.token";
/// The root certificate for HTTPS clients. It is not secret.
pub const ROOT_CERTIFICATE_FILE: &str = "ca.pem";
const MIN_TOKEN_BYTES: usize = 32;

/// The secrets that every node of a cluster holds.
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

    /// Writes a node's `credentials_directory`: these secrets and a new certificate.
    pub fn issue_node(&self, node: NodeId, host_names: &[String], directory: &Path) -> Result<()> {
        let credentials = self.authority.issue_node_credentials(node, host_names)?;
        files::write_private_file(&directory.join(NODE_FILE), serde_json::to_vec(&credentials)?)?;
        self.save(directory)
    }
}

pub(crate) fn load_node_credentials(directory: &Path, node: NodeId) -> Result<Credentials> {
    let credentials: Credentials = read_json(&directory.join(NODE_FILE))?;
    let identity = credentials.parse_identity()?;
    ensure!(identity == Identity::Node(node), "{} holds {identity}, expected node/{node}", directory.display());
    Ok(credentials)
}

pub(crate) fn read_token(path: &Path) -> Result<String> {
    let token = files::read_text(path)?.trim().to_owned();
    ensure!(token.len() >= MIN_TOKEN_BYTES, "the token in {} is shorter than {MIN_TOKEN_BYTES} bytes", path.display());
    Ok(token)
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&files::read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}
