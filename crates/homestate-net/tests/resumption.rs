//! When a session ticket replaces the certificates, and when it does not.

use std::sync::Arc;

use homestate_core::{DeviceId, HouseholdId, Principal, Role};
use homestate_net::*;

const DAY_S: i64 = 86_400;
/// A midnight, at which the device's certificate is issued.
const START_S: i64 = 20_000 * DAY_S;

fn build_identity() -> DeviceIdentity {
    let principal = Principal { device: DeviceId(7), member: "gisela".to_owned(), role: Role::Member };
    DeviceIdentity { household: HouseholdId { shard: 3, suffix: 1 }, principal }
}

fn create_device() -> (CertificateAuthority, Credentials, Connector) {
    let authority = CertificateAuthority::generate().unwrap();
    let device = authority.issue_device_credentials(&build_identity(), START_S).unwrap();
    let connector = Connector::for_node(&device, Protocol::Sync).unwrap().with_resumption();
    (authority, device, connector)
}

/// Connects to a new node, whose clock is `elapsed_s` past the start. Returns whether the session was resumed, or
/// the errors of the device and the node.
async fn connect_node(
    connector: &Connector,
    authority: &CertificateAuthority,
    elapsed_s: Option<i64>,
) -> Result<bool, (Error, Error)> {
    let (node, (client, server)) = (authority.issue_node_credentials(1, &[]).unwrap(), tokio::io::duplex(64 << 10));
    let acceptor = Acceptor::for_node_with_clock(&node, Arc::new(move || Some(START_S + elapsed_s?))).unwrap();
    let run_device = async { Framed::new(connector.connect(client).await?.stream, 16).receive::<bool>().await };
    let run_node = async {
        let accepted = acceptor.with_resumption(authority.device_issuer()).accept(server).await?;
        assert_eq!(accepted.identity, Some(Identity::Device(build_identity())));
        let is_resumed = accepted.stream.is_resumed();
        Framed::new(accepted.stream, 16).send(&is_resumed).await
    };
    let (device_result, node_result) = tokio::join!(run_device, run_node);
    device_result.map_err(|error| (error, node_result.unwrap_err()))
}

#[tokio::test]
async fn a_ticket_works_at_any_node_for_at_most_seven_days() {
    let (authority, _, connector) = create_device();
    let steps = [(0, false), (0, true), (-1, true), (0, true), (7 * DAY_S - 1, true), (13 * DAY_S, false), (0, false)];
    for (elapsed_s, expected) in steps {
        assert_eq!(connect_node(&connector, &authority, Some(elapsed_s)).await.unwrap(), expected, "{elapsed_s}");
    }
    assert!(!connect_node(&connector, &authority, None).await.unwrap(), "the node's time is unknown");
}

#[tokio::test]
async fn a_ticket_does_not_outlast_its_certificate() {
    let (authority, _, connector) = create_device();
    assert!(!connect_node(&connector, &authority, Some(DEVICE_CERTIFICATE_LIFETIME_S - 1)).await.unwrap());
    assert!(connect_node(&connector, &authority, Some(DEVICE_CERTIFICATE_LIFETIME_S)).await.unwrap());
    let connect_expired = || connect_node(&connector, &authority, Some(DEVICE_CERTIFICATE_LIFETIME_S + 1));
    let results = [connect_expired().await, connect_expired().await];
    use Error::{CertificateExpired, Closed};
    assert!(
        matches!(results, [Err((Closed, CertificateExpired)), Err((CertificateExpired, CertificateExpired))]),
        "{results:?}"
    );
}

#[tokio::test]
async fn a_new_issuer_voids_every_ticket() {
    let (authority, _, connector) = create_device();
    assert!(!connect_node(&connector, &authority, Some(0)).await.unwrap());
    let result = connect_node(&connector, &authority.replace_device_issuer().unwrap(), Some(0)).await;
    assert!(matches!(result, Err((Error::CertificateExpired, _))), "{result:?}");
}

#[tokio::test]
async fn only_sync_resumes() {
    let (authority, device, _) = create_device();
    let connector = Connector::for_node(&device, Protocol::Enroll).unwrap().with_resumption();
    for _ in 0..2 {
        assert!(!connect_node(&connector, &authority, Some(0)).await.unwrap());
    }
}
