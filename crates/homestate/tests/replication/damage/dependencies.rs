//! A repair shows and uploads no write without a damaged one that it depends on and that its author still has.

use super::*;

const WATCH: usize = 3;

/// Zeroes the page that has the last `text`.
fn erase_page(bytes: &mut [u8], text: &str) {
    let offset = bytes.windows(text.len()).rposition(|window| window == text.as_bytes()).unwrap();
    bytes[offset / 4096 * 4096..][..4096].fill(0);
}

/// The phone saves a document, and `referrer` reads it through the hub and saves a reference. The hub then loses the document.
fn lose_relayed_document(referrer: usize, erases_page: bool) -> Network {
    let mut network = Network::new(4);
    network.sync_all();
    // Each of these writes has a page of its own.
    network.stores[HUB].put("earlier", "e".repeat(3000)).unwrap();
    network.stores[PHONE].put("document", "max=1000".repeat(400)).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| network.try_sync(index, Some(HUB)).unwrap());
    network.stores[referrer].put("reference", "r".repeat(3000)).unwrap();
    network.try_sync(LAPTOP, Some(HUB)).unwrap();
    if erases_page {
        let options = network.build_options();
        let store = network.stores[HUB].salvage_to_memory(&options, |bytes| erase_page(bytes, "max=1000")).unwrap();
        network.replace_store(HUB, store);
    } else {
        damage_text(&mut network, HUB, "max=1000");
    }
    assert_eq!(sync_and_list_keys(&mut network, [HUB, HUB]), ["earlier"]);
    network
}

fn sync_and_list_keys(network: &mut Network, indexes: [usize; 2]) -> Vec<String> {
    indexes.into_iter().chain([WATCH]).for_each(|index| network.sync_cloud(index));
    read_items(&network.stores[WATCH]).unwrap().into_keys().collect()
}

#[test]
fn a_relayed_write_waits_for_its_damaged_dependency_and_is_not_dropped() {
    for erases_page in [false, true] {
        let mut network = lose_relayed_document(LAPTOP, erases_page);
        assert!(read_values(&network.stores[HUB], "reference").is_empty());
        assert_eq!(sync_and_list_keys(&mut network, [PHONE, HUB]), ["document", "earlier", "reference"]);
    }
}

#[test]
fn an_own_write_waits_for_its_damaged_dependency_and_the_error_names_the_device() {
    for erases_page in [false, true] {
        let mut network = lose_relayed_document(HUB, erases_page);
        let error = network.stores[HUB].get_guard_status().unwrap().problem.unwrap();
        assert!(error.ends_with(&build_principal(PHONE).device.to_string()), "{error}");
        assert_eq!(sync_and_list_keys(&mut network, [PHONE, HUB]), ["document", "earlier", "reference"]);
        assert_eq!(network.stores[HUB].verify().unwrap(), Default::default());
    }
}

#[test]
fn waiting_writes_survive_a_second_rebuild() {
    for referrer in [LAPTOP, HUB] {
        let mut network = lose_relayed_document(referrer, false);
        let options = network.build_options();
        network.replace_store(HUB, network.stores[HUB].salvage_to_memory(&options, |_| {}).unwrap());
        assert_eq!(sync_and_list_keys(&mut network, [HUB, HUB]), ["earlier"]);
        assert_eq!(sync_and_list_keys(&mut network, [PHONE, HUB]), ["document", "earlier", "reference"]);
    }
}

#[test]
fn the_wait_ends_when_the_author_has_lost_the_dependency_too() {
    let mut network = lose_relayed_document(HUB, false);
    damage_text(&mut network, PHONE, "max=1000");
    assert_eq!(sync_and_list_keys(&mut network, [PHONE, HUB]), ["earlier"], "the laptop still has it");
    damage_text(&mut network, LAPTOP, "max=1000");
    assert_eq!(sync_and_list_keys(&mut network, [LAPTOP, HUB]), ["earlier", "reference"]);
    assert_eq!(network.stores[HUB].get_losses().unwrap().write_count, 1);
}

#[test]
fn a_write_waits_for_its_devices_own_damaged_one_that_a_peer_has() {
    let mut network = Network::new(4);
    network.sync_all();
    network.stores[PHONE].put("document", "max=1000").unwrap();
    network.try_sync(PHONE, Some(HUB)).unwrap();
    network.stores[PHONE].put("reference", "document").unwrap();
    damage_text(&mut network, PHONE, "max=1000");
    assert!(sync_and_list_keys(&mut network, [PHONE, PHONE]).is_empty());
    assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "reference"]);
}

#[test]
fn a_store_without_revocations_accepts_only_a_peer_that_has_its_whole_log() {
    let mut network = Network::new(3);
    network.sync_all();
    network.stores[PHONE].put("rule", "never").unwrap();
    [PHONE, HUB].into_iter().for_each(|index| network.sync_cloud(index));
    network.stores[PHONE].write(|transaction| transaction.delete_document("revocations")).unwrap();
    let options = network.build_options();
    network.replace_store(PHONE, network.stores[PHONE].salvage_to_memory(&options, |_| {}).unwrap());
    assert!(matches!(network.try_sync(PHONE, Some(LAPTOP)), Err(Error::Damaged(_))));
    network.try_sync(PHONE, Some(HUB)).unwrap();
    assert_eq!(read_values(&network.stores[PHONE], "rule"), ["never"]);
}

#[test]
fn a_repair_does_not_wait_for_a_corrupt_device_id() {
    for rebuilds_twice in [false, true] {
        let mut network = Network::new(4);
        network.sync_all();
        network.stores[PHONE].put("document", "max=1000").unwrap();
        // A new process has a new actor, so no intact row names the author of the first write.
        let options = network.build_options();
        network.replace_store(PHONE, network.stores[PHONE].copy_to_memory(&options).unwrap());
        network.stores[PHONE].put("reference", "intact").unwrap();
        // In a pending write's header, the device id follows the key.
        let header = [b"\x08document".as_slice(), &[build_principal(PHONE).device.0 as u8]].concat();
        let corrupt_device_id = |bytes: &mut Vec<u8>| {
            let value_offset = bytes.windows(8).rposition(|window| window == b"max=1000").unwrap();
            let offset = bytes[..value_offset].windows(header.len()).rposition(|window| window == header).unwrap();
            bytes[offset + header.len() - 1] = 0x7f;
        };
        let options = network.build_options();
        network.replace_store(PHONE, network.stores[PHONE].salvage_to_memory(&options, corrupt_device_id).unwrap());
        if rebuilds_twice {
            let options = network.build_options();
            network.replace_store(PHONE, network.stores[PHONE].salvage_to_memory(&options, |_| {}).unwrap());
        }
        let keys = sync_and_list_keys(&mut network, [PHONE, PHONE]);
        assert_eq!(read_values(&network.stores[PHONE], "reference"), ["intact"]);
        assert_eq!(keys, ["reference"]);
        assert_eq!(network.stores[PHONE].get_losses().unwrap().write_count, 1);
    }
}

#[test]
fn a_sync_of_the_awaited_device_ends_the_wait_although_its_application_writes_nothing() {
    for referrer in [PHONE, LAPTOP] {
        let mut network = Network::new(4);
        network.sync_all();
        let hub_backup = network.back_up_store(HUB);
        network.stores[HUB].put("document", "max=1000").unwrap();
        network.try_sync(HUB, Some(PHONE)).unwrap();
        network.replace_store(HUB, hub_backup);
        // The phone saves the reference itself, or relays it.
        let laptop_backup = network.back_up_store(LAPTOP);
        network.stores[referrer].put("reference", "document").unwrap();
        network.try_sync(LAPTOP, Some(PHONE)).unwrap();
        network.replace_store(LAPTOP, laptop_backup);
        damage_text(&mut network, PHONE, "max=1000");
        assert!(sync_and_list_keys(&mut network, [PHONE, HUB]).is_empty());
        assert_eq!(sync_and_list_keys(&mut network, [LAPTOP, PHONE]), ["reference"]);
        assert!(!network.stores[PHONE].is_repairing());
    }
}

#[test]
fn a_write_waits_for_a_damaged_one_that_a_peer_has_received_and_not_acknowledged() {
    let mut network = Network::new(4);
    network.sync_all();
    network.stores[PHONE].put("document", "max=1000").unwrap();
    let connection = network.connect(PHONE, Some(HUB));
    while read_values(&network.stores[HUB], "document").is_empty() {
        run_exchange(&mut network, connection);
    }
    network.disconnect(connection);
    network.stores[PHONE].put("reference", "document").unwrap();
    damage_text(&mut network, PHONE, "max=1000");
    assert!(sync_and_list_keys(&mut network, [PHONE, PHONE]).is_empty());
    assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "reference"]);
}

#[test]
fn a_relayed_write_after_a_lost_one_is_uploaded_once_if_its_author_cannot_deliver_the_original() {
    for is_intact_on_author in [false, true] {
        let mut network = Network::new(4);
        network.enroll_devices();
        network.stores[PHONE].put("reference", "archived").unwrap();
        network.sync_all();
        network.stores[PHONE].put("document", "max=1000").unwrap();
        network.stores[PHONE].put("reference", "first edit").unwrap();
        let writes = [Write::put("reference", "second edit"), Write::put("summary", "new summary")];
        network.stores[PHONE].save_transaction(&writes).unwrap();
        network.try_sync(PHONE, Some(HUB)).unwrap();
        [HUB, PHONE].into_iter().for_each(|index| damage_text(&mut network, index, "max=1000"));
        if !is_intact_on_author {
            ["first edit", "second edit"].into_iter().for_each(|text| damage_text(&mut network, PHONE, text));
        }
        // Each repair waits until the devices that may have an original have synchronized.
        (0..4).for_each(|_| [HUB, PHONE, LAPTOP, WATCH].into_iter().for_each(|index| network.sync_cloud(index)));
        for store in &network.stores {
            assert_eq!(["reference", "summary"].map(|key| read_values(store, key)), [["second edit"], ["new summary"]]);
            assert_eq!(store.get("summary").unwrap().item.versions[0].device, build_principal(PHONE).device);
        }
    }
}

#[test]
fn a_write_that_a_peer_uploaded_before_it_received_the_damaged_one_does_not_end_the_wait() {
    let mut network = Network::new(4);
    network.sync_all();
    network.stores[PHONE].put("document", "max=1000").unwrap();
    // The peer session delivers the document, and nothing in the other direction.
    let hub_backup = network.copy_store(HUB);
    network.stores[HUB].put("photo", "large").unwrap();
    network.sync_cloud(HUB);
    network.replace_store(HUB, hub_backup);
    network.try_sync(PHONE, Some(HUB)).unwrap();
    network.stores[PHONE].put("reference", "document").unwrap();
    damage_text(&mut network, PHONE, "max=1000");
    assert_eq!(sync_and_list_keys(&mut network, [PHONE, PHONE]), ["photo"]);
    assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "photo", "reference"]);
}

#[test]
fn a_copy_of_a_store_that_has_the_damaged_write_does_not_end_the_wait() {
    // The hub receives the write, is its author, or relays it.
    for (author, copied) in [(PHONE, HUB), (HUB, HUB), (LAPTOP, LAPTOP)] {
        let mut network = Network::new(4);
        network.sync_all();
        let copy = network.copy_store(copied);
        network.stores[author].put("document", "max=1000").unwrap();
        [LAPTOP, PHONE].into_iter().for_each(|index| network.try_sync(index, Some(HUB)).unwrap());
        network.stores[PHONE].put("reference", "document").unwrap();
        damage_text(&mut network, PHONE, "max=1000");
        assert!(sync_and_list_keys(&mut network, [PHONE, PHONE]).is_empty());
        let original = std::mem::replace(&mut network.stores[copied], copy);
        assert!(sync_and_list_keys(&mut network, [copied, PHONE]).is_empty(), "author {author}");
        network.replace_store(copied, original);
        assert_eq!(sync_and_list_keys(&mut network, [copied, PHONE]), ["document", "reference"]);
    }
}

#[test]
fn without_a_record_of_the_recipients_only_an_original_store_or_a_removal_ends_the_wait() {
    for is_removed in [false, true] {
        let mut network = Network::new(4);
        network.enroll_devices();
        network.sync_all();
        let copy = network.copy_store(HUB);
        network.stores[PHONE].put("document", "max=1000").unwrap();
        network.try_sync(PHONE, Some(HUB)).unwrap();
        // Release 0.2.0 wrote neither document.
        for name in ["repair/peer-copies", "repair/relayed-actors"] {
            network.stores[PHONE].write(|transaction| transaction.delete_document(name)).unwrap();
        }
        network.stores[PHONE].put("reference", "document").unwrap();
        damage_text(&mut network, PHONE, "max=1000");
        let original = std::mem::replace(&mut network.stores[HUB], copy);
        for index in [PHONE, LAPTOP, HUB, HUB] {
            assert!(sync_and_list_keys(&mut network, [index, PHONE]).is_empty());
        }
        let error = network.stores[PHONE].get_guard_status().unwrap().problem.unwrap();
        assert!(error.ends_with(&format!(": {}", build_principal(HUB).device)), "{error}");
        if is_removed {
            network.remove_device(HUB);
            assert_eq!(sync_and_list_keys(&mut network, [PHONE, PHONE]), ["reference"]);
        } else {
            network.replace_store(HUB, original);
            assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "reference"]);
        }
    }
}

#[test]
fn a_peer_that_named_no_holder_is_awaited_until_it_delivers_or_is_removed() {
    for is_removed in [false, true] {
        let mut network = Network::new(4);
        network.enroll_devices();
        network.sync_all();
        // Without a guard a store names no holder, like one of an earlier release.
        let options =
            Options { guard: std::sync::Arc::new(homestate::action::UnavailableGuard), ..network.build_options() };
        let [original, copy] = [(); 2].map(|()| network.stores[HUB].copy_to_memory(&options).unwrap());
        network.replace_store(HUB, original);
        network.stores[PHONE].put("document", "max=1000").unwrap();
        network.try_sync(PHONE, Some(HUB)).unwrap();
        network.stores[PHONE].put("reference", "document").unwrap();
        damage_text(&mut network, PHONE, "max=1000");
        let original = std::mem::replace(&mut network.stores[HUB], copy);
        assert!(sync_and_list_keys(&mut network, [PHONE, PHONE]).is_empty());
        assert!(sync_and_list_keys(&mut network, [HUB, PHONE]).is_empty());
        if is_removed {
            network.remove_device(HUB);
            assert_eq!(sync_and_list_keys(&mut network, [PHONE, PHONE]), ["reference"]);
        } else {
            network.replace_store(HUB, original);
            assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "reference"]);
        }
    }
}

#[test]
fn a_copy_that_is_damaged_before_its_first_open_does_not_end_the_wait() {
    let mut network = Network::new(4);
    network.sync_all();
    let options = network.build_options();
    let copy = network.stores[HUB].salvage_to_memory(&options, |_| {}).unwrap();
    network.stores[PHONE].put("document", "max=1000").unwrap();
    network.try_sync(PHONE, Some(HUB)).unwrap();
    network.stores[PHONE].put("reference", "document").unwrap();
    damage_text(&mut network, PHONE, "max=1000");
    assert!(sync_and_list_keys(&mut network, [PHONE, PHONE]).is_empty());
    let original = std::mem::replace(&mut network.stores[HUB], copy);
    assert!(sync_and_list_keys(&mut network, [HUB, PHONE]).is_empty());
    network.replace_store(HUB, original);
    assert_eq!(sync_and_list_keys(&mut network, [HUB, PHONE]), ["document", "reference"]);
}

#[test]
fn two_damaged_peers_that_wait_for_each_other_both_finish() {
    let mut network = Network::new(4);
    network.sync_all();
    for (index, value) in [(PHONE, "max=1000"), (HUB, "max=2000")] {
        network.stores[index].put(&format!("document/{index}"), value).unwrap();
    }
    network.try_sync(PHONE, Some(HUB)).unwrap();
    for index in [PHONE, HUB] {
        network.stores[index].put(&format!("reference/{index}"), "document").unwrap();
        ["max=1000", "max=2000"].into_iter().for_each(|text| damage_text(&mut network, index, text));
    }
    sync_and_list_keys(&mut network, [PHONE, HUB]);
    assert_eq!(sync_and_list_keys(&mut network, [PHONE, HUB]).len(), 2);
    assert!(!network.stores[PHONE].is_repairing() && !network.stores[HUB].is_repairing());
}

#[test]
fn a_second_rebuild_that_loses_the_record_of_the_first_is_incomplete() {
    // The name is in the document's row and in the index.
    for occurrence in 0..2 {
        let mut network = Network::new(2);
        network.sync_all();
        network.stores[LAPTOP].put("limit", "max=1000").unwrap();
        damage_text(&mut network, LAPTOP, "max=1000");
        let (options, name) = (network.build_options(), b"repair/salvage");
        let damage = |bytes: &mut Vec<u8>| {
            let offset = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(name)).nth(occurrence).unwrap();
            bytes[offset + name.len()] ^= 0xff;
        };
        network.replace_store(LAPTOP, network.stores[LAPTOP].salvage_to_memory(&options, damage).unwrap());
        network.sync_cloud(LAPTOP);
        let lost = network.stores[LAPTOP].get_losses().unwrap();
        assert!(lost.is_incomplete || lost.write_count == 1, "{lost}");
    }
}

#[test]
fn store_whose_write_waits_answers_an_unrelated_read() {
    let network = lose_relayed_document(HUB, false);
    network.stores[HUB].get("earlier").unwrap();
}

#[test]
fn rebuilt_store_answers_an_intact_read_before_its_download() {
    let mut network = Network::new(2);
    network.stores[LAPTOP].put("rule", "intact").unwrap();
    network.stores[LAPTOP].put("document", "max=1000").unwrap();
    damage_text(&mut network, LAPTOP, "max=1000");
    network.stores[LAPTOP].get("rule").unwrap();
}
