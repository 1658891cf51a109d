//! A restore leaves the disks' reserve to the other households.

use super::*;

/// With `is_short`, the reserve exceeds any disk from the next start on.
fn configure_reserve(cluster: &Cluster, is_short: bool) {
    for node in 1..=3 {
        let path = cluster.processes.get_directory().get_config_path(node);
        let mut config = homestate_server::config::Config::load(&path).unwrap();
        config.storage.reserve_bytes = is_short.then_some(1 << 60);
        config.save(&path).unwrap();
    }
}

async fn restart_with_reserve(cluster: &mut Cluster, is_short: bool) {
    configure_reserve(cluster, is_short);
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
}

#[tokio::test]
async fn restore_fails_on_short_disks_and_succeeds_once_they_have_space() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "value").await;
    location.back_up(&cluster).await;
    wait_for_success(&cluster, &format!("household delete --household {household} --yes")).await;
    for is_whole_cluster in [false, true] {
        let scope = if is_whole_cluster { location.option.clone() } else { format!("--household {household}") };
        if is_whole_cluster {
            configure_reserve(&cluster, true);
            erase_cluster(&mut cluster).await;
        } else {
            restart_with_reserve(&mut cluster, true).await;
        }
        expect_refusal(&format!("cluster restore {scope}"), cluster.get_path(), "lack disk space").await;
        assert_eq!(cluster.list_keys(1, household).await, None);
        restart_with_reserve(&mut cluster, false).await;
        wait_for_success(&cluster, &format!("cluster restore {scope}")).await;
        assert_eq!(get_rule(&cluster, household).await, "value");
    }
}
