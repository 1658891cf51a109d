//! A cluster loses every disk and is restored from a backup, with real devices.

use std::{fs, os::unix::fs::PermissionsExt, process::Stdio};

use homestate_core::{HouseholdId, Role};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::{Cluster, PROGRAM, wait_until};

struct Device(TempDir);

impl Device {
    async fn join(cluster: &Cluster, household: HouseholdId) -> Self {
        let device = Self(TempDir::new().unwrap());
        let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
        device.run_command(&["join", "--name", "device", &invite]).await;
        device.run_command(&["sync"]).await;
        device
    }

    /// Returns the command's JSON document. A held or refused action is not a failure.
    async fn run_command(&self, arguments: &[&str]) -> Value {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(arguments).arg("--json").arg("--dir").arg(self.0.path().join("store"));
        let output =
            command.env("XDG_STATE_HOME", self.0.path().join("state")).stdin(Stdio::null()).output().await.unwrap();
        let document: Value =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{arguments:?}: {output:?}"));
        assert!(output.status.success() || document["state"].is_string(), "{arguments:?}: {output:?}");
        document
    }

    /// Submits a booking whose effect appends a line to a file of this device.
    async fn submit_booking(&self, request_id: &str, idempotency_key: &str) -> Value {
        let action =
            json!({"request_id": request_id, "kind": "book", "idempotency_key": idempotency_key, "executor": "device"});
        let path = self.0.path().join("action.json");
        fs::write(&path, action.to_string()).unwrap();
        self.run_command(&["action", "submit", path.to_str().unwrap(), "--exec", &self.build_effect()]).await
    }

    fn build_effect(&self) -> String {
        format!("echo run >> '{}'", self.0.path().join("effects").display())
    }

    fn count_effects(&self) -> usize {
        fs::read_to_string(self.0.path().join("effects")).map_or(0, |text| text.lines().count())
    }
}

async fn erase_every_disk(cluster: &mut Cluster) {
    for node in 1..=3 {
        cluster.processes.kill_node(node).unwrap();
        fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
}

#[tokio::test]
async fn devices_upload_what_a_restored_cloud_lost_and_no_action_runs_again() {
    let (mut cluster, backups) = (Cluster::start().await, TempDir::new().unwrap());
    let location = format!("--location {}", backups.path().display());
    let create = "household create --name home --external-id customer-1";
    let created = cluster.run_command(create).await.1;
    let household: HouseholdId = created["household"].as_str().unwrap().parse().unwrap();
    let (laptop, phone) = (Device::join(&cluster, household).await, Device::join(&cluster, household).await);
    for key in ["deleted", "kept"] {
        laptop.run_command(&["put", key, "value"]).await;
        laptop.run_command(&["sync"]).await;
        let (exit_code, backup) = cluster.run_command(&format!("cluster backup {location} --keep 1")).await;
        assert_eq!((exit_code, &backup["household_count"]), (0, &json!(1)), "{backup}");
    }
    let listed = cluster.run_command(&format!("cluster list-backups {location}")).await.1;
    assert_eq!(listed["backups"].as_array().unwrap().len(), 1);
    assert_eq!(cluster.run_command("cluster stop-archive").await.0, 0);
    laptop.run_command(&["put", "lost", "value"]).await;
    laptop.run_command(&["delete", "deleted"]).await;
    assert_eq!(laptop.submit_booking("first", "trip").await["state"], "committed");
    laptop.run_command(&["sync"]).await;

    erase_every_disk(&mut cluster).await;
    let archive = TempDir::new().unwrap();
    let arguments = format!("cluster restore {location} --new-lineage --archive {}", archive.path().display());
    let (exit_code, restore) = cluster.run_command(&arguments).await;
    assert_eq!((exit_code, &restore["restored_count"]), (0, &json!(1)), "{restore}");
    assert_eq!(cluster.run_command(&arguments).await.1["existing_count"], 1);
    assert_eq!(cluster.run_command(create).await.1, created);
    assert_eq!(cluster.inspect_household(household).await.restore_hold.map(|devices| devices.len()), Some(2));

    // Only the laptop knows that the trip is booked, so the gate must wait for it.
    assert_eq!(phone.submit_booking("second", "trip").await["state"], "held");
    assert_eq!(laptop.submit_booking("first", "trip").await["state"], "committed");
    for device in [&laptop, &phone] {
        device.run_command(&["sync", "--exec", &device.build_effect()]).await;
    }
    assert_eq!(cluster.inspect_household(household).await.restore_hold, None);
    assert_eq!(phone.run_command(&["action", "status", "second"]).await["reason"], "duplicate");
    assert_eq!((laptop.count_effects(), phone.count_effects()), (1, 0));

    let items = phone.run_command(&["list", ""]).await;
    assert!(items["items"].as_array().unwrap().iter().map(|item| &item["key"]).eq(["kept", "lost"]), "{items}");
    for node in 1..=3 {
        let has_items = async || cluster.list_keys(node, household).await.is_some_and(|keys| keys == ["kept", "lost"]);
        wait_until("the replica has the uploaded writes", has_items).await;
    }
}

#[tokio::test]
async fn other_users_cannot_read_the_data_directory_or_a_backup() {
    let (cluster, backups) = (Cluster::start().await, TempDir::new().unwrap());
    cluster.create_household().await;
    let (exit_code, backup) =
        cluster.run_command(&format!("cluster backup --location {}", backups.path().display())).await;
    assert_eq!(exit_code, 0, "{backup}");
    for directory in [&cluster.processes.get_directory().get_data_directory(1), backups.path()] {
        let entries: Vec<_> = fs::read_dir(directory).unwrap().map(Result::unwrap).collect();
        assert!(!entries.is_empty(), "{} is empty", directory.display());
        for entry in entries {
            assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", entry.path().display());
        }
    }
}

#[tokio::test]
async fn the_cloud_service_sees_a_large_recovery_upload_at_once() {
    let (mut cluster, backups) = (Cluster::start().await, TempDir::new().unwrap());
    let location = format!("--location {}", backups.path().display());
    let household = cluster.create_household().await;
    let (laptop, phone) = (Device::join(&cluster, household).await, Device::join(&cluster, household).await);
    assert_eq!(cluster.run_command(&format!("cluster backup {location}")).await.0, 0);
    assert_eq!(cluster.run_command("cluster stop-archive").await.0, 0);
    let (path, mut value) = (laptop.0.path().join("value"), vec![0; 1 << 20]);
    laptop.run_command(&["put", "edge/first", "value"]).await;
    for index in 0..16 {
        StdRng::seed_from_u64(index).fill_bytes(&mut value);
        fs::write(&path, &value).unwrap();
        laptop.run_command(&["put", &format!("large/{index}"), "--file", path.to_str().unwrap()]).await;
    }
    laptop.run_command(&["put", "edge/last", "value"]).await;
    laptop.run_command(&["sync"]).await;
    erase_every_disk(&mut cluster).await;
    let archive = TempDir::new().unwrap();
    assert_eq!(
        cluster
            .run_command(&format!("cluster restore {location} --new-lineage --archive {}", archive.path().display()))
            .await
            .0,
        0
    );

    let token = cluster.processes.get_directory().read_service_token().unwrap();
    let has_edges = async || {
        let path = format!("/v1/households/{household}/list?prefix=edge/");
        let (_, response) = cluster.send_http_get(1, &path, Some(&token)).await;
        assert_eq!(response.contains("edge/first"), response.contains("edge/last"), "{response}");
        response.contains("edge/last")
    };
    tokio::join!(laptop.run_command(&["sync"]), wait_until("the service sees the upload", has_edges));
    phone.run_command(&["sync"]).await;
    assert_eq!(phone.run_command(&["list", "edge/"]).await["items"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn one_deleted_household_can_be_restored_and_bad_input_is_refused() {
    let (cluster, backups) = (Cluster::start().await, TempDir::new().unwrap());
    let location = format!("--location {}", backups.path().display());
    let households = [cluster.create_household().await, cluster.create_household().await];
    for arguments in [
        format!("cluster restore {location}"),
        format!("cluster backup {location}/missing"),
        "cluster backup --location ftp://backups".to_owned(),
    ] {
        assert_eq!(cluster.run_command(&arguments).await.0, 1, "{arguments}");
    }
    assert_eq!(cluster.run_command(&format!("cluster backup {location}")).await.0, 0);
    for household in households {
        assert_eq!(cluster.run_command(&format!("household delete --household {household} --yes")).await.0, 0);
    }
    let restore = |household| format!("cluster restore {location} --household {household}");
    assert_eq!(cluster.run_command(&restore(households[0])).await.1["restored_count"], 1);
    assert_eq!(cluster.run_command(&restore(HouseholdId { shard: 0, suffix: 1 })).await.0, 1);
    let leader = cluster.inspect_household(households[0]).await.leader;
    assert_eq!(cluster.list_keys(leader, households[0]).await, Some(vec![]));
    let (exit_code, refusal) = cluster.run_command(&format!("household inspect --household {}", households[1])).await;
    assert!(exit_code == 1 && refusal["error"].as_str().unwrap().contains("not found"), "{refusal}");
    // That node may be a follower of the other household's shard, and apply its deletion later.
    wait_until("the copy is deleted", async || cluster.list_keys(leader, households[1]).await.is_none()).await;
}
