//! Whether a write has arrived that was concurrent with a committed action's reads.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::token::ReadSet;

/// Why a commit is contested. The greater cause wins a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ContestedCause {
    /// Such a write may have arrived, and the evidence is lost, as after a restore.
    Unverifiable,
    /// A write under the reads has arrived, and its author had not seen the commit.
    Write,
}

/// Stored by index, and a later variant wins a merge. Releases before 0.4.0 stored the first two, as a boolean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ContestState {
    #[default]
    Uncontested,
    ContestedWithoutCause,
    Unverifiable,
    ContestedByWrite,
    /// The action declared no reads, so no write can contest it.
    WithoutReads,
}

impl ContestState {
    /// Returns the state in which an action with `reads` commits.
    pub fn for_reads(reads: &ReadSet) -> Self {
        if reads.groups.is_empty() { Self::WithoutReads } else { Self::Uncontested }
    }

    pub fn is_contested(self) -> bool {
        self == Self::ContestedWithoutCause || self.get_cause().is_some()
    }

    pub fn get_cause(self) -> Option<ContestedCause> {
        match self {
            Self::Unverifiable => Some(ContestedCause::Unverifiable),
            Self::ContestedByWrite => Some(ContestedCause::Write),
            Self::Uncontested | Self::ContestedWithoutCause | Self::WithoutReads => None,
        }
    }
}

impl From<ContestedCause> for ContestState {
    fn from(cause: ContestedCause) -> Self {
        match cause {
            ContestedCause::Unverifiable => Self::Unverifiable,
            ContestedCause::Write => Self::ContestedByWrite,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flag_of_an_earlier_release_decodes_without_a_cause() {
        for is_contested in [false, true] {
            let state: ContestState = postcard::from_bytes(&postcard::to_stdvec(&is_contested).unwrap()).unwrap();
            assert_eq!((state.is_contested(), state.get_cause()), (is_contested, None));
        }
    }
}
