//! Records and a per-write key index in fjall.

use std::{path::Path, time::Duration};

use anyhow::Result;
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use homestate_core::{
    Position, Version,
    record::{Append, Record},
};

use super::{CACHE_BYTES, Engine};

pub struct Fjall {
    database: Database,
    log: Keyspace,
    index: Option<Keyspace>,
}

impl Fjall {
    pub fn open(directory: &Path, has_index: bool) -> Result<Self> {
        // The values are already compressed.
        let builder =
            Database::builder(directory).cache_size(CACHE_BYTES as u64).journal_compression(CompressionType::None);
        let database = builder.manual_journal_persist(true).worker_threads(2).open()?;
        let separation = KvSeparationOptions::default().compression(CompressionType::None);
        let log = database.keyspace("log", || KeyspaceCreateOptions::default().with_kv_separation(Some(separation)))?;
        let index = has_index.then(|| database.keyspace("index", KeyspaceCreateOptions::default)).transpose()?;
        Ok(Self { database, log, index })
    }
}

fn build_key(household: u64, suffix: &[u8]) -> Vec<u8> {
    [&household.to_be_bytes(), suffix].concat()
}

impl Engine for Fjall {
    fn apply(&mut self, household: u64, append: Append) -> Result<()> {
        let mut batch = self.database.batch();
        for record in append.records {
            batch.insert(
                &self.log,
                build_key(household, &record.positions.get_last().to_be_bytes()),
                postcard::to_stdvec(&record)?,
            );
            let Some(index) = &self.index else { continue };
            // The entries of one batch share a sequence number, so each key may appear only once.
            let entries =
                record.iter_entries().map(|(position, entry)| (entry.header.key, (entry.header.version, position)));
            for (key, value) in entries.collect::<std::collections::BTreeMap<_, _>>() {
                batch.insert(
                    index,
                    build_key(household, key.as_bytes()),
                    postcard::to_slice(&value, &mut [0; 32])? as &[u8],
                );
            }
        }
        Ok(batch.commit()?)
    }

    fn read_records(&mut self, household: u64, after: Position) -> Result<Vec<Record>> {
        let range = build_key(household, &(after + 1).to_be_bytes())..build_key(household + 1, &[]);
        self.log.range(range).map(|entry| Ok(postcard::from_bytes(&entry.value()?)?)).collect()
    }

    fn find_version(&mut self, household: u64, key: &str) -> Result<Option<Version>> {
        let value = self.index.as_ref().map(|index| index.get(build_key(household, key.as_bytes()))).transpose()?;
        Ok(value.flatten().map(|value| postcard::from_bytes(&value)).transpose()?)
    }

    fn settle(&mut self) -> Result<()> {
        self.database.persist(PersistMode::SyncData)?;
        for keyspace in [&self.log].into_iter().chain(&self.index) {
            keyspace.rotate_memtable_and_wait()?;
        }
        loop {
            std::thread::sleep(Duration::from_millis(100));
            if self.database.outstanding_flushes() + self.database.active_compactions() == 0 {
                return Ok(());
            }
        }
    }
}
