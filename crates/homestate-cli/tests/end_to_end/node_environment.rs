//! A node beside a stalled log collector and behind a reverse proxy.

use std::{
    fs,
    io::{BufRead, BufReader},
    sync::Arc,
};

use homestate_server::launcher::ClusterOptions;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::rustls::{
    self,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::{service_api::build_client, support::*};

#[test]
fn a_node_with_a_stalled_log_keeps_serving_and_then_reports_the_dropped_lines() {
    let (mut log, options) = (None, ClusterOptions::for_loopback(1, None).unwrap());
    let fixture = Fixture::start_program(options, |directory| {
        let path = directory.get_path().join("log.fifo");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        log = Some(fs::File::options().read(true).write(true).open(&path).unwrap());
        write_node_wrapper(directory, &format!("2> {}", path.display()))
    });
    let household = fixture.create_household();
    let service = build_client(&fixture, 0, &household);
    // Each request is logged, although its token is wrong.
    let address = &fixture.cluster.get_directory().get_nodes()[0].http_address;
    let stranger = crate::http::HttpClient::new(format!("http://{address}/v1/admin"), "wrong");
    for _ in 0..6000 {
        assert_eq!(stranger.fetch("POST", "households", json!({})).0, 401);
    }
    service.post("put", json!({ "key": "seat", "value": "aisle" }));
    let monitor = crate::http::HttpClient::new(format!("http://{address}"), "");
    let metrics = monitor.send_request("GET", "metrics", "").into_body().read_to_string().unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix("homestate_dropped_log_lines_total "));
    assert!(count.unwrap().parse::<u64>().unwrap() > 1000, "{metrics}");
    let mut lines = BufReader::new(log.unwrap()).lines().map(Result::unwrap);
    let report = lines.find(|line| line.contains("dropped_line_count")).unwrap();
    assert!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["dropped_line_count"].as_u64() > Some(1000));
}

#[test]
fn https_accepts_tls_1_2() {
    let options = ClusterOptions { http_tls: true, ..ClusterOptions::for_loopback(1, None).unwrap() };
    let fixture = Fixture::start_with(options, |_| {});
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(fixture.get_path("cluster/ca.pem")).unwrap()).unwrap();
    #[expect(deprecated, reason = "ring is the only provider that builds without cmake")]
    let builder = rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let config = builder.with_protocol_versions(&[&rustls::version::TLS12]).unwrap().with_root_certificates(roots);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let response = fixture.runtime.block_on(async {
        let address = &fixture.cluster.get_directory().get_nodes()[0].http_address;
        let stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let mut stream = connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap();
        stream.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.map(|_| response).unwrap()
    });
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}
