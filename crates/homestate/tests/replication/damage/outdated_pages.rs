//! A page whose write the disk has lost passes its own check, and is damage too.

use super::*;

const PAGE_TABLE: &str = "store.pages";

struct History {
    log: MemoryLog,
    /// The files of the closed store before and after its last writes.
    files: [Files; 2],
    items: Items,
}

impl History {
    /// The last write is `unsent/new`, or else `rule/new`, which is synchronized.
    fn create(has_unsent_writes: bool) -> Self {
        let (mut network, directory) = (Network::new(2), tempfile::tempdir().unwrap());
        let (options, mut items) = (build_options(&mut network), Items::new());
        drop(Store::create(directory.path(), build_principal(LAPTOP), &options).unwrap());
        let files = ["old", "new"].map(|name| {
            let options = Options { guard: options.guard.clone(), ..build_options(&mut network) };
            network.replace_store(LAPTOP, Store::open(directory.path(), &options).unwrap());
            if name == "old" || !has_unsent_writes {
                network.stores[PHONE].put(&format!("rule/{name}"), "never").unwrap();
                network.sync_all();
            }
            if has_unsent_writes {
                network.stores[LAPTOP].put(&format!("unsent/{name}"), "saved").unwrap();
            }
            network.stores[LAPTOP].compact().unwrap();
            items = read_items(&network.stores[LAPTOP]).unwrap();
            let replacement = network.copy_store(PHONE);
            network.replace_store(LAPTOP, replacement);
            read_files(directory.path())
        });
        Self { log: network.log, files, items }
    }

    /// Returns the last files once for each changed page, with the previous content of that page.
    fn list_outdated_copies(&self) -> Vec<Files> {
        let [previous, current] = self.files.each_ref().map(|files| files[DATABASE].chunks(4096));
        let changed_pages = previous.zip(current).enumerate().filter(|(_, (previous, current))| previous != current);
        let copies = Vec::from_iter(changed_pages.map(|(index, (previous, _))| {
            let mut files = self.files[1].clone();
            files.get_mut(DATABASE).unwrap()[index * 4096..][..4096].copy_from_slice(previous);
            files
        }));
        assert!(copies.len() >= 3);
        copies
    }

    fn open_files(&self, files: &Files) -> (tempfile::TempDir, Network) {
        let directory = write_files(files);
        let network = open_network(&self.log, directory.path());
        (directory, network)
    }
}

#[test]
fn an_outdated_page_changes_no_answer_and_is_repaired() {
    for has_unsent_writes in [false, true] {
        let history = History::create(has_unsent_writes);
        for files in history.list_outdated_copies() {
            let (_directory, mut network) = history.open_files(&files);
            match read_items(&network.stores[LAPTOP]) {
                Ok(items) => assert_eq!(items, history.items),
                Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
            }
            assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
            network.sync_all();
            let (mut expected, lost) = (history.items.clone(), network.stores[LAPTOP].get_losses().unwrap());
            assert!(lost.write_count <= has_unsent_writes.into(), "{lost}");
            expected.retain(|key, _| lost.write_count == 0 || key != "unsent/new");
            network.stores.iter().for_each(|store| assert_eq!(read_items(store).unwrap(), expected));
        }
    }
}

#[test]
fn an_outdated_page_without_an_entry_is_repaired_once_a_read_has_failed() {
    let (history, mut failure_count) = (History::create(false), 0);
    for mut files in history.list_outdated_copies() {
        files.remove(PAGE_TABLE);
        let (directory, network) = history.open_files(&files);
        if read_items(&network.stores[LAPTOP]).is_err() {
            failure_count += u32::from(!network.stores[LAPTOP].is_repairing());
            drop(network);
            let mut network = open_network(&history.log, directory.path());
            assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, Some(Repair::Download));
            network.sync_cloud(LAPTOP);
            assert_eq!(read_items(&network.stores[LAPTOP]).unwrap(), history.items);
            assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, None);
        }
    }
    assert!(failure_count > 0);
}

#[test]
fn a_damaged_page_table_or_that_of_another_state_is_no_damage() {
    let (history, mut other) = (History::create(false), History::create(true));
    let mut damaged_table = history.files[1][PAGE_TABLE].clone();
    damaged_table[16] ^= 1;
    let tables = [history.files[0][PAGE_TABLE].clone(), other.files[1].remove(PAGE_TABLE).unwrap(), damaged_table];
    for table in tables {
        let mut files = history.files[1].clone();
        files.insert(PAGE_TABLE.to_owned(), table);
        let (_directory, network) = history.open_files(&files);
        assert_eq!(read_items(&network.stores[LAPTOP]).unwrap(), history.items);
        assert_eq!(network.stores[LAPTOP].verify().unwrap().repair, None);
    }
}
