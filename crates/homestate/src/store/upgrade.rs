//! Converts the stores of earlier format versions when they are opened.

use rusqlite::Connection;

use super::{
    blocks::{BASE_TABLE, BlockEditor},
    database::{INDEX_SCHEMA, get_blob},
};
use crate::Result;

/// Format 1 had one SQL row per key, in the table `items`.
pub(super) fn upgrade_format_1(connection: &Connection) -> Result<()> {
    let transaction = connection.unchecked_transaction()?;
    connection.execute_batch(INDEX_SCHEMA)?;
    copy_items_to_blocks(connection)?;
    connection.execute_batch(
        "INSERT INTO conflict_keys SELECT key FROM items WHERE is_conflict; DROP TABLE items; PRAGMA user_version = 2;",
    )?;
    Ok(transaction.commit()?)
}

fn copy_items_to_blocks(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare("SELECT key, is_conflict, entries FROM items ORDER BY key")?;
    let (mut rows, mut editor) = (statement.raw_query(), BlockEditor::new(connection, &BASE_TABLE));
    while let Some(row) = rows.next()? {
        editor.edit_value(get_blob(row, 0)?, |_, value| {
            value.push(row.get(1)?);
            value.extend_from_slice(get_blob(row, 2)?);
            Ok(())
        })?;
    }
    editor.finish()
}
