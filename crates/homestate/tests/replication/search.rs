//! Full-text search.

use std::{collections::BTreeSet, fs};

use homestate::{Item, Options, SearchOptions, Store, Write};

use crate::{
    network::{Network, build_principal},
    scenarios::{LAPTOP, PHONE},
};

fn find_keys(store: &Store, query: &str, options: &SearchOptions) -> Vec<String> {
    store.search(query, options).unwrap().items.into_iter().map(|hit| hit.item.key).collect()
}

fn search_keys(store: &Store, query: &str) -> Vec<String> {
    find_keys(store, query, &SearchOptions::default())
}

/// Asserts that the index has exactly `items`, whose keys have the word "key", and their numeric values.
pub fn check_search(store: &Store, items: &[Item]) {
    let find_items = |query: &str| {
        let options = SearchOptions { limit: items.len().max(1), ..SearchOptions::default() };
        let hits = store.open_scope(None).unwrap().prefetch_hits(query, &options).unwrap();
        assert!(!hits.has_more, "the index has a deleted item");
        BTreeSet::from_iter(hits.items.into_iter().map(|hit| hit.item.key))
    };
    assert_eq!(find_items("key"), items.iter().map(|item| item.key.clone()).collect());
    for item in items {
        let values = item.versions.iter().flat_map(|live| &live.value).flat_map(|value| std::str::from_utf8(value));
        for value in values.filter(|value| value.parse::<u64>().is_ok()) {
            assert!(find_items(value).contains(&item.key), "the index lacks a value of {}", item.key);
        }
    }
}

fn create_store(network: &mut Network) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let options = Options { sync_to_disk: false, ..network.build_options() };
    network.replace_store(LAPTOP, Store::create(directory.path(), build_principal(LAPTOP), &options).unwrap());
    directory
}

#[test]
fn words_match_in_any_script_and_encoding() {
    let network = Network::new(1);
    let store = &network.stores[0];
    let cases = [
        ("Gisela prefers the AISLE seat", &["aisle", "seat gisela", "prefer"][..], &["window seat", "se", "isle"][..]),
        ("Cafe\u{301} in der Goethestraße", &["café", "CAFE", "goethestrasse"], &["strasse"]),
        (r#"{"note": "Gr\u00fcner\nTee", "cups": 3}"#, &["grüner tee", "cups 3"], &["ntee"]),
        ("妈妈喜欢吃寿司", &["寿司", "喜欢 寿司", "吃"], &["司寿"]),
        ("ハムサンドが好きです", &["サンド", "ｻﾝﾄﾞ", "好き"], &["サント"]),
        ("แพ้ถั่วลิสง", &["ถั่ว"], &["ถัว"]),
        ("학교에서 만나요", &["학교"], &["교학"]),
        ("मुझे किताब पसंद है", &["किताब"], &["कताब"]),
        ("\u{2764}\u{fe0f}Пицца XY123", &["пицца", "xy123"], &["xy12"]),
        // SQLite's tables end at Unicode 6.1, and it takes every later character for a letter.
        ("🥳party with \u{2068}Anna\u{2069}, 50₽ ᲥᲐᲠᲗ", &["party", "anna", "50", "ქართ", "party🧁"], &["🧁"]),
        ("Ge\u{ad}burts\u{ad}tag in Łódź, Tromsø, ILIK", &["geburtstag", "lodz", "tromso", "ılık"], &["tag"]),
        ("சென்னையில் डॉक्टरों", &["சென்னை", "डॉक्टर", "डॉक्"], &["னையில்"]),
        ("Πτήση για Αθήνα, ΦΑΡΜΑΚΕΙΟ, ᾠδή", &["ΑΘΗΝΑ", "φαρμακείο", "ΩΔΗ"], &["θηνα"]),
        (
            "下周去杭州的酒店: eggs and milk",
            &["酒店，杭州", "杭州、酒店。", "milk,eggs", "milk/eggs"],
            &["州杭", "milk,tea"],
        ),
        (
            r#"{"at": "2027-03-01T08:15:00Z"}"#,
            &["2027-03-01", "08:15", "08:15:00", "2027-03-01T08", "2027-03-01t08:15:00z"],
            &["2027-03-02", "2027-03-01T09"],
        ),
        ("90 cups for 19, or 5.25", &["5.25", "19,cups"], &["19.90"]),
        (
            r#"{"shop": "Caf\u00e9", "price": 19.90, "id": 9400111899223344556677}"#,
            &["café 19.90 9400111899223344556677"],
            &[],
        ),
        ("{\"a\": NaN}\n{\"b\": \"{\\\"city\\\": \\\"Z\\\\u00fcrich\\\"}\"}", &["zürich nan"], &["u00fcrich"]),
        (r#"[todo] open "C:\new\table""#, &["new table"], &[]),
    ];
    for (value, matching_queries, other_queries) in cases {
        store.put("k", value).unwrap();
        matching_queries.iter().for_each(|query| assert_eq!(search_keys(store, query), ["k"], "{query}"));
        other_queries.iter().for_each(|query| assert!(search_keys(store, query).is_empty(), "{query}"));
    }
}

#[test]
fn no_character_of_a_query_is_an_operator() {
    let network = Network::new(1);
    let store = &network.stores[0];
    store.put("rule/no-red-eye", "tea or coffee, not both").unwrap();
    store.put("other", "tea").unwrap();
    for query in
        ["tea OR coffee", "tea NOT both", "\"coffee", "-coffee", "^coffee*", "(coffee) ?", "red-eye", "tea\0or"]
    {
        assert_eq!(search_keys(store, query), ["rule/no-red-eye"], "{query}");
    }
    for query in ["", " ", "\"", "*", "text:tea", "NEAR(tea coffee)", "tea AND coffee", "'; DROP TABLE keys"] {
        assert!(search_keys(store, query).is_empty(), "{query}");
    }
    let error = store.search(&"a".repeat(1025), &SearchOptions::default()).unwrap_err();
    assert!(error.to_string().contains("query"), "{error}");
}

#[test]
fn hits_are_ranked_filtered_and_limited() {
    let network = Network::new(1);
    let store = &network.stores[0];
    for (key, value) in
        [("é/1", "seat"), ("é/2", "seattle"), ("é/3", "a seat near the door of the bus"), ("x/1", "seat")]
    {
        store.put(key, value).unwrap();
    }
    (0..20).for_each(|index| _ = store.put(&format!("filler/{index}"), "window").unwrap());
    let options = SearchOptions { prefix: "é/".to_owned(), limit: 3 };
    let keys = find_keys(store, "seat", &options);
    assert_eq!((keys.len(), keys[0].as_str()), (3, "é/1"));
    assert!(!store.search("seat", &options).unwrap().has_more);
    assert!(store.search("seat", &SearchOptions { limit: 2, ..options }).unwrap().has_more);
}

#[test]
fn only_hits_count_as_reads() {
    let mut network = Network::new(2);
    let options = Options { max_remembered_reads: 100, ..network.build_options() };
    network.replace_store(LAPTOP, network.stores[LAPTOP].copy_to_memory(&options).unwrap());
    network.stores[PHONE].put("seat", "aisle").unwrap();
    network.sync_all();
    assert_eq!(search_keys(&network.stores[LAPTOP], "aisle"), ["seat"]);
    network.stores[PHONE].put("seat", "window").unwrap();
    network.stores[PHONE].put("meal", "fish").unwrap();
    network.sync_all();
    let laptop = &network.stores[LAPTOP];
    let is_conflict = |key| laptop.put(key, "mine").and_then(|_| laptop.get(key)).unwrap().item.is_conflict();
    assert_eq!(["seat", "meal"].map(is_conflict), [true, false]);
    let mut plan = laptop.begin_plan();
    let hits = plan.search("window mine", &SearchOptions::default()).unwrap();
    assert_eq!(hits, [laptop.get("seat").unwrap().item]);
    assert_eq!(plan.declare_reads(Default::default()).reads, [laptop.get("seat").unwrap().token]);
}

#[test]
fn the_index_is_created_by_a_search_and_deleted_with_superseded_values() {
    let mut network = Network::new(2);
    let directory = create_store(&mut network);
    let index_directory = directory.path().join("search");
    let has_word = || {
        let mut files = fs::read_dir(&index_directory).into_iter().flatten();
        files.any(|file| fs::read(file.unwrap().path()).unwrap().windows(8).any(|bytes| bytes == b"zanzibar"))
    };
    let writes = Vec::from_iter((0..5000).map(|index| Write::put(format!("note/{index}"), format!("text {index}"))));
    network.stores[PHONE].save_transaction(&writes).unwrap();
    network.stores[PHONE].put("gift", "Zanzibar").unwrap();
    network.sync_all();
    assert!(!index_directory.exists());
    assert_eq!(search_keys(&network.stores[LAPTOP], "zanzibar"), ["gift"]);
    assert!(has_word());

    network.stores[PHONE].delete("gift").unwrap();
    network.sync_all();
    let laptop = &network.stores[LAPTOP];
    assert!(search_keys(laptop, "zanzibar").is_empty());
    laptop.compact().unwrap();
    assert_eq!(find_keys(laptop, "text", &SearchOptions { limit: 10_000, ..SearchOptions::default() }).len(), 5000);
    assert!(!has_word());
}

#[test]
fn damage_that_keeps_the_index_well_formed_changes_no_hit() {
    let mut network = Network::new(2);
    let directory = create_store(&mut network);
    let store = &network.stores[LAPTOP];
    store.put("gift/1", "zanzibar").unwrap();
    store.put("gift/2", "scarf").unwrap();
    for (original, damaged) in [("zanzibar", "zanzibas"), ("zanzibar", "zanzixyz"), ("gift/1", "gift/2")] {
        assert_eq!(search_keys(store, "zanzibar"), ["gift/1"]);
        let path = fs::read_dir(directory.path().join("search")).unwrap().next().unwrap().unwrap().path();
        let mut content = fs::read(&path).unwrap();
        let offset = content.windows(original.len()).position(|bytes| bytes == original.as_bytes()).unwrap();
        content[offset..][..damaged.len()].copy_from_slice(damaged.as_bytes());
        fs::write(&path, content).unwrap();
        assert_eq!(search_keys(store, "zanzibar"), ["gift/1"], "{damaged}");
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn a_damaged_or_foreign_index_is_built_again() {
    let (mut network, mut other_network) = (Network::new(2), Network::new(2));
    let directories = [create_store(&mut network), create_store(&mut other_network)];
    let (store, other_store) = (&network.stores[LAPTOP], &other_network.stores[LAPTOP]);
    store.put("seat", "aisle").unwrap();
    ["meal", "drink"].iter().for_each(|key| _ = other_store.put(key, "aisle").unwrap());
    assert_eq!([store, other_store].map(|store| search_keys(store, "aisle").len()), [1, 2]);
    let [path, other_path] = directories
        .each_ref()
        .map(|directory| fs::read_dir(directory.path().join("search")).unwrap().next().unwrap().unwrap().path());
    for content in [vec![7; 8192], fs::read(&path).unwrap()[..5000].to_vec(), fs::read(other_path).unwrap()] {
        fs::write(&path, content).unwrap();
        assert_eq!(search_keys(store, "aisle"), ["seat"]);
    }
    store.put("meal", "fish").unwrap();
}

/// Each step of a compaction deletes the index, and a transaction whose journal is deleted fails to commit.
#[test]
fn search_succeeds_while_every_journal_of_the_index_is_deleted() {
    let mut network = Network::new(2);
    let directory = create_store(&mut network);
    let (store, index_directory) = (&network.stores[LAPTOP], directory.path().join("search"));
    let writes = Vec::from_iter((0..5000).map(|index| Write::put(format!("note/{index}"), format!("text {index}"))));
    store.save_transaction(&writes).unwrap();
    store.put("gift", "zanzibar").unwrap();
    std::thread::scope(|scope| {
        let search = scope.spawn(|| search_keys(store, "zanzibar"));
        while !search.is_finished() {
            let paths = fs::read_dir(&index_directory).into_iter().flatten().flatten().map(|entry| entry.path());
            paths
                .filter(|path| path.to_string_lossy().ends_with("-journal"))
                .for_each(|path| _ = fs::remove_file(path));
        }
        assert_eq!(search.join().unwrap(), ["gift"]);
    });
}
