//! A sorted map in SQLite, packed into prefix-compressed blocks of at most one page.
//!
//! An SQL statement costs about a microsecond, and an entry of a block some tens of nanoseconds, so
//! a batch of changes runs two statements per block instead of two per key. A block holds the keys
//! above the previous block's `upper_bound`, through its own.

mod editor;
mod encoding;

use rusqlite::Connection;

use self::encoding::Skipped;
pub(super) use self::{editor::BlockEditor, encoding::BlockCursor};
use super::database::get_blob;
use crate::Result;

/// The bound of the last block. The byte 0xff occurs in no UTF-8 text.
const MAX_BOUND: &[u8] = &[0xff];

/// The statements of one table of blocks.
pub(super) struct BlockTable {
    select: &'static str,
    insert: &'static str,
    update: &'static str,
    replace: &'static str,
    delete: &'static str,
}

macro_rules! build_table {
    ($name:literal) => {
        BlockTable {
            select: concat!("SELECT entries, upper_bound, rowid FROM ", $name, " WHERE upper_bound >= ? ORDER BY 2"),
            insert: concat!("INSERT OR FAIL INTO ", $name, " VALUES (?, ?)"),
            update: concat!("UPDATE OR FAIL ", $name, " SET entries = ? WHERE rowid = ?"),
            replace: concat!("UPDATE OR FAIL ", $name, " SET upper_bound = ?, entries = ? WHERE rowid = ?"),
            delete: concat!("DELETE FROM ", $name, " WHERE rowid = ?"),
        }
    };
}

pub(super) const BASE_TABLE: BlockTable = build_table!("base_blocks");
pub(super) const RECENT_TABLE: BlockTable = build_table!("recent_blocks");

/// Reads a table forward, one block at a time.
pub(super) struct BlockReader<'a> {
    connection: &'a Connection,
    table: &'static BlockTable,
    block: Vec<u8>,
    /// Empty until a block is loaded.
    upper_bound: Vec<u8>,
    /// `None` past the last block.
    row_id: Option<i64>,
    cursor: BlockCursor,
    /// The cursor is at an entry.
    has_entry: bool,
}

impl<'a> BlockReader<'a> {
    pub fn new(connection: &'a Connection, table: &'static BlockTable) -> Self {
        let (block, upper_bound, cursor) = Default::default();
        Self { connection, table, block, upper_bound, row_id: None, cursor, has_entry: false }
    }

    /// Returns a reader at the first key that is not below `start`.
    pub fn open_at(connection: &'a Connection, table: &'static BlockTable, start: &[u8]) -> Result<Self> {
        let mut reader = Self::new(connection, table);
        reader.find_value(start)?;
        reader.leave_finished_block()?;
        Ok(reader)
    }

    /// Returns the value of `key`, which is not below the key of an earlier call.
    pub fn find_value(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        if !self.covers_key(key) {
            self.load_block(key)?;
        }
        if self.get_key().is_some_and(|current_key| current_key < key) {
            self.seek_in_block(key)?;
        }
        Ok((self.get_key() == Some(key)).then(|| self.get_value()))
    }

    pub fn get_key(&self) -> Option<&[u8]> {
        self.has_entry.then_some(&self.cursor.key)
    }

    /// Returns the value of [`Self::get_key`].
    pub fn get_value(&self) -> &[u8] {
        self.cursor.get_value(&self.block)
    }

    pub fn advance(&mut self) -> Result<()> {
        self.advance_in_block()?;
        self.leave_finished_block()
    }

    fn advance_in_block(&mut self) -> Result<()> {
        self.has_entry = self.cursor.advance(&self.block)?;
        Ok(())
    }

    fn seek_in_block(&mut self, target: &[u8]) -> Result<Skipped> {
        let skipped = self.cursor.seek(&self.block, target)?;
        self.has_entry = skipped.end < self.block.len();
        Ok(skipped)
    }

    fn leave_finished_block(&mut self) -> Result<()> {
        if self.has_entry || self.upper_bound == MAX_BOUND {
            return Ok(());
        }
        self.load_block(&[&self.upper_bound[..], &[0]].concat())
    }

    fn covers_key(&self, key: &[u8]) -> bool {
        !self.upper_bound.is_empty() && *key <= *self.upper_bound
    }

    /// Moves to the first entry of the block that would hold `key`. No stored block is empty.
    fn load_block(&mut self, key: &[u8]) -> Result<()> {
        let mut statement = self.connection.prepare_cached(self.table.select)?;
        let mut rows = statement.query([key])?;
        let (block, upper_bound, row_id) = match rows.next()? {
            Some(row) => (get_blob(row, 0)?, get_blob(row, 1)?, Some(row.get(2)?)),
            None => (&[][..], MAX_BOUND, None),
        };
        block.clone_into(&mut self.block);
        upper_bound.clone_into(&mut self.upper_bound);
        (self.row_id, self.cursor.end) = (row_id, 0);
        self.advance_in_block()
    }
}
