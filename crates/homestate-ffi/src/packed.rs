//! A direct entry point for Python's most frequent calls.
//!
//! UniFFI's generated Python makes several foreign calls per method and decodes field by field in
//! the interpreter (see `journal/interfaces.md`). Here a call is one foreign call, and its result is
//! a pickle of plain tuples, which Python decodes in C.

use std::{cell::RefCell, panic::AssertUnwindSafe};

use homestate::{Item, ItemPage, PageRequest, ReadToken};

use crate::{Device, HomestateError, Write, error::Result};

const GET: u32 = 0;
const LIST: u32 = 1;
const LIST_CONFLICTS: u32 = 2;
const PUT: u32 = 3;

#[repr(C)]
pub struct ByteSlice {
    data: *const u8,
    length: usize,
}

thread_local! {
    static LAST_RESULT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Writes the opcodes of pickle protocol 3 for tuples, strings, bytes, integers, booleans and `None`.
struct Pickle(Vec<u8>);

impl Pickle {
    fn write_tuple(&mut self, write_elements: impl FnOnce(&mut Self)) {
        self.0.push(b'(');
        write_elements(self);
        self.0.push(b't');
    }

    fn write_sized(&mut self, opcode: u8, bytes: &[u8]) {
        self.0.push(opcode);
        self.0.extend((bytes.len() as u32).to_le_bytes());
        self.0.extend_from_slice(bytes);
    }

    fn write_text(&mut self, text: &str) {
        self.write_sized(b'X', text.as_bytes());
    }

    /// `(key, token, ((version, device, value, synced, timestamp_ms), ...))`
    fn write_item(&mut self, item: &Item, token: &ReadToken) {
        self.write_tuple(|pickle| {
            pickle.write_text(&item.key);
            pickle.write_text(&token.to_string());
            pickle.write_tuple(|pickle| {
                for live in &item.versions {
                    pickle.write_tuple(|pickle| {
                        pickle.write_text(&live.version.to_string());
                        pickle.write_text(&live.device.to_string());
                        match &live.value {
                            Some(value) => pickle.write_sized(b'B', value),
                            None => pickle.0.push(b'N'),
                        }
                        pickle.0.push(if live.position.is_some() { 0x88 } else { 0x89 });
                        pickle.write_sized(0x8b, &live.timestamp_ms.to_le_bytes());
                    });
                }
            });
        });
    }

    /// `(token, (item, ...))`
    fn write_page(&mut self, page: &ItemPage) {
        self.write_tuple(|pickle| {
            pickle.write_text(&page.token.to_string());
            pickle.write_tuple(|pickle| {
                page.items.iter().for_each(|item| pickle.write_item(item, &page.get_item_token(item)))
            });
        });
    }
}

/// Writes nothing if it fails.
fn execute_operation(
    device: &Device,
    operation: u32,
    [key, value, token]: [&[u8]; 3],
    pickle: &mut Pickle,
) -> Result<()> {
    let decode = |bytes| str::from_utf8(bytes).map_err(|error| HomestateError::InvalidInput(error.to_string()));
    let key = decode(key)?;
    match operation {
        GET => device.get_handle()?.get(key).map(|read| pickle.write_item(&read.item, &read.token))?,
        LIST => pickle.write_page(&device.get_handle()?.list(key)?),
        LIST_CONFLICTS => pickle.write_page(&device.get_handle()?.list_conflicts(key, &PageRequest::default())?),
        PUT => {
            let replaces = Some(decode(token)?.to_owned()).filter(|token| !token.is_empty());
            pickle.write_text(&device.save_write(Write {
                key: key.to_owned(),
                value: Some(value.to_vec()),
                replaces,
            })?);
        }
        _ => return Err(HomestateError::InvalidInput(format!("unknown operation {operation}"))),
    }
    Ok(())
}

/// Returns the pickle of `(result,)`, or of `(error variant, message)`. It is valid until this
/// thread's next call.
///
/// # Safety
///
/// `device` is the [`Device::get_address`] of a live object, and each pointer is valid for its length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn homestate_call_packed(
    device: *const Device,
    operation: u32,
    key: *const u8,
    key_length: usize,
    value: *const u8,
    value_length: usize,
    token: *const u8,
    token_length: usize,
) -> ByteSlice {
    let parts = [(key, key_length), (value, value_length), (token, token_length)];
    // SAFETY: guaranteed by the caller.
    let (device, inputs) = unsafe { (&*device, parts.map(|(data, length)| std::slice::from_raw_parts(data, length))) };
    let mut pickle = Pickle(Vec::with_capacity(1024));
    pickle.write_tuple(|pickle| {
        let result =
            std::panic::catch_unwind(AssertUnwindSafe(|| execute_operation(device, operation, inputs, pickle)));
        if let Err(error) = result.unwrap_or_else(|_| Err(HomestateError::Internal("the library panicked".to_owned())))
        {
            pickle.write_text(error.get_variant_name());
            pickle.write_text(&error.to_string());
        }
    });
    pickle.0.push(b'.');
    LAST_RESULT.with_borrow_mut(|result| {
        *result = pickle.0;
        ByteSlice { data: result.as_ptr(), length: result.len() }
    })
}
