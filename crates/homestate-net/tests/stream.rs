//! The stream against rustls's own record layer: key updates, closing and damaged input.

#![allow(deprecated, reason = "the product uses the provider of ring too")]

use std::{
    io::{ErrorKind, Write},
    sync::Arc,
};

use homestate_net::*;
use rustls::{
    ClientConfig, RootCertStore, SupportedCipherSuite,
    crypto::{
        CryptoProvider,
        ring::{cipher_suite, default_provider},
    },
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

type Client = tokio_rustls::client::TlsStream<DuplexStream>;

fn create_node() -> (CertificateAuthority, Acceptor) {
    let authority = CertificateAuthority::generate().unwrap();
    let acceptor = Acceptor::for_node(&authority.issue_node_credentials(1, &[]).unwrap()).unwrap();
    (authority, acceptor)
}

/// The client sends records of 32 bytes, so each handshake message spans several.
async fn connect_client() -> (Client, TlsStream<DuplexStream>) {
    connect_with_suite(cipher_suite::TLS13_AES_128_GCM_SHA256).await
}

async fn connect_with_suite(suite: SupportedCipherSuite) -> (Client, TlsStream<DuplexStream>) {
    let ((authority, acceptor), (client, server)) = (create_node(), tokio::io::duplex(64 << 10));
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.certificate_pem().as_bytes()).unwrap()).unwrap();
    let provider = Arc::new(CryptoProvider { cipher_suites: vec![suite], ..default_provider() });
    let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&rustls::version::TLS13]);
    let mut config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![format!("homestate-enroll/{}", Protocol::Enroll.get_version()).into_bytes()];
    config.max_fragment_size = Some(32);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let (client, accepted) =
        tokio::join!(connector.connect("node.homestate".try_into().unwrap(), client), acceptor.accept(server));
    (client.unwrap(), accepted.unwrap().stream)
}

#[tokio::test]
async fn data_flows_across_key_updates_and_after_the_client_has_closed() {
    let (mut client, mut server) = connect_client().await;
    for value in 0..3 {
        client.get_mut().1.refresh_traffic_keys().unwrap();
        client.write_u64(value).await.unwrap();
        assert_eq!(server.read_u64().await.unwrap(), value);
        server.write_u64(value).await.unwrap();
        assert_eq!(client.read_u64().await.unwrap(), value);
    }
    client.shutdown().await.unwrap();
    assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    server.write_all(b"last").await.unwrap();
    server.shutdown().await.unwrap();
    let mut rest = Vec::new();
    client.read_to_end(&mut rest).await.unwrap();
    assert_eq!(rest, b"last");
    assert_eq!(server.write(b"late").await.unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test]
async fn a_client_that_offers_only_chacha20_exchanges_data() {
    let (mut client, mut server) = connect_with_suite(cipher_suite::TLS13_CHACHA20_POLY1305_SHA256).await;
    client.get_mut().1.refresh_traffic_keys().unwrap();
    client.write_u64(1).await.unwrap();
    assert_eq!(server.read_u64().await.unwrap(), 1);
    server.write_u64(2).await.unwrap();
    assert_eq!(client.read_u64().await.unwrap(), 2);
}

#[tokio::test]
async fn an_end_without_close_notify_is_an_error() {
    let (mut client, mut server) = connect_client().await;
    client.write_u8(1).await.unwrap();
    drop(client);
    assert_eq!(server.read_u8().await.unwrap(), 1);
    assert_eq!(server.read(&mut [0]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn a_damaged_record_ends_both_directions_after_the_data_before_it() {
    let (mut client, mut server) = connect_client().await;
    client.write_u8(1).await.unwrap();
    client.get_mut().0.write_all(&[&[23, 3, 3, 0, 20][..], &[0; 20]].concat()).await.unwrap();
    client.write_u8(2).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), 1);
    for error in [server.read_u8().await.unwrap_err(), server.write_u8(3).await.unwrap_err()] {
        assert!(matches!(error.into(), Error::Tls(rustls::Error::DecryptError)));
    }
    let error = Error::from(client.read_u8().await.unwrap_err());
    assert!(matches!(error, Error::Tls(rustls::Error::AlertReceived(_))), "{error}");
}

#[tokio::test]
async fn a_client_that_does_not_speak_tls_gets_an_alert() {
    let (mut client, server) = tokio::io::duplex(1024);
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(matches!(create_node().1.accept(server).await, Err(Error::Tls(_))));
    assert_eq!(client.read_u8().await.unwrap(), u8::from(rustls::ContentType::Alert));
}

#[tokio::test]
async fn a_client_takes_tickets_key_updates_and_data_that_arrive_with_the_handshake() {
    let node = CertificateAuthority::generate().unwrap().issue_node_credentials(1, &[]).unwrap();
    let connector = Connector::for_node(&node, Protocol::Proxy).unwrap().with_resumption();
    let mut config = Arc::unwrap_or_clone(build_https_config(&node).unwrap());
    config.alpn_protocols = vec![format!("homestate-proxy/{}", Protocol::Proxy.get_version()).into_bytes()];
    (config.ticketer, config.send_tls13_tickets) = (rustls::crypto::ring::Ticketer::new().unwrap(), 2);
    // The tickets and the first data then follow the server's `Finished` in the same write.
    (config.send_half_rtt_data, config.max_fragment_size) = (true, Some(32));
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    for is_resumed in [false, true] {
        let (client, server) = tokio::io::duplex(64 << 10);
        let accept = acceptor.accept_with(server, |connection| connection.writer().write_all(&[7; 100]).unwrap());
        let (connected, server) = tokio::join!(connector.connect(client), accept);
        let (mut client, mut server, mut first_bytes) = (connected.unwrap().stream, server.unwrap(), [0; 100]);
        client.read_exact(&mut first_bytes).await.unwrap();
        assert_eq!((first_bytes, client.is_resumed()), ([7; 100], is_resumed));
        for value in 0..3 {
            server.get_mut().1.refresh_traffic_keys().unwrap();
            server.write_u64(value).await.unwrap();
            assert_eq!(client.read_u64().await.unwrap(), value);
            client.write_u64(value).await.unwrap();
            assert_eq!(server.read_u64().await.unwrap(), value);
        }
        client.shutdown().await.unwrap();
        assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    }
}
