//! Tokens stay small and exact however many actors have writes without a position.

use homestate::{ReadToken, Write};
use homestate_core::{Version, token::ReadSet};

use crate::{
    network::Network,
    scenarios::{LAPTOP, PHONE, read_values},
};

/// Makes each put from another open of the laptop's store, as the command line does.
fn put_with_new_actors(network: &mut Network, keys: impl Iterator<Item = String>) {
    for key in keys {
        let store = network.copy_store(LAPTOP);
        store.put(&key, "1").unwrap();
        network.replace_store(LAPTOP, store);
    }
}

/// Resolves `token` on the device `index`, and checks it at the cloud.
fn find_stale_keys(network: &mut Network, index: usize, token: &ReadToken) -> Vec<String> {
    let reads = network.stores[index].read(|view| Ok(ReadSet::from_tokens(view, std::slice::from_ref(token))?));
    reads.unwrap().find_stale_keys(&mut network.log).unwrap()
}

#[test]
fn tokens_are_bounded_and_exact_after_many_unsynced_opens() {
    let mut network = Network::new(2);
    put_with_new_actors(&mut network, (0..300).map(|index| format!("rule/{}", index % 100)));
    let page = network.stores[LAPTOP].list("rule/").unwrap();
    let key_token = page.get_item_token(&page.items[0]);
    assert!([&page.token, &key_token].iter().all(|token| token.to_string().len() < 400));
    assert_eq!(network.stores[LAPTOP].read_changes(&page.token, 10).unwrap().changes, []);

    put_with_new_actors(&mut network, (0..40).map(|index| format!("note/{index}")));
    network.sync_all();
    assert_eq!(find_stale_keys(&mut network, LAPTOP, &page.token), [""; 0]);
    // Another device cannot resolve the journal, so it can check only a key.
    assert_eq!(find_stale_keys(&mut network, PHONE, &page.token), ["rule/"]);
    assert_eq!(find_stale_keys(&mut network, PHONE, &key_token), [""; 0]);

    put_with_new_actors(&mut network, ["rule/0".to_owned()].into_iter());
    network.sync_all();
    assert_eq!(find_stale_keys(&mut network, LAPTOP, &page.token), ["rule/0"]);
    assert_eq!(find_stale_keys(&mut network, PHONE, &key_token), ["rule/0"]);
    for (key, expected) in [("rule/0", &["1", "2"][..]), ("rule/1", &["2"])] {
        network.stores[LAPTOP].save_write(Write::put(key, "2").with_replaces(page.token.clone())).unwrap();
        assert_eq!(read_values(&network.stores[LAPTOP], key), expected);
    }
}

/// A linear search of the ignored writes for each change needs 10^12 comparisons, so the test would not end.
#[test]
fn recheck_ignores_many_own_writes_and_finds_another_write() {
    const WRITE_COUNT: usize = 200_000;
    let network = Network::new(1);
    let store = &network.stores[0];
    let token = store.list("a").unwrap().token;
    let writes: Vec<_> = (0..WRITE_COUNT).map(|index| Write::put(format!("a{index}"), "1")).collect();
    let mut ignored: Vec<_> = (1..=5_000_000).map(|sequence| Version { sequence, ..Version::default() }).collect();
    ignored.extend(store.write(|transaction| transaction.add_writes(&writes)).unwrap());
    store.put("another", "1").unwrap();
    let stale_keys =
        store.read(|view| Ok(ReadSet::from_tokens(view, &[token])?.find_stale_keys_except(view, &ignored)?));
    assert_eq!(stale_keys.unwrap(), ["another"]);
}
