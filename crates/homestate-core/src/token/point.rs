//! Where a read was made, and which writes its replica showed.

use serde::{Deserialize, Serialize};

use crate::{EpochId, Error, HouseholdId, Knowledge, Result, view::ItemView};

/// The scope that every device holds.
const DEFAULT_SCOPE: u64 = 0;
/// Makes a cursor part of no log.
const UNKNOWN_EPOCH: EpochId = EpochId(u64::MAX);

/// The household and scope of a read. Its generation is that of its cursor's epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub household: HouseholdId,
    pub scope: u64,
}

impl From<HouseholdId> for Origin {
    fn from(household: HouseholdId) -> Self {
        Self { household, scope: DEFAULT_SCOPE }
    }
}

/// Rows of one store's journal of writes without a position. It stands for a version vector of any size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JournalRange {
    pub first_index: u64,
    pub last_index: u64,
    /// Of the rows, so that another store's journal does not match.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

/// The state of a replica at a read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadPoint {
    /// `None` in a token of format version 1.
    pub origin: Option<Origin>,
    pub knowledge: Knowledge,
    /// The writes without a position that `knowledge` omits.
    pub journal_range: Option<JournalRange>,
}

impl From<Knowledge> for ReadPoint {
    /// For a replica of the default household, which is a test's or a simulation's.
    fn from(knowledge: Knowledge) -> Self {
        Self::new(HouseholdId::default(), knowledge)
    }
}

impl ReadPoint {
    pub fn new(household: HouseholdId, knowledge: Knowledge) -> Self {
        Self { origin: Some(household.into()), knowledge, journal_range: None }
    }

    /// Fails if the read is of another household or scope. Returns `false` if it names no household
    /// and `view` is the cloud's, whose callers hold the tokens of many households.
    pub fn check_origin(&self, view: &(impl ItemView + ?Sized)) -> Result<bool> {
        let expected = Origin::from(view.get_household());
        match self.origin {
            None => Ok(view.is_device()),
            Some(origin) if origin == expected => Ok(true),
            Some(Origin { household, scope }) if household == expected.household => {
                Err(Error::InvalidInput(format!("the token is of scope {scope}, not of the default scope")))
            }
            Some(Origin { household, .. }) => Err(Error::InvalidInput(format!(
                "the token is of household {household}, not of household {}",
                expected.household
            ))),
        }
    }

    /// Reports whether `view` has every write that the reader had seen.
    pub fn is_covered_by(&self, view: &mut (impl ItemView + ?Sized)) -> Result<bool> {
        let knowledge = self.resolve_knowledge(view)?;
        super::has_seen(view, &knowledge)
    }

    /// Makes this the point of no replica, so that its prefix token is stale everywhere.
    pub fn invalidate(&mut self) {
        self.knowledge.cursor.epoch = UNKNOWN_EPOCH;
    }

    /// Returns every write that the reader had seen, or a knowledge that no replica has if `view`
    /// cannot tell. Fails if the read is of another household or scope.
    pub fn resolve_knowledge(&self, view: &mut (impl ItemView + ?Sized)) -> Result<Knowledge> {
        let mut knowledge = self.knowledge.clone();
        let omitted = match (self.check_origin(view)?, &self.journal_range) {
            (false, _) => None,
            (true, None) => return Ok(knowledge),
            (true, Some(range)) => view.read_journal(range)?,
        };
        match omitted {
            Some(versions) => knowledge.unpositioned.extend(versions.iter()),
            None => knowledge.cursor.epoch = UNKNOWN_EPOCH,
        }
        Ok(knowledge)
    }
}
