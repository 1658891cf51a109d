//! The procedures of `docs/backup.md`.

mod clients;
mod confirmed_changes;
mod damaged_households;
mod events;
mod exports;
mod incomplete_archives;
mod lineages;
mod location_faults;
mod passive_locations;
mod paused_steps;
mod placements;
mod repeated_restores;
mod replaced_clusters;
mod replaced_credentials;
mod settings;
mod short_disks;
mod survivors;

use std::{
    fs,
    path::{Path, PathBuf},
};

use futures::FutureExt;
use homestate::{CloseReason, Error, HouseholdId, action::ActionState};
use homestate_server::admin::{AdminClient, AdminError, CreateHousehold, InitialBudget, Method};
use serde_json::json;
use tempfile::TempDir;

use super::{load::Load, *};
use crate::effects::{join_device, start_receiver};

/// A backup directory that can be made unreachable.
pub(super) struct Location {
    root: TempDir,
    pub path: PathBuf,
    /// `--location PATH`.
    pub option: String,
}

impl Location {
    pub fn create() -> Self {
        let root = TempDir::new().unwrap();
        let path = root.path().join("backups");
        fs::create_dir(&path).unwrap();
        Self { option: format!("--location {}", path.display()), path, root }
    }

    pub async fn back_up(&self, cluster: &Cluster) -> Value {
        expect_success(&format!("cluster backup {}", self.option), cluster.get_path()).await
    }

    /// Leaves an empty directory, as a lost mount does.
    pub fn unmount(&self) {
        fs::rename(self.path.join("homestate-v2"), self.root.path().join("unmounted")).unwrap();
    }

    /// A file that is still being written does not count.
    fn has_object_in(&self, directory_name: &str) -> bool {
        let directory = self.path.join("homestate-v2").join(directory_name);
        directory.exists() && list_files(&directory).iter().any(|path| path.file_name().unwrap().len() == 16)
    }

    fn assert_mount_point_empty(&self) {
        assert_eq!(fs::read_dir(&self.path).unwrap().count(), 0, "{:?}", list_files(&self.path));
    }

    fn mount(&self) {
        self.assert_mount_point_empty();
        fs::rename(self.root.path().join("unmounted"), self.path.join("homestate-v2")).unwrap();
    }
}

async fn start_single_shard() -> Cluster {
    Cluster::start_with(|options| options.shard_count = Some(1)).await
}

async fn wait_for_success(cluster: &Cluster, arguments: &str) {
    wait_until(arguments, async || cluster.run_command(arguments).await.0 == 0).await;
}

/// Returns a client of the service API at `node`, which repeats no request.
fn build_service_client(cluster: &Cluster, node: NodeId) -> AdminClient {
    let token = cluster.processes.get_directory().read_service_token().unwrap();
    let client = AdminClient::new(vec![(node, cluster.get_node(node).http_address.clone())], &token, None).unwrap();
    client.with_retry_timeout(Duration::ZERO)
}

/// Returns once the cloud service's put through `node` is confirmed.
pub(super) async fn put_rule(cluster: &Cluster, node: NodeId, household: HouseholdId, value: &str) {
    let (path, body) =
        (format!("/v1/households/{household}/put"), json!({"key": "rule", "value": value, "request_id": value}));
    let service = build_service_client(cluster, node);
    wait_until("the put is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok()).await;
}

/// Empties the disks of `nodes` at the same time, and starts them again.
pub(super) fn erase_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| _ = cluster.processes.kill_node(*node));
    for node in nodes {
        fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(*node)).unwrap();
        cluster.processes.start_node(*node).unwrap();
    }
}

pub(super) async fn erase_cluster(cluster: &mut Cluster) {
    let nodes = Vec::from_iter(cluster.processes.get_directory().get_nodes().iter().map(|node| node.id));
    erase_disks(cluster, &nodes);
    cluster.processes.wait_until_healthy().await.unwrap();
}

pub(super) async fn create_customer(cluster: &Cluster, external_id: &str) -> HouseholdId {
    let creation = CreateHousehold { name: "home".into(), external_id: Some(external_id.into()), ..Default::default() };
    cluster.admin.create_household(&creation).await.unwrap()
}

async fn sum_metric(cluster: &Cluster, nodes: &[NodeId], name: &str) -> u64 {
    futures::future::join_all(nodes.iter().map(|node| cluster.read_metric(*node, name))).await.into_iter().sum()
}

async fn run_at(cluster: &Cluster, command: &str, location: &Location) -> Value {
    expect_success(&format!("cluster {command} {}", location.option), cluster.get_path()).await
}

async fn copy_location(original: &Location, copy: &Location) {
    let run_copy = || std::process::Command::new("cp").arg("-aT").args([&original.path, &copy.path]).status().unwrap();
    wait_until("the location is copied", async || run_copy().success()).await;
}

/// Repeats the request until the service API answers it.
async fn call_service(cluster: &Cluster, household: HouseholdId, operation: &str, body: &Value) -> Value {
    let node = cluster.processes.get_directory().get_nodes().last().unwrap().id;
    let service = build_service_client(cluster, node).with_retry_timeout(load::TIME_LIMIT);
    service.call(Method::POST, &format!("/v1/households/{household}/{operation}"), body).await.unwrap()
}

pub(super) async fn get_rule(cluster: &Cluster, household: HouseholdId) -> Value {
    call_service(cluster, household, "get", &json!({"key": "rule"})).await["versions"][0]["value"].clone()
}

/// Replaces the webhook secret in the directory of `secret_owner`, which `cluster` uses, and resumes the outbox.
async fn resume_with_new_secret(cluster: &Cluster, secret_owner: &Cluster) {
    fs::write(secret_owner.get_path().join("webhook-secret"), format!("whsec_{:032x}", rand::random::<u128>()))
        .unwrap();
    wait_for_success(cluster, "cluster resume-outbox").await;
}

/// Acts as if the archive had been started from another copy of the cluster directory.
fn remove_archive_record(cluster: &Cluster) {
    fs::remove_file(cluster.get_path().join("archive.json")).unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_backups_and_archive_commands_leave_a_restorable_location_beside_a_dead_node() {
    let mut cluster = start_with_dead_node(3, 2).await;
    let (load, [first, second]) = (Load::start(&cluster.admin).await, [(); 2].map(|()| Location::create()));
    let directory = cluster.get_path().to_owned();
    fs::create_dir_all(first.path.join("data/2025")).unwrap();
    fs::write(first.path.join("data/2025/invoices.csv"), "kept").unwrap();
    let backup = run_interrupted(&format!("cluster backup {} --keep 2", first.option), &directory).await;
    assert_eq!((&backup["household_count"], &backup["missed_shards"]), (&json!(4), &json!([])));
    assert!(first.path.join("data/2025/invoices.csv").exists());
    let verify = async |location: &Location| {
        let report = run_interrupted(&format!("cluster verify-backup {}", location.option), &directory).await;
        assert_eq!(report["household_count"], 4);
        report["snapshot_count"].as_u64().unwrap()
    };
    // Another name of the location does not make the backup a copy without an archive.
    assert_eq!(
        expect_success(&format!("cluster backup {}/../backups", first.option), &directory).await["archived"],
        true
    );
    assert_eq!(second.back_up(&cluster).await["archived"], false);
    assert_eq!((verify(&first).await, verify(&second).await), (0, 4));

    run_interrupted(&format!("cluster move-archive {} --keep 1", second.option), &directory).await;
    assert_eq!(expect_success("cluster show-archive", &directory).await["location"], second.path.to_str().unwrap());
    assert_eq!(verify(&first).await, 4);
    assert_eq!(verify(&second).await, 0);
    assert_eq!(run_interrupted("cluster stop-archive", &directory).await["marked"], true);
    assert_eq!(verify(&second).await, 4);
    load.wait_for_progress().await;

    // A lifecycle rule deletes the old objects.
    let data_paths = || list_files(&second.path).into_iter().filter(|path| path.parent().unwrap().ends_with("data"));
    data_paths().step_by(2).for_each(|path| fs::remove_file(path).unwrap());
    expect_refusal(&format!("cluster verify-backup {}", second.option), &directory, "missing or damaged").await;
    second.back_up(&cluster).await;
    assert_eq!(verify(&second).await, 0);

    erase_cluster(&mut cluster).await;
    for _ in 0..2 {
        expect_refusal(&format!("cluster backup {} --keep 1", second.option), &directory, "another cluster").await;
    }
    cluster.processes.kill_node(3).unwrap();
    wait_for_leaders(&cluster).await;
    run_interrupted(&format!("cluster restore {}", second.option), &directory).await;
    assert_eq!(second.back_up(&cluster).await["household_count"], 4);
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreachable_store_delays_no_commit_and_the_archive_catches_up_across_a_leader_change() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let (load, doomed) = (Load::start(&cluster.admin).await, cluster.create_household().await);
    location.back_up(&cluster).await;
    load.wait_for_progress().await;
    // The devices' activations have then been archived, and the followers know that.
    let written_at = std::time::Instant::now();
    wait_until("two seconds of writes are archived", async || {
        let lag_ms = sum_metric(&cluster, &[1, 2, 3], "archive_lag_milliseconds").await;
        written_at.elapsed() > Duration::from_millis(3_000 + lag_ms)
    })
    .await;

    location.unmount();
    cluster.processes.kill_node(1).unwrap();
    load.wait_for_progress().await;
    let admin = cluster.admin.clone().with_retry_timeout(Duration::ZERO);
    let path = format!("/v1/admin/households/{doomed}");
    let is_unarchived = async || {
        admin.call::<Value>(Method::DELETE, &path, &()).await.unwrap_err().to_string().contains("the archive lacks")
    };
    wait_until("the deletion applies and its command fails", &is_unarchived).await;
    assert!(sum_metric(&cluster, &[2, 3], "archive_lag_milliseconds").await >= 4_000);
    wait_until("the repeated deletion has waited for the archive", &is_unarchived).await;
    location.assert_mount_point_empty();
    load.wait_for_progress().await;

    location.mount();
    expect_success(&format!("household delete --household {doomed} --yes"), cluster.get_path()).await;
    erase_cluster(&mut cluster).await;
    let restore = expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(4), &json!(0)));
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn webhook_waits_until_the_archive_is_written_again() {
    let (mut cluster, location, root) = (Cluster::start().await, Location::create(), TempDir::new().unwrap());
    let (mut requests, household) = (start_receiver(&mut cluster).await, cluster.create_household().await);
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.start_background_sync();
    let submit = async |request_id: &str| {
        let action = json!({"request_id": request_id, "kind": "book", "executor": "cloud"}).to_string();
        device.run_action(serde_json::from_str(&action).unwrap(), load::TIME_LIMIT).await.unwrap()
    };
    submit("archived").await;
    assert_eq!(requests.recv().await.unwrap(), "archived");

    location.unmount();
    let is_waiting = async || format!("{:?}", device.get_action_status("unarchived")).contains("AwaitingArchive");
    tokio::join!(submit("unarchived"), async {
        wait_until("the action says why it waits", is_waiting).await;
        assert!(requests.try_recv().is_err());
        location.mount();
        assert_eq!(requests.recv().await.unwrap(), "unarchived");
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletions_settings_later_households_and_added_shards_survive_a_restore() {
    let (mut cluster, location, root) = (Cluster::start().await, Location::create(), TempDir::new().unwrap());
    let (deleted, directory) = (create_customer(&cluster, "deleted").await, cluster.get_path().to_owned());
    let device = join_device(&cluster.admin, deleted, &root.path().join("deleted")).await;
    location.back_up(&cluster).await;
    device.put("note", "value").unwrap();
    device.sync().await.unwrap();
    run_interrupted(&format!("household delete --household {deleted} --yes"), &directory).await;
    assert!(matches!(device.sync().await, Err(Error::Closed(CloseReason::HouseholdDeleted))));

    expect_success("cluster add-shards --total 7", &directory).await;
    wait_until("the new shard is archived", async || {
        sum_metric(&cluster, &[1, 2, 3], "led_shards").await == 7
            && location.path.join("homestate-v2/shards/6/manifests").exists()
    })
    .await;
    let settings_path = location.path.join("homestate-v2/settings");
    let read_settings = || list_files(&settings_path).into_iter().flat_map(fs::read).collect::<Vec<_>>();
    let earlier_settings = read_settings();
    expect_success("cluster revoke-escrow", &directory).await;
    let is_archived = async || read_settings().iter().any(|bytes| !earlier_settings.contains(bytes));
    wait_until("the setting is archived", is_archived).await;
    let mut customers = Vec::new();
    while customers.last().is_none_or(|household: &HouseholdId| household.shard != 6) {
        customers.push(create_customer(&cluster, &customers.len().to_string()).await);
        // An enrollment succeeds once it is archived.
        join_device(&cluster.admin, *customers.last().unwrap(), &root.path().join(customers.len().to_string())).await;
    }

    erase_cluster(&mut cluster).await;
    assert_eq!(cluster.connect(1, deleted, 1).await.wait_for_close().await, Some(CloseReason::UnknownHousehold));
    let restore = expect_success(&format!("cluster restore {}", location.option), &directory).await;
    assert_eq!(restore["restored_count"], customers.len());
    wait_until("escrow is revoked", async || cluster.admin.get_cluster_status().await.unwrap().escrow_revoked).await;
    for (index, household) in customers.into_iter().enumerate() {
        assert_eq!(create_customer(&cluster, &index.to_string()).await, household);
    }
    assert!(matches!(device.sync().await, Err(Error::Closed(CloseReason::HouseholdDeleted))));

    location.back_up(&cluster).await;
    cluster.processes.kill_node(1).unwrap();
    wait_for_leaders(&cluster).await;
    run_interrupted(&format!("cluster restore --household {deleted}"), &directory).await;
    assert_eq!(create_customer(&cluster, "deleted").await, deleted);
    device.sync().await.unwrap();
    assert_eq!(cluster.list_keys(cluster.inspect_household(deleted).await.leader, deleted).await.unwrap(), ["note"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwritten_household_is_repaired_from_an_export_beside_a_dead_node() {
    let (cluster, location, root) = (start_with_dead_node(3, 1).await, Location::create(), TempDir::new().unwrap());
    let (load, household) = (Load::start(&cluster.admin).await, cluster.create_household().await);
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.put("backed-up", vec![0xff, 0]).unwrap();
    device.sync().await.unwrap();
    location.back_up(&cluster).await;
    device.put("archived", "good").unwrap();
    device.sync().await.unwrap();
    let export = || {
        let mut lines = Vec::new();
        device.export(&mut lines).map(|_| String::from_utf8(lines).unwrap()).unwrap()
    };
    // Cluster time may differ from this clock by the time of a message.
    let margin = Duration::from_millis(400);
    let (expected, time) = (export(), tokio::time::sleep(margin).map(|()| jiff::Timestamp::now()).await);
    tokio::time::sleep(margin).await;
    ["backed-up", "archived", "added"].into_iter().for_each(|key| _ = device.put(key, "bad").unwrap());
    device.sync().await.unwrap();

    let arguments = format!("household export --household {household} --at {time} --with-deletions");
    let mut command = tokio::process::Command::new(PROGRAM);
    let output = command.args(arguments.split(' ')).arg("--cluster").arg(cluster.get_path()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    device.import(&output.stdout[..]).unwrap();
    device.sync().await.unwrap();
    assert_eq!(export(), expected);
    expect_refusal(&format!("household export --household {household} --at 1000"), cluster.get_path(), "no backup")
        .await;
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn share_is_spent_while_the_cloud_awaits_a_restore_but_not_while_the_household_is_deleted() {
    let (mut cluster, location, root) = (Cluster::start().await, Location::create(), TempDir::new().unwrap());
    let (name, currency, period) = ("weekly".to_owned(), "EUR".to_owned(), "week".to_owned());
    let creation = CreateHousehold {
        name: "home".to_owned(),
        policy: Some(json!({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}}).into()),
        budgets: vec![InitialBudget { name, limit: 1000, currency, period, escrow: 500 }],
        ..Default::default()
    };
    let household = cluster.admin.create_household(&creation).await.unwrap();
    let device = join_device(&cluster.admin, household, root.path()).await;
    let has_share = async || device.sync().await.is_ok() && device.get_budget("weekly").unwrap().local_share > 0;
    wait_until("the device has a share", has_share).await;
    let spend = |request_id: &str| {
        let action = json!({"request_id": request_id, "kind": "buy", "spend": {"budget": "weekly", "amount": 1}});
        device.submit_action(serde_json::from_str(&action.to_string()).unwrap()).unwrap().state
    };
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    wait_until("the device learns that its household is unknown", async || {
        let _ = device.sync_for(Duration::from_millis(500)).await;
        format!("{:?}", device.get_sync_state().get_last_error()).contains("waiting for a restore")
    })
    .await;
    assert_eq!(spend("unknown"), ActionState::Committed);

    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    assert!(matches!(device.sync().await, Err(Error::Closed(CloseReason::HouseholdDeleted))));
    assert_eq!(spend("deleted"), ActionState::Refused);

    expect_success(&format!("cluster restore --household {household}"), cluster.get_path()).await;
    wait_until("the device has a share again", has_share).await;
    assert_eq!(spend("returned"), ActionState::Committed);
}
