//! Who may connect to whom, over in-memory streams.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{SystemTime, UNIX_EPOCH},
};

use homestate_core::{DeviceId, HouseholdId, Principal, Role};
use homestate_net::{ACKNOWLEDGEMENT_INTERVAL, MAX_QUEUE_TIME, enrollment::derive_device_id, *};

const YEAR_S: i64 = 365 * 86_400;

fn get_now_s() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64
}

fn build_identity(suffix: u64) -> DeviceIdentity {
    let principal = Principal { device: DeviceId(7), member: "Gisela/Müller".to_owned(), role: Role::Owner };
    DeviceIdentity { household: HouseholdId { shard: 3, suffix }, principal }
}

struct Cluster {
    authority: CertificateAuthority,
    node: Credentials,
    acceptor: Acceptor,
}

impl Cluster {
    fn new() -> Self {
        let authority = CertificateAuthority::generate().unwrap();
        let node = authority.issue_node_credentials(1, &[]).unwrap();
        let acceptor = Acceptor::for_node_with_clock(&node, std::sync::Arc::new(|| Some(get_now_s()))).unwrap();
        Self { acceptor, authority, node }
    }

    fn issue_device(&self, household_suffix: u64, age_s: i64) -> Credentials {
        self.authority.issue_device_credentials(&build_identity(household_suffix), get_now_s() - age_s).unwrap()
    }
}

/// Returns the identity that each side saw, after one message from the server.
async fn run_handshake(
    connector: Result<Connector>,
    acceptor: &Acceptor,
) -> (Result<Identity>, Result<Option<Identity>>) {
    let (client, server) = tokio::io::duplex(64 << 10);
    let run_client = async {
        let connected = connector?.connect(client).await?;
        Framed::new(connected.stream, 16).receive::<bool>().await?;
        Ok(connected.identity)
    };
    let run_server = async {
        let accepted = acceptor.accept(server).await?;
        Framed::new(accepted.stream, 16).send(&true).await?;
        Ok(accepted.identity)
    };
    tokio::join!(run_client, run_server)
}

#[tokio::test]
async fn device_and_node_authenticate_each_other() {
    let cluster = Cluster::new();
    let device = cluster.issue_device(1, 0);
    let device: Credentials = serde_json::from_str(&serde_json::to_string(&device).unwrap()).unwrap();
    let (client, server) = run_handshake(Connector::for_node(&device, Protocol::Sync), &cluster.acceptor).await;
    assert_eq!(client.unwrap(), Identity::Node(1));
    assert_eq!(server.unwrap(), Some(Identity::Device(build_identity(1))));
    assert!(device.certificate.len() < 600 && cluster.node.certificate.len() < 600);
}

#[tokio::test]
async fn a_verified_certificate_still_expires_and_vouches_for_no_other() {
    let (cluster, now_s) = (Cluster::new(), Arc::new(AtomicI64::new(get_now_s())));
    let clock_s = now_s.clone();
    let acceptor = Acceptor::for_node_with_clock(&cluster.node, Arc::new(move || Some(clock_s.load(Relaxed)))).unwrap();
    let is_accepted =
        async |device| run_handshake(Connector::for_node(device, Protocol::Sync), &acceptor).await.1.is_ok();
    let device = cluster.issue_device(1, 0);
    let foreign = Credentials { trust_root: device.trust_root.clone(), ..Cluster::new().issue_device(1, 0) };
    for _ in 0..2 {
        assert_eq!([is_accepted(&device).await, is_accepted(&foreign).await], [true, false]);
    }
    now_s.fetch_add(100 * YEAR_S, Relaxed);
    assert!(!is_accepted(&device).await);
}

#[tokio::test]
async fn device_cannot_act_as_a_node() {
    let cluster = Cluster::new();
    let device = cluster.issue_device(1, 0);
    for protocol in [Protocol::Raft, Protocol::Proxy] {
        let (_, server) = run_handshake(Connector::for_node(&device, protocol), &cluster.acceptor).await;
        assert!(matches!(server, Err(Error::UntrustedCertificate(_))));
        let (_, server) = run_handshake(Connector::for_node(&cluster.node, protocol), &cluster.acceptor).await;
        assert_eq!(server.unwrap(), Some(Identity::Node(1)));
    }
    let acceptor = Acceptor::for_node(&device).unwrap();
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &acceptor).await;
    assert!(matches!(client, Err(Error::UntrustedCertificate(_))));
}

#[tokio::test]
async fn peers_must_share_a_household_and_ignore_expiry() {
    let cluster = Cluster::new();
    let acceptor = Acceptor::for_peer(&cluster.issue_device(1, 2 * YEAR_S), Vec::new()).unwrap();
    let (client, server) =
        run_handshake(Connector::for_peer(&cluster.issue_device(1, YEAR_S), Vec::new()), &acceptor).await;
    assert!(client.is_ok() && server.is_ok());
    let (client, _) = run_handshake(Connector::for_peer(&cluster.issue_device(2, 0), Vec::new()), &acceptor).await;
    assert!(client.unwrap_err().to_string().contains("another household"));
}

#[tokio::test]
async fn another_cluster_is_not_trusted() {
    let device = Cluster::new().issue_device(1, 0);
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &Cluster::new().acceptor).await;
    assert!(client.unwrap_err().to_string().contains("another cluster"));
}

#[tokio::test]
async fn expired_certificate_is_accepted_only_for_renewal() {
    let cluster = Cluster::new();
    let mut device = cluster.issue_device(1, 2 * YEAR_S);
    assert!(device.is_renewal_due(get_now_s()));
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &cluster.acceptor).await;
    assert!(matches!(client, Err(Error::CertificateExpired)));
    let (_, server) = run_handshake(Connector::for_node(&device, Protocol::Enroll), &cluster.acceptor).await;
    assert_eq!(server.unwrap(), Some(Identity::Device(build_identity(1))));

    device.certificate =
        cluster.authority.device_issuer().renew_device_certificate(&device.certificate, get_now_s()).unwrap();
    assert!(!device.is_renewal_due(get_now_s()));
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &cluster.acceptor).await;
    client.unwrap();
}

#[tokio::test]
async fn unsupported_protocol_is_reported_on_both_sides() {
    let cluster = Cluster::new();
    let acceptor = Acceptor::for_peer(&cluster.issue_device(1, 0), Vec::new()).unwrap();
    let (client, server) = run_handshake(Connector::for_node(&cluster.node, Protocol::Raft), &acceptor).await;
    assert!(matches!((client, server), (Err(Error::ProtocolMismatch), Err(Error::ProtocolMismatch))));
}

#[tokio::test]
async fn invite_and_signing_request_produce_working_credentials() {
    let cluster = Cluster::new();
    let invite = Invite {
        addresses: vec!["127.0.0.1:7000".to_owned()],
        trust_root: cluster.authority.trust_root().clone(),
        household: build_identity(1).household,
        secret: InviteSecret::generate(),
    };
    let text = invite.to_string();
    assert_eq!(format!(" {}\r\n{}\n", &text[..70], &text[70..]).parse::<Invite>().unwrap(), invite);
    assert!(matches!(text[..text.len() - 4].parse::<Invite>(), Err(Error::InvalidInvite(_))));
    let (_, server) = run_handshake(Connector::for_enrollment(&invite.trust_root), &cluster.acceptor).await;
    assert_eq!(server.unwrap(), None);

    let private_key = DeviceKey::generate().unwrap();
    let request = private_key.build_signing_request().unwrap();
    let retried_request = private_key.build_signing_request().unwrap();
    assert_eq!(derive_device_id(&request).unwrap(), derive_device_id(&retried_request).unwrap());
    assert!(derive_device_id(&request[1..]).is_err());
    let certificate =
        cluster.authority.device_issuer().issue_device_certificate(&request, &build_identity(1), get_now_s()).unwrap();
    let device = Credentials { trust_root: invite.trust_root, certificate, private_key };
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &cluster.acceptor).await;
    client.unwrap();
}

#[tokio::test]
async fn acknowledged_hello_completes_its_handshake() {
    let cluster = Cluster::new();
    let connector = Connector::for_node(&cluster.issue_device(1, 0), Protocol::Sync).unwrap();
    for acknowledgement_count in 1..=16 {
        let (client, server) = tokio::io::duplex(64 << 10);
        let (sender, mut inputs) = tokio::sync::mpsc::unbounded_channel();
        let client = tokio_util::io::InspectReader::new(client, move |input| sender.send(input.to_vec()).unwrap());
        let run_server = async {
            let mut hello = ClientHello::read(server).await?;
            hello.acknowledge().await?;
            assert_eq!(inputs.recv().await.unwrap(), [22]);
            for index in 1..acknowledgement_count {
                hello.acknowledge().await?;
                if ACKNOWLEDGEMENT_INTERVAL * index < MAX_QUEUE_TIME {
                    assert_eq!(inputs.recv().await.unwrap().len(), 1);
                }
            }
            cluster.acceptor.answer_hello(hello).await
        };
        let (connected, accepted) = tokio::try_join!(connector.connect(client), run_server).unwrap();
        assert_eq!((connected.identity, accepted.protocol), (Identity::Node(1), Protocol::Sync));
    }
}

#[tokio::test]
async fn highest_common_version_is_selected_and_disjoint_ranges_are_refused() {
    let cluster = Cluster::new();
    let device = cluster.issue_device(1, 0);
    for (protocol, credentials) in [
        (Protocol::Sync, &device),
        (Protocol::Enroll, &device),
        (Protocol::Proxy, &cluster.node),
        (Protocol::Raft, &cluster.node),
    ] {
        let build_connector = |version| Ok(Connector::for_node(credentials, protocol)?.with_version(version));
        let own_version = protocol.get_version();
        let results = run_handshake(build_connector(own_version), &cluster.acceptor).await;
        assert!(matches!(results, (Ok(_), Ok(_))), "{results:?}");
        for version in (1..own_version).chain([own_version + 1]) {
            let (client, server) = run_handshake(build_connector(version), &cluster.acceptor).await;
            assert!(matches!(client, Err(Error::ProtocolMismatch)), "{client:?}");
            let expected = format!(
                "version {own_version} of the {protocol:?} protocol, and the remote endpoint version {version}"
            );
            assert!(server.unwrap_err().to_string().contains(&expected));
        }
    }
}

#[tokio::test]
async fn device_refuses_a_revoked_node() {
    let cluster = Cluster::new();
    let mut device = cluster.issue_device(1, 0);
    device.trust_root.revoked_nodes.insert(1);
    let (client, _) = run_handshake(Connector::for_node(&device, Protocol::Sync), &cluster.acceptor).await;
    assert!(client.unwrap_err().to_string().contains("node/1 was removed"));
}
