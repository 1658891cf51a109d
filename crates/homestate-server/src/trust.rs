//! Whom a node trusts: the API tokens, the issuer of device certificates, and the other nodes.
//!
//! A node starts with the values in its `credentials_directory`. Once the operator has replaced one, the cluster map
//! is its only source, so all nodes change together and without a restart. The map also lists what was replaced, so that
//! a restore can refuse it.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use homestate_consensus::{ClusterChange, ClusterMap, CommandId, Consensus};
use homestate_core::system::{self, SystemValue};
use homestate_net::{Acceptor, Credentials, DeviceIssuer, ExpiryClock, TrustRoot};
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::{
    Node, NodeError, NodeId, NodeResult,
    credentials::{Api, NodeSecrets, TokenHash},
    settings::Settings,
    sign_in::KeyCache,
};

const DEVICE_ISSUER_RECORD: &str = "device_issuer";
/// Followed by the hash of a revoked token, or by the fingerprint of a replaced issuer. The record is empty.
pub(crate) const RETIRED_CREDENTIAL_PREFIX: &str = "retired/";

pub(crate) fn format_retired_key(credential_id: &str) -> String {
    format!("{RETIRED_CREDENTIAL_PREFIX}{credential_id}")
}

pub(crate) fn compute_fingerprint(trust_root: &TrustRoot) -> String {
    BASE64_STANDARD.encode(digest(&SHA256, &postcard::to_stdvec(trust_root).expect("a trust root is serializable")))
}

/// Returns `None` until the operator has set an issuer.
pub(crate) fn find_trust_root(map: &ClusterMap) -> Option<TrustRoot> {
    let IssuerRecord(issuer) = system::decode_value(map.records.get(DEVICE_ISSUER_RECORD)?).ok()?;
    Some(issuer.trust_root().clone())
}

/// Returns the change that sets the credential `key` to `value`, and retires the credentials `replaced_ids`.
fn build_credential_change<'a>(
    key: &str,
    value: &impl SystemValue,
    replaced_ids: impl Iterator<Item = &'a str>,
) -> NodeResult<ClusterChange> {
    let mut records = vec![(key.to_owned(), Some(system::encode_value(value)?.into()))];
    records.extend(replaced_ids.map(|id| (format_retired_key(id), Some(Vec::new()))));
    Ok(ClusterChange::SetRecords(records))
}

#[derive(Serialize, Deserialize)]
struct IssuerRecord(DeviceIssuer);

impl SystemValue for IssuerRecord {}

#[derive(Serialize, Deserialize)]
pub(crate) struct TokensRecord(pub Vec<TokenHash>);

impl SystemValue for TokensRecord {}

/// One device issuer, and the TLS configuration that accepts its certificates.
pub(crate) struct DeviceTrust {
    pub issuer: DeviceIssuer,
    pub acceptor: Acceptor,
    /// Counts the issuers that this process has had.
    pub issuer_number: u32,
    /// The map's record from which this was built.
    record: Option<Vec<u8>>,
}

impl DeviceTrust {
    /// Identifies the issuer to other nodes.
    pub fn compute_fingerprint(&self) -> String {
        compute_fingerprint(self.issuer.trust_root())
    }

    /// Whether a relaying node with the issuer `fingerprint` may authenticate a device. Until the first replacement,
    /// that node's files decide.
    pub fn accepts_fingerprint(&self, fingerprint: &[u8]) -> bool {
        self.record.is_none() || self.compute_fingerprint().as_bytes() == fingerprint
    }
}

pub(crate) struct Trust {
    consensus: Consensus,
    settings: Settings,
    secrets: NodeSecrets,
    clock: ExpiryClock,
    devices: Mutex<Arc<DeviceTrust>>,
    pub key_cache: KeyCache,
}

impl Trust {
    pub fn new(secrets: NodeSecrets, consensus: Consensus, settings: Settings) -> homestate_net::Result<Self> {
        let time_source = consensus.clone();
        let clock: ExpiryClock = Arc::new(move || Some(time_source.get_cluster_time_ms()? as i64 / 1000));
        let (issuer, acceptor) =
            (secrets.device_issuer.clone(), build_acceptor(&secrets, &secrets.device_issuer, &clock)?);
        let devices = Mutex::new(Arc::new(DeviceTrust { issuer, acceptor, issuer_number: 0, record: None }));
        Ok(Self { consensus, settings, secrets, clock, devices, key_cache: KeyCache::default() })
    }

    pub fn get_successor_id(&self) -> Option<u64> {
        self.secrets.successor_id
    }
}

fn build_acceptor(
    secrets: &NodeSecrets,
    issuer: &DeviceIssuer,
    clock: &ExpiryClock,
) -> homestate_net::Result<Acceptor> {
    let credentials = Credentials { trust_root: issuer.trust_root().clone(), ..secrets.credentials.clone() };
    Ok(Acceptor::for_node_with_clock(&credentials, clock.clone())?.with_resumption(issuer))
}

impl Trust {
    pub fn get_device_trust(&self) -> Arc<DeviceTrust> {
        let mut current = self.devices.lock();
        let map = self.consensus.get_cluster_map();
        let record = map.records.get(DEVICE_ISSUER_RECORD);
        if record != current.record.as_ref()
            && let Some(IssuerRecord(issuer)) = self.settings.get_setting(DEVICE_ISSUER_RECORD)
        {
            let acceptor = build_acceptor(&self.secrets, &issuer, &self.clock)
                .expect("the node's credentials were accepted at its start");
            let issuer_number = current.issuer_number + u32::from(issuer != current.issuer);
            *current = Arc::new(DeviceTrust { issuer, acceptor, issuer_number, record: record.cloned() });
        }
        current.clone()
    }

    pub async fn set_device_issuer(&self, command: CommandId, issuer: DeviceIssuer) -> NodeResult<()> {
        issuer.validate(&self.secrets.credentials.trust_root).map_err(NodeError::from_invalid_input)?;
        let (current, fingerprint) =
            (self.get_device_trust().compute_fingerprint(), compute_fingerprint(issuer.trust_root()));
        let replaced = (current != fingerprint).then_some(current.as_str());
        let change = build_credential_change(DEVICE_ISSUER_RECORD, &IssuerRecord(issuer), replaced.into_iter())?;
        self.settings.commit_change(ClusterChange::Command(command, change.into()), true).await
    }

    pub fn list_token_hashes(&self, api: Api) -> Vec<TokenHash> {
        let record = self.settings.get_setting::<TokensRecord>(api.get_token_file());
        record.map_or_else(|| self.secrets.get_token_hashes(api).to_vec(), |record| record.0)
    }

    pub fn has_rotated_token(&self, api: Api) -> bool {
        self.consensus.get_cluster_map().records.contains_key(api.get_token_file())
    }

    pub async fn set_token_hashes(&self, command: CommandId, api: Api, hashes: Vec<TokenHash>) -> NodeResult<()> {
        let change = self.build_token_change(api, hashes)?;
        self.settings.commit_change(ClusterChange::Command(command, change.into()), true).await
    }

    /// Returns the change after which `api` accepts exactly `hashes`. It must be a command on this node's map.
    pub fn build_token_change(&self, api: Api, hashes: Vec<TokenHash>) -> NodeResult<ClusterChange> {
        let mut revoked = self.list_token_hashes(api);
        revoked.retain(|hash| !hashes.contains(hash));
        build_credential_change(api.get_token_file(), &TokensRecord(hashes), revoked.iter().map(TokenHash::as_str))
    }

    /// Puts this node's tokens and issuer into the cluster map where that has none, so no other node's files decide.
    pub async fn pin_credentials(&self) -> NodeResult<()> {
        let encode_tokens =
            |api: Api| (api.get_token_file(), system::encode_value(&TokensRecord(self.list_token_hashes(api))));
        let issuer =
            (DEVICE_ISSUER_RECORD, system::encode_value(&IssuerRecord(self.get_device_trust().issuer.clone())));
        for (key, value) in [encode_tokens(Api::Admin), encode_tokens(Api::Service), issuer] {
            if !self.consensus.get_cluster_map().records.contains_key(key) {
                let change = ClusterChange::InsertRecord { key: key.to_owned(), value: value?.into() };
                self.settings.change_cluster(change).await?;
            }
        }
        Ok(())
    }

    /// Whether `node` is in this node's map, and is not revoked.
    pub fn is_member(&self, node: NodeId) -> bool {
        self.consensus.get_cluster_map().nodes.contains_key(&node) && !self.consensus.is_node_revoked(node)
    }
}

/// Ends the sessions that a replaced issuer has authenticated. Their devices renew and reconnect.
pub(crate) async fn end_outdated_sessions(node: Arc<Node>) {
    let (mut maps, mut issuer_number) =
        (node.consensus.watch_cluster_map(), node.trust.get_device_trust().issuer_number);
    while maps.changed().await.is_ok() {
        if std::mem::replace(&mut issuer_number, node.trust.get_device_trust().issuer_number) != issuer_number {
            tracing::info!("the device issuer was replaced");
            node.households.retain_shards(&tokio::sync::watch::channel(Default::default()).1);
        }
    }
}
