//! The fields that a [`Submission`] has gained since 0.3.0, and its encoding.
//!
//! Devices and held actions store submissions without a format version. One that uses no later field has the bytes of
//! 0.1.0. Any other starts with an empty request id, which no valid submission has, and its [`Extension`].

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{GroupMembership, Submission, Timestamp, validate_stored_name};
use crate::{Error, item::PreparedWrite, limits::validate_count};

const MAX_DEPENDENCIES: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extension {
    pub relations: Relations,
    pub writes_on_success: Vec<PreparedWrite>,
    /// The submitter expects an approval, so it sends the payload, and does not wait for an effect handler.
    pub expects_approval: bool,
    pub not_before: Option<Timestamp>,
}

/// The other actions of the same submitter on which an action's decision and effect depend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Relations {
    /// Request ids.
    pub depends_on: Vec<String>,
    pub group: Option<GroupMembership>,
}

impl Relations {
    pub fn is_empty(&self) -> bool {
        self.depends_on.is_empty() && self.group.is_none()
    }

    pub(crate) fn validate(&self, request_id: &str) -> crate::Result<()> {
        validate_count("depends_on", self.depends_on.len(), MAX_DEPENDENCIES)?;
        self.depends_on.iter().try_for_each(|dependency| validate_stored_name("an id in depends_on", dependency))?;
        self.group.iter().try_for_each(GroupMembership::validate)?;
        let is_own = |id: &str| self.group.as_ref().map_or(id == request_id, |group| group.contains(id));
        let problem = match self.depends_on.iter().find(|dependency| is_own(dependency)) {
            Some(dependency) => format!("cannot depend on {dependency:?}, which is itself or in its own group"),
            None if !is_own(request_id) => "is not listed in its group".to_owned(),
            None => return Ok(()),
        };
        Err(Error::InvalidInput(format!("action {request_id:?} {problem}")))
    }
}

impl Serialize for Submission {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            request_id,
            content_hash,
            kind,
            consistency,
            reads,
            accept_conflicts,
            spend,
            writes,
            cursor,
            idempotency_key,
            fresh_from,
            expires_in_s,
            executor,
            payload,
            extension,
        } = self;
        let fields = (
            (content_hash, kind, consistency, reads, accept_conflicts, spend, writes),
            (cursor, idempotency_key, fresh_from, expires_in_s, executor, payload),
        );
        if *extension == Extension::default() && !request_id.is_empty() {
            (request_id, fields).serialize(serializer)
        } else {
            ("", extension, request_id, fields).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Submission {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, SubmissionVisitor)
    }
}

struct SubmissionVisitor;

impl<'de> de::Visitor<'de> for SubmissionVisitor {
    type Value = Submission;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a submission")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Submission, A::Error> {
        let (extension, request_id) = match read_element::<_, String>(&mut elements)? {
            marker if marker.is_empty() => (read_element(&mut elements)?, read_element(&mut elements)?),
            request_id => (Extension::default(), request_id),
        };
        let (
            (content_hash, kind, consistency, reads, accept_conflicts, spend, writes),
            (cursor, idempotency_key, fresh_from, expires_in_s, executor, payload),
        ) = read_element(&mut elements)?;
        Ok(Submission {
            request_id,
            content_hash,
            kind,
            consistency,
            reads,
            accept_conflicts,
            spend,
            writes,
            cursor,
            idempotency_key,
            fresh_from,
            expires_in_s,
            executor,
            payload,
            extension,
        })
    }
}

pub(super) fn read_element<'de, A: de::SeqAccess<'de>, T: Deserialize<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| de::Error::custom("the document ends early"))
}
