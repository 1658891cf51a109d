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
use crate::{DeviceId, Position, Principal, Role, Version, membership, view::ItemView};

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
    ///
    /// A key's position, that of the write which changed it, spares a lookup. Most held actions are refused, and at the
    /// authority those lookups would cost as much as the rest of a reconnect.
    pub(crate) fn for_changes(
        view: &mut dyn ItemView,
        reason: Reason,
        changes: Vec<(String, Option<Position>)>,
        ignored: &[Version],
    ) -> crate::Result<Self> {
        let mut authors = Vec::<Option<Author>>::new();
        for (key, position) in changes.iter().take(MAX_NAMED_CHANGES) {
            let mut origin = position.map_or(Ok(None), |position| view.find_write_origin(position))?;
            // A prefix that cannot be checked is listed itself, and may be empty.
            if origin.is_none() && !key.is_empty() {
                let others =
                    view.get_versions(key)?.versions.into_iter().filter(|live| !ignored.contains(&live.version));
                let last = others.max_by_key(|live| (live.position.unwrap_or(Position::MAX), live.timestamp_ms));
                origin = last.map(|live| (live.device, live.timestamp_ms));
            }
            let load_author = |(device, time_ms)| match authors.iter().flatten().find(|known| known.device == device) {
                Some(known) => Ok(Author { time_ms, ..known.clone() }),
                None => Author::load(view, device, time_ms),
            };
            authors.push(origin.map(load_author).transpose()?);
        }
        let changed_keys = changes.into_iter().map(|(key, _)| key).collect();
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
    use crate::{
        ActorId, Cursor, EpochId, Knowledge,
        item::Item,
        system::is_system_key,
        token::{Coverage, Read, ReadSet, Selector, SelectorSet},
    };

    /// A log of writes to these keys, each with its position as its time. It fails a lookup of a user item.
    struct ScanOnlyView([&'static str; 4]);

    impl ItemView for ScanOnlyView {
        fn get_knowledge(&mut self) -> crate::Result<Knowledge> {
            Ok(Knowledge { cursor: Cursor { epoch: EpochId(1), position: 4 }, ..Knowledge::default() })
        }

        fn contains_cursor(&mut self, _: Cursor) -> crate::Result<bool> {
            Ok(true)
        }

        fn get_highest_sequence(&mut self, _: ActorId) -> crate::Result<u64> {
            Ok(4)
        }

        fn get_item(&mut self, key: &str) -> crate::Result<Item> {
            assert!(is_system_key(key), "unexpected lookup of {key:?}");
            Ok(Item::new(key, Vec::new()))
        }

        fn list_items(&mut self, _: &str, _: Option<&str>, _: usize) -> crate::Result<Vec<Item>> {
            Ok(Vec::new())
        }

        fn scan_changes(
            &mut self,
            _: Position,
            selectors: &SelectorSet<'_>,
            visit: &mut dyn FnMut(&str, Version, Option<Position>),
        ) -> crate::Result<()> {
            for (position, key) in (1..).zip(self.0).filter(|(_, key)| selectors.matches(key.as_bytes())) {
                visit(key, Version { actor: ActorId(1), sequence: position }, Some(position));
            }
            Ok(())
        }

        fn find_write_origin(&mut self, position: Position) -> crate::Result<Option<(DeviceId, i64)>> {
            Ok(Some((DeviceId(1), position as i64)))
        }
    }

    #[test]
    fn the_last_authors_of_scanned_changes_are_named_without_a_lookup() {
        let view = &mut ScanOnlyView(["rule/a", "note", "note", "rule/a"]);
        let key = Selector::Key { key: "note".to_owned(), versions: Default::default(), is_absent: false };
        let build_read = |selector| Read { selector, is_flagged: false, coverage: Coverage::AllItems };
        let reads = [key, Selector::Prefix("rule/".to_owned())].map(build_read).into();
        let changes = ReadSet { groups: vec![(Knowledge::default(), reads)] }.find_changes(view, &[]).unwrap();
        let cause = Cause::for_changes(view, Reason::StaleRead, changes, &[]).unwrap();
        assert_eq!(cause.changed_keys, ["note", "rule/a"]);
        assert_eq!(Vec::from_iter(cause.authors.iter().flatten().map(|author| author.time_ms)), [3, 4]);
    }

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
