//! Why an action is refused or held, and who changed what it had read.
//!
//! Records and devices store causes without a format version. One without authors has the bytes of 0.1.0. Any other starts
//! with [`AUTHORS_MARKER`] in place of the reason.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IntoDeserializer},
};

use super::{Reason, extension::read_element};
use crate::{DeviceId, Position, Principal, Role, Version, item::LiveVersion, membership, view::ItemView};

/// Bounds the lookups of a refusal, and the size of a contested record.
pub const MAX_NAMED_CHANGES: usize = 16;
/// The index of no [`Reason`].
const AUTHORS_MARKER: u32 = 127;

/// Who made a write, and when.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Author {
    pub device: DeviceId,
    pub member: Option<String>,
    /// By the writer's clock.
    pub time_ms: i64,
}

impl Author {
    pub fn load(view: &mut dyn ItemView, device: DeviceId, time_ms: i64) -> crate::Result<Self> {
        let member = match device {
            DeviceId::CLOUD => Some(Principal::for_cloud(Role::Member).member),
            device => membership::get_device(view, device)?.map(|record| record.member),
        };
        Ok(Self { device, member, time_ms })
    }
}

/// A [`Reason`] with its particulars.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cause {
    pub reason: Reason,
    /// One sentence for a person or a language model. Empty if `changed_keys` says it all.
    pub detail: String,
    /// The keys and prefixes to read again.
    pub changed_keys: Vec<String>,
    /// Of the last write to each of the first `changed_keys`.
    pub authors: Box<[Option<Author>]>,
}

impl Cause {
    pub fn new(reason: Reason, detail: impl Into<String>) -> Self {
        Self { reason, detail: detail.into(), changed_keys: Vec::new(), authors: Box::default() }
    }

    pub fn for_keys(reason: Reason, changed_keys: Vec<String>) -> Self {
        Self { changed_keys, ..Self::new(reason, "") }
    }

    /// As [`Self::for_keys`], with the authors that `view` shows. The `ignored` writes are the action's own.
    pub(crate) fn for_changes(
        view: &mut dyn ItemView,
        reason: Reason,
        changed_keys: Vec<String>,
        ignored: &[Version],
    ) -> crate::Result<Self> {
        let mut authors = Vec::new();
        // A prefix that cannot be checked is listed itself, and may be empty.
        for key in changed_keys.iter().take(MAX_NAMED_CHANGES) {
            let versions = if key.is_empty() { Vec::new() } else { view.get_versions(key)?.versions };
            let others = versions.into_iter().filter(|live| !ignored.contains(&live.version));
            let last = others.max_by_key(|live| (live.position.unwrap_or(Position::MAX), live.timestamp_ms));
            let load_author = |LiveVersion { device, timestamp_ms, .. }| Author::load(view, device, timestamp_ms);
            authors.push(last.map(load_author).transpose()?);
        }
        Ok(Self { authors: authors.into(), ..Self::for_keys(reason, changed_keys) })
    }

    /// Removes the `changed_keys` that `is_erased` accepts, with their authors.
    pub fn erase_keys(&mut self, is_erased: impl Fn(&str) -> bool) {
        let authors = self.changed_keys.iter().zip(std::mem::take(&mut self.authors));
        self.authors = authors.filter(|(key, _)| !is_erased(key)).map(|(_, author)| author).collect();
        self.changed_keys.retain(|key| !is_erased(key));
    }
}

impl Serialize for Cause {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { reason, detail, changed_keys, authors } = self;
        if authors.is_empty() {
            (reason, (detail, changed_keys)).serialize(serializer)
        } else {
            (AUTHORS_MARKER, (reason, authors), (detail, changed_keys)).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Cause {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, CauseVisitor)
    }
}

struct CauseVisitor;

impl<'de> de::Visitor<'de> for CauseVisitor {
    type Value = Cause;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a cause")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Cause, A::Error> {
        let (reason, authors) = match read_element::<_, u32>(&mut elements)? {
            AUTHORS_MARKER => read_element(&mut elements)?,
            index => (Reason::deserialize(IntoDeserializer::<A::Error>::into_deserializer(index))?, Box::default()),
        };
        let (detail, changed_keys) = read_element(&mut elements)?;
        Ok(Cause { reason, detail, changed_keys, authors })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cause_with_authors_differs_from_the_first_format() {
        let mut cause = Cause::for_keys(Reason::NoGrant, vec!["grant/a".into()]);
        let bytes = postcard::to_stdvec(&(Reason::NoGrant, "", vec!["grant/a"])).unwrap();
        assert_eq!(
            (postcard::to_stdvec(&cause).unwrap(), postcard::from_bytes(&bytes)),
            (bytes.clone(), Ok(cause.clone()))
        );
        cause.authors = [Some(Author { device: DeviceId(1), member: None, time_ms: 7 })].into();
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&cause).unwrap()), Ok(cause));
    }
}
