//! The connections on which nodes forward: detection of a lost peer, and separation of actions from large transfers.

use std::{collections::BTreeMap, time::Duration};

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    commands::*,
    revoked_credentials::{HTTP_PREAMBLE, SESSIONS_PREAMBLE, connect_as_node},
    *,
};

/// Returns the kernel's timer (`kind:centiseconds`, in hexadecimal) of each connection that `node` has accepted at its
/// device address, by remote port.
fn list_accepted_connections(cluster: &Cluster, node: NodeId) -> BTreeMap<u16, String> {
    const ESTABLISHED_STATE: &str = "01";
    let parse_port = |address: &str, radix| u16::from_str_radix(address.rsplit(':').next().unwrap(), radix).unwrap();
    let local_port = parse_port(&cluster.get_node(node).device_address, 10);
    let tables = ["tcp", "tcp6"].map(|name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default());
    let rows =
        tables.iter().flat_map(|table| table.lines().skip(1)).map(|line| Vec::from_iter(line.split_whitespace()));
    rows.filter(|fields| parse_port(fields[1], 16) == local_port && fields[3] == ESTABLISHED_STATE)
        .map(|fields| (parse_port(fields[2], 16), fields[5].to_owned()))
        .collect()
}

#[tokio::test]
async fn node_closes_the_connection_of_a_silent_forwarder() {
    let cluster = Cluster::start().await;
    let mut stream = connect_as_node(&cluster, 1, HTTP_PREAMBLE).await;
    // The HTTP/2 preface and an empty SETTINGS frame. The kernel acknowledges what follows, as for a paused process.
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    stream.flush().await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(180), stream.read_to_end(&mut Vec::new())).await;
    assert!(result.is_ok(), "the connection is still open");
}

#[tokio::test]
async fn idle_connection_of_relayed_sessions_has_a_short_keepalive_timer() {
    let cluster = Cluster::start().await;
    let stream = connect_as_node(&cluster, 1, SESSIONS_PREAMBLE).await;
    let port = stream.get_ref().local_addr().unwrap().port();
    wait_until("a keepalive probe is due within 15 s", async || {
        let connections = list_accepted_connections(&cluster, 1);
        let centiseconds = connections.get(&port).and_then(|timer| timer.strip_prefix("02:"));
        centiseconds.is_some_and(|text| u64::from_str_radix(text, 16).unwrap() <= 1_500)
    })
    .await;
}

#[tokio::test]
async fn forwarded_actions_share_no_connection_with_large_transfers() {
    let cluster = Cluster::start_with(|options| {
        // A leader change would open further connections.
        (options.shard_count, options.consensus.peer_timeout_ms) = (Some(1), 10_000);
    })
    .await;
    let (household, token) = (cluster.create_household().await, read_token(cluster.get_path(), "service"));
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let call_operation = async |method: &str, operation: &str, body: &str| {
        let request = format_request(&format!("{method} /v1/households/{household}/{operation}"), &token, body);
        assert_eq!(send_until_available(async || connect_http(&cluster, follower).await, &request).await.0, 200);
    };
    call_operation("POST", "action/submit", r#"{"action":{"request_id":"1","kind":"booking"}}"#).await;
    for operation in ["list", "changes/stream"] {
        let initial_connections = list_accepted_connections(&cluster, leader);
        call_operation("GET", operation, "").await;
        wait_until(&format!("{operation} has opened a connection"), async || {
            list_accepted_connections(&cluster, leader).keys().any(|port| !initial_connections.contains_key(port))
        })
        .await;
    }
}
