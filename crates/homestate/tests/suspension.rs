//! A suspended device holds no lock and no connection, and continues where it stopped.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use homestate::{
    Device, DeviceId, Error, HouseholdId, Options, Principal, Role, Store,
    action::{Action, ActionState, Executor, FileGuard, Outcome, Reason},
};
use homestate_net::{CertificateAuthority, DeviceIdentity};
use tempfile::TempDir;

/// Only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(300);

struct Fixture {
    authority: CertificateAuthority,
    root: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self { authority: CertificateAuthority::generate().unwrap(), root: tempfile::tempdir().unwrap() }
    }

    fn build_options(&self) -> Options {
        Options { guard: Arc::new(FileGuard::new(self.root.path().join("guards"))), ..Options::default() }
    }

    fn create_device(&self, name: &str, device: u64) -> Device {
        let principal = Principal { device: DeviceId(device), member: "gisela".to_owned(), role: Role::Owner };
        let identity = DeviceIdentity { household: HouseholdId { shard: 0, suffix: 1 }, principal };
        let credentials = self.authority.issue_device_credentials(&identity, 1_800_000_000).unwrap();
        Device::create(self.root.path().join(name), credentials, Vec::new(), self.build_options()).unwrap()
    }

    fn open_store(&self, name: &str) -> homestate::Result<Store> {
        Store::open(self.root.path().join(name), &self.build_options())
    }
}

async fn wait_for_key(device: &Device, key: &str) {
    let mut subscription = device.subscribe(key).unwrap();
    while device.get(key).unwrap().item.is_absent() {
        tokio::time::timeout(TIMEOUT, subscription.receive_changes()).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn another_process_may_use_a_suspended_store() {
    let fixture = Fixture::new();
    let phone = fixture.create_device("phone", 1);
    phone.put("seat", "aisle").unwrap();
    phone.get("seat").unwrap();
    let mut subscription = phone.subscribe("").unwrap();
    assert!(matches!(fixture.open_store("phone"), Err(Error::Locked { .. })));
    for _ in 0..2 {
        phone.suspend().await.unwrap();
    }
    let results = [
        phone.get("seat").map(drop),
        phone.list("").map(drop),
        phone.put("seat", "lost").map(drop),
        phone.export(std::io::sink()).map(drop),
        phone.verify().map(drop),
        phone.compact(),
        phone.get_status().map(drop),
        phone.submit_action(Action::new("lost", "book")).map(drop),
        phone.sync().await.map(drop),
        phone.sync_peer("127.0.0.1:1").await.map(drop),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(Error::Suspended))), "{results:?}");

    let extension = fixture.open_store("phone").unwrap();
    extension.put("seat", "window").unwrap();
    extension.submit_action(Action::new("trip", "book")).unwrap();
    assert!(matches!(phone.resume().await, Err(Error::Locked { .. })));
    assert!(matches!(phone.get("seat"), Err(Error::Suspended)));
    drop(extension);
    for _ in 0..2 {
        phone.resume().await.unwrap();
    }
    assert!(matches!(fixture.open_store("phone"), Err(Error::Locked { .. })));
    assert_eq!(subscription.receive_changes().await.unwrap().changes[0].key, "seat");
    assert_eq!(phone.get_action_status("trip").unwrap().state, ActionState::Held);
    // The handle last read "aisle", so its put keeps the value that it has not seen.
    phone.put("seat", "middle").unwrap();
    let mut values = Vec::from_iter(phone.get("seat").unwrap().item.iter_values().cloned());
    values.sort();
    assert_eq!(values, ["middle", "window"]);
    assert!(phone.verify().unwrap().is_intact());
}

#[test]
fn cached_documents_survive_neither_a_rollback_nor_a_suspension() {
    let fixture = Fixture::new();
    drop(fixture.create_device("phone", 1));
    let store = fixture.open_store("phone").unwrap();
    let read_document = || store.read(|transaction| transaction.read_document::<u8>("test/count")).unwrap();
    assert_eq!(read_document(), None);
    let result = store.write(|transaction| {
        transaction.write_document("test/count", &1u8)?;
        Err::<(), _>(Error::Suspended)
    });
    assert!(result.is_err());
    assert_eq!(read_document(), None);

    store.suspend_store().unwrap();
    let extension = fixture.open_store("phone").unwrap();
    extension.write(|transaction| transaction.write_document("test/count", &2u8)).unwrap();
    drop(extension);
    store.resume_store().unwrap();
    assert_eq!(read_document(), Some(2));
}

#[tokio::test]
async fn a_device_does_not_resume_on_the_store_of_another() {
    let fixture = Fixture::new();
    let phone = fixture.create_device("phone", 1);
    phone.suspend().await.unwrap();
    std::fs::remove_dir_all(fixture.root.path().join("phone")).unwrap();
    fixture.create_device("phone", 2).put("seat", "aisle").unwrap();
    assert!(phone.resume().await.unwrap_err().to_string().contains("another device"));
    assert!(!fixture.open_store("phone").unwrap().get("seat").unwrap().item.is_absent());
}

#[tokio::test]
async fn a_suspension_ends_the_sessions_with_peers_and_they_return() {
    let fixture = Fixture::new();
    let (hub, phone) = (fixture.create_device("hub", 1), fixture.create_device("phone", 2));
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let _session = phone.follow_peer(&listener.get_address().to_string());
    let (phone_end, hub_end) = tokio::io::duplex(1 << 16);
    let served: BoxFuture<'_, _> = Box::pin(hub.serve_peer_stream(Box::new(hub_end)));
    let (served, suspended) = tokio::join!(served, hub.suspend());
    assert!(matches!((served, suspended), (Err(Error::Suspended), Ok(()))));
    assert!(phone.sync_peer_stream(Box::new(phone_end)).await.is_err());
    hub.resume().await.unwrap();
    for (key, suspended, writer) in [("first", &phone, &hub), ("second", &hub, &phone)] {
        suspended.suspend().await.unwrap();
        writer.put(key, "saved").unwrap();
        suspended.resume().await.unwrap();
        phone.notify_network_available();
        wait_for_key(suspended, key).await;
    }
}

#[tokio::test]
async fn suspensions_during_a_download_lose_no_write_and_no_change() {
    const KEY_COUNT: usize = 40;
    let fixture = Fixture::new();
    let (hub, phone) = (fixture.create_device("hub", 1), fixture.create_device("phone", 2));
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().to_string();
    let mut subscription = phone.subscribe("").unwrap();
    for index in 0..KEY_COUNT {
        hub.put(&format!("hub/{index}"), vec![index as u8; 50_000]).unwrap();
        // The delay only varies the step at which the sync is interrupted.
        let suspend = async {
            tokio::time::sleep(Duration::from_millis(index as u64 / 2)).await;
            phone.suspend().await
        };
        let (synced, suspended) = tokio::join!(phone.sync_peer(&address), suspend);
        assert!(matches!((&synced, &suspended), (Ok(_) | Err(Error::Suspended), Ok(()))), "{synced:?} {suspended:?}");
        fixture.open_store("phone").unwrap().put(&format!("extension/{index}"), "saved").unwrap();
        phone.resume().await.unwrap();
    }
    phone.sync_peer(&address).await.unwrap();
    for device in [&hub, &phone] {
        assert_eq!(device.list("").unwrap().items.len(), 2 * KEY_COUNT);
        assert!(device.verify().unwrap().is_intact());
    }
    let mut changed_keys = std::collections::BTreeSet::new();
    while changed_keys.len() < 2 * KEY_COUNT {
        let page = tokio::time::timeout(TIMEOUT, subscription.receive_changes()).await.unwrap().unwrap();
        changed_keys.extend(page.changes.into_iter().map(|change| change.key));
    }
}

#[tokio::test]
async fn a_subscriber_waits_for_the_end_of_a_suspension() {
    let fixture = Fixture::new();
    let phone = fixture.create_device("phone", 1);
    let mut subscription = phone.subscribe("").unwrap();
    phone.put("seat", "aisle").unwrap();
    phone.suspend().await.unwrap();
    let mut changes = std::pin::pin!(subscription.receive_changes());
    assert!(futures::poll!(&mut changes).is_pending());
    phone.resume().await.unwrap();
    assert_eq!(tokio::time::timeout(TIMEOUT, changes).await.unwrap().unwrap().changes[0].key, "seat");
}

#[tokio::test]
async fn no_action_is_held_for_a_handler_that_a_resumption_makes_available() {
    let fixture = Fixture::new();
    let phone = fixture.create_device("phone", 1);
    let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    assert_eq!(phone.submit_action(action.clone()).unwrap().reason, Some(Reason::NoHandler));
    phone.set_effect_handler(Arc::new(|_| async { Outcome::Succeeded.into() }));
    // This does not reopen the store, as after a suspension whose call was cancelled.
    phone.resume().await.unwrap();
    assert_eq!(phone.submit_action(action).unwrap().reason, Some(Reason::NeedsGate));
}
