//! Reads the rows of B-tree pages without SQLite, and so also below a damaged page.
//!
//! The format is in sections 1.6 and 2.1 of <https://www.sqlite.org/fileformat2.html>.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, types::ValueRef};

use super::{
    image::PageSource,
    page::{Condition, INDEX_LEAF, Page, TABLE_LEAF, read_u16, read_u32},
};
use crate::{Result, store::files::SQLITE_MAGIC};

const INDEX_INTERIOR: u8 = 0x02;
const TABLE_INTERIOR: u8 = 0x05;
/// The header of the file precedes that of its first page.
const FILE_HEADER_BYTES: usize = 100;
/// No table of the store has more.
const MAX_COLUMNS: usize = 16;
/// Above any row of the store.
const MAX_ROW_BYTES: usize = 64 << 20;

pub(super) struct Row<'a> {
    /// `None` for an entry of an index.
    pub id: Option<i64>,
    /// An `INTEGER PRIMARY KEY` is null here.
    pub columns: &'a [ValueRef<'a>],
    /// The row is on an intact page and continues only on such pages. Otherwise it may be any bytes.
    pub is_checked: bool,
}

/// Calls `visit` with the rows of every page.
pub(super) fn scan_rows(source: &dyn PageSource, mut visit: impl FnMut(Row<'_>) -> Result<()>) -> Result<()> {
    source.visit_pages(&mut |page, condition| visit_rows(source, page, condition, &mut visit))
}

/// The tables of a damaged database.
pub(super) struct Tables<'a> {
    source: &'a dyn PageSource,
    /// By table name.
    root_page_numbers: BTreeMap<Vec<u8>, u32>,
}

impl<'a> Tables<'a> {
    /// A schema row of a damaged page counts only if `new_database` agrees with it.
    pub fn find(source: &'a dyn PageSource, new_database: &Connection) -> Result<Self> {
        let mut root_page_numbers = BTreeMap::new();
        let mut find_root =
            new_database.prepare("SELECT 1 FROM sqlite_schema WHERE name = CAST(? AS TEXT) AND rootpage = ?")?;
        scan_rows(source, |row| {
            if let &[ValueRef::Text(b"table"), ValueRef::Text(name), _, ValueRef::Integer(root), _] = row.columns
                && (row.is_checked || find_root.exists((name, root))?)
            {
                root_page_numbers.insert(name.to_vec(), root as u32);
            }
            Ok(())
        })?;
        Ok(Self { source, root_page_numbers })
    }

    /// Calls `visit` with the rows of the table `name`. Returns whether those were all its rows.
    pub fn walk(&self, name: &str, visit: impl FnMut(Row<'_>) -> Result<()>) -> Result<bool> {
        let root = self.root_page_numbers.get(name.as_bytes()).filter(|_| self.source.is_current());
        root.map_or(Ok(false), |root| walk_table(self.source, *root, visit))
    }

    pub fn is_intact(&self, name: &str) -> Result<bool> {
        self.walk(name, |_| Ok(()))
    }
}

/// Calls `visit` in any order with the rows of the table at page `root`. Returns `false` at the first damaged page.
fn walk_table(source: &dyn PageSource, root: u32, mut visit: impl FnMut(Row<'_>) -> Result<()>) -> Result<bool> {
    let (mut page_numbers, mut visited) = (vec![root], BTreeSet::from([0]));
    while let Some(page_number) = page_numbers.pop() {
        if !visited.insert(page_number) {
            return Ok(false);
        }
        let (page, condition) = source.read_page(page_number)?;
        let header = skip_file_header(&page);
        let is_interior = header[0] == TABLE_INTERIOR;
        if condition == Condition::Damaged || !(is_interior || header[0] == TABLE_LEAF) {
            return Ok(false);
        }
        page_numbers.extend(is_interior.then(|| read_u32(header, 8)));
        for pointer in header[if is_interior { 12 } else { 8 }..].as_chunks::<2>().0.iter().take(read_u16(header, 3)) {
            let cell = page.get(read_u16(pointer, 0)..source.get_usable_bytes()).unwrap_or_default();
            if is_interior {
                page_numbers.push(cell.first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes)));
                continue;
            }
            let mut is_intact = false;
            visit_cell(source, cell, true, true, &mut |row| {
                is_intact = row.is_checked;
                if is_intact { visit(row) } else { Ok(()) }
            })?;
            if !is_intact {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Calls `visit` with each row of `page`. In a damaged page, that is whatever parses at any offset.
pub(super) fn visit_rows(
    source: &dyn PageSource,
    page: &Page,
    condition: Condition,
    mut visit: impl FnMut(Row<'_>) -> Result<()>,
) -> Result<()> {
    let cells = &page[..source.get_usable_bytes()];
    if condition == Condition::Damaged {
        return (0..cells.len()).try_for_each(|offset| visit_cell(source, &cells[offset..], true, false, &mut visit));
    }
    let header = skip_file_header(cells);
    let (header_bytes, child_pointer_bytes) = match header[0] {
        TABLE_LEAF | INDEX_LEAF => (8, 0),
        // A pointer map page may start with the same byte, but has no cells that parse.
        INDEX_INTERIOR => (12, 4),
        _ => return Ok(()),
    };
    for pointer in header[header_bytes..].as_chunks::<2>().0.iter().take(read_u16(header, 3)) {
        let cell = cells.get(read_u16(pointer, 0) + child_pointer_bytes..).unwrap_or_default();
        visit_cell(source, cell, header[0] == TABLE_LEAF, true, &mut visit)?;
    }
    Ok(())
}

fn skip_file_header(page: &[u8]) -> &[u8] {
    if page.starts_with(SQLITE_MAGIC) { &page[FILE_HEADER_BYTES..] } else { page }
}

fn visit_cell(
    source: &dyn PageSource,
    cell: &[u8],
    is_table: bool,
    mut is_checked: bool,
    visit: &mut impl FnMut(Row<'_>) -> Result<()>,
) -> Result<()> {
    let usable_bytes = source.get_usable_bytes();
    let Some(Cell { id, payload_bytes, local, mut overflow_page, types }) = parse_cell(cell, is_table, usable_bytes)
    else {
        return Ok(());
    };
    let mut payload = local.to_vec();
    while payload.len() < payload_bytes {
        if overflow_page == 0 {
            return Ok(());
        }
        let (page, condition) = source.read_page(overflow_page)?;
        is_checked &= condition != Condition::Damaged;
        payload.extend(page[4..usable_bytes].iter().take(payload_bytes - payload.len()));
        overflow_page = read_u32(&page, 0);
    }
    let mut body = &payload[payload_bytes - types.iter().copied().map(get_value_bytes).sum::<usize>()..];
    let decode = |&serial_type: &u64| {
        let bytes;
        (bytes, body) = body.split_at(get_value_bytes(serial_type));
        match serial_type {
            1..=6 => ValueRef::Integer(
                bytes[1..].iter().fold((bytes[0] as i8).into(), |high, &low| high << 8 | i64::from(low)),
            ),
            8 | 9 => ValueRef::Integer(serial_type as i64 - 8),
            12.. if serial_type % 2 == 0 => ValueRef::Blob(bytes),
            13.. => ValueRef::Text(bytes),
            _ => ValueRef::Null,
        }
    };
    visit(Row { id, columns: &types.iter().map(decode).collect::<Vec<_>>(), is_checked })
}

struct Cell<'a> {
    id: Option<i64>,
    payload_bytes: usize,
    /// The start of the payload.
    local: &'a [u8],
    overflow_page: u32,
    /// The serial types of the columns, whose sizes add up to the payload's.
    types: Vec<u64>,
}

/// An index entry that needs an overflow page is not parsed.
fn parse_cell(mut cell: &[u8], is_table: bool, usable_bytes: usize) -> Option<Cell<'_>> {
    let payload_bytes =
        usize::try_from(read_varint(&mut cell)?).ok().filter(|bytes| (1..MAX_ROW_BYTES).contains(bytes))?;
    let id = if is_table { Some(read_varint(&mut cell)? as i64) } else { None };
    let max_local_bytes = if is_table { usable_bytes - 35 } else { (usable_bytes - 12) * 64 / 255 - 23 };
    let (local, overflow_page) = if payload_bytes <= max_local_bytes {
        (cell.get(..payload_bytes)?, 0)
    } else {
        let min_local_bytes = is_table.then_some((usable_bytes - 12) * 32 / 255 - 23)?;
        let filling_bytes = min_local_bytes + (payload_bytes - min_local_bytes) % (usable_bytes - 4);
        let local_bytes = if filling_bytes <= max_local_bytes { filling_bytes } else { min_local_bytes };
        (cell.get(..local_bytes)?, read_u32(cell.get(local_bytes..local_bytes + 4)?, 0))
    };
    let header_bytes = usize::from(*local.first().filter(|bytes| **bytes < 0x80)?);
    let (mut header, mut types) = (local.get(1..header_bytes)?, Vec::new());
    while !header.is_empty() && types.len() < MAX_COLUMNS {
        types.push(read_varint(&mut header).filter(|serial_type| *serial_type < 2 * MAX_ROW_BYTES as u64)?);
    }
    let is_consistent = header_bytes + types.iter().copied().map(get_value_bytes).sum::<usize>() == payload_bytes;
    is_consistent.then_some(Cell { id, payload_bytes, local, overflow_page, types })
}

fn get_value_bytes(serial_type: u64) -> usize {
    match serial_type {
        0..=4 => serial_type as usize,
        5 => 6,
        6 | 7 => 8,
        8..=11 => 0,
        _ => (serial_type as usize - 12) / 2,
    }
}

/// Reads SQLite's big-endian integer of 1 to 9 bytes.
fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *input.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*input.split_off_first()?))
}
