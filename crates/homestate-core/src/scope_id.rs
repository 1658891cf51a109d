//! How stored keys and names show their scope.
//!
//! Every release has rejected control characters in a user's keys and names, so no earlier data has these markers.
//!
//! | Stored form | Layout |
//! |---|---|
//! | Key | [`KEY_MARKER`], the id, `/`, and the key or its encrypted segments |
//! | Request id, group id, refund id | [`NAME_MARKER`], the id, and the name or its ciphertext |

use std::fmt;

use serde::{Deserialize, Serialize};

/// Starts each key of a named scope. These keys sort after the system keys and before those of the default scope.
pub const KEY_MARKER: &str = "\u{1}";
pub const NAME_MARKER: &str = "\u{2}";
/// No key of the default scope precedes it.
pub const FIRST_DEFAULT_KEY: &str = "\u{2}";
const ID_DIGITS: usize = 16;
pub const NAME_PREFIX_BYTES: usize = NAME_MARKER.len() + ID_DIGITS;
pub const KEY_PREFIX_BYTES: usize = KEY_MARKER.len() + ID_DIGITS + 1;

/// The secret of a private scope: two AES-128 keys, as RFC 5297 defines them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeKey(pub [u8; 32]);

impl fmt::Debug for ScopeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ScopeKey(..)")
    }
}

/// Random, except for its lowest bit, which is set if the scope is private.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScopeId(u64);

impl ScopeId {
    pub fn new(random: u64, is_private: bool) -> Self {
        Self(random & !1 | u64::from(is_private))
    }

    pub fn is_private(self) -> bool {
        self.0 & 1 == 1
    }

    /// Returns the start of the scope's stored keys.
    pub fn build_prefix(self) -> String {
        format!("{KEY_MARKER}{self}/")
    }

    /// Returns the scope of a stored key or prefix, or `None` for the default scope and for a system key.
    pub fn from_key(key: &str) -> Option<Self> {
        Self::split_key(key).map(|(id, _)| id)
    }

    /// Returns the scope of a stored name, or `None` for the default scope.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::split_name(name).map(|(id, _)| id)
    }

    /// Also returns what follows the scope's prefix.
    pub fn split_key(key: &str) -> Option<(Self, &str)> {
        let (id, rest) = Self::split_text(key.strip_prefix(KEY_MARKER)?)?;
        Some((id, rest.strip_prefix('/')?))
    }

    pub fn split_name(name: &str) -> Option<(Self, &str)> {
        Self::split_text(name.strip_prefix(NAME_MARKER)?)
    }

    /// Splits off the id with which `text` starts.
    pub fn split_text(text: &str) -> Option<(Self, &str)> {
        let (digits, rest) = text.split_at_checked(ID_DIGITS)?;
        let is_canonical = digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
        Some((Self(u64::from_str_radix(digits, 16).ok().filter(|_| is_canonical)?), rest))
    }
}

impl fmt::Display for ScopeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:0ID_DIGITS$x}", self.0)
    }
}
