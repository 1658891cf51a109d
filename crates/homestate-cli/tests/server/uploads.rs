//! One household's incomplete uploads do not delay another's.

use homestate_core::limits::MAX_MESSAGE_BYTES;
use tokio::io::AsyncWriteExt;

use crate::fixture::Cluster;

#[tokio::test]
async fn upload_commits_while_stalled_frames_of_other_households_keep_their_sessions() {
    let cluster =
        Cluster::start_with(|options| (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), 3 << 20))
            .await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    for node in [leader, follower] {
        let mut stalled_streams = Vec::new();
        for _ in 0..3 {
            let mut client = cluster.connect(node, cluster.create_household().await, 1).await;
            client.put("first", "value").await.unwrap();
            let (mut stream, _) = client.framed.into_parts();
            stream.write_all(&(MAX_MESSAGE_BYTES as u32).to_le_bytes()).await.unwrap();
            stream.flush().await.unwrap();
            stalled_streams.push(stream);
        }
        let value: Vec<u8> = rand::random_iter().take(500_000).collect();
        cluster.connect(node, household, 1).await.put("photo", value).await.unwrap();
        assert_eq!(cluster.read_metric(node, "overload_refusals_total").await, 0, "node {node} has ended a session");
    }
}
