//! The named callers of a daemon, each with the memory of its own reads.

use std::{collections::VecDeque, sync::Arc};

use homestate::Caller;
use parking_lot::Mutex;

use crate::{Error, Result};

const MAX_CALLER_COUNT: usize = 64;
const MAX_NAME_BYTES: usize = 128;
const MAX_READS_PER_CALLER: usize = 16_384;

/// The least recently used first.
#[derive(Default)]
pub(super) struct Callers(Mutex<VecDeque<(Vec<u8>, Arc<Caller>)>>);

impl Callers {
    pub fn get_or_create(&self, name: &[u8]) -> Result<Arc<Caller>> {
        validate_name(name)?;
        let mut callers = self.0.lock();
        let known = callers.iter().position(|(other, _)| other == name).and_then(|index| callers.remove(index));
        let (name, caller) =
            known.unwrap_or_else(|| (name.to_vec(), Arc::new(Caller::with_name(name, MAX_READS_PER_CALLER))));
        if callers.len() >= MAX_CALLER_COUNT {
            callers.pop_front();
        }
        callers.push_back((name, caller.clone()));
        Ok(caller)
    }
}

pub(super) fn validate_name(name: &[u8]) -> Result<()> {
    match name.len() {
        1..=MAX_NAME_BYTES => Ok(()),
        length => Err(Error::invalid_input(format!(
            "the caller's name has {length} bytes; it must have 1 to {MAX_NAME_BYTES}"
        ))),
    }
}
