//! The result of a check: the `[pass]` counts, example findings, and how much was checked.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Findings beyond this count per category are counted but not listed.
const LISTED_FINDING_LIMIT: u64 = 20;

/// What a finding contradicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Category {
    /// A saved write was lost, altered or overwritten, or a conflict was not flagged.
    P1,
    /// A read lacks a write that its replica must hold, or shows a superseded one.
    P2,
    /// A gated action committed on a stale read, an action took effect twice, or `contested` is wrong.
    P3,
    /// Spending exceeded a share, the escrow cap or the limit.
    P4,
    /// An action ran although its contract was not met.
    P5,
    /// An unjustified refusal, or a failed local read or write.
    P6,
    UndecidedAction,
    DivergentReplica,
    /// The recorder broke a rule of the history format, so the promises cannot be checked.
    InvalidHistory,
}

/// One contradiction in a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub household: String,
    pub category: Category,
    pub message: String,
}

/// How many times each check applied. A zero means that the history did not exercise it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub household_count: u64,
    pub write_count: u64,
    pub read_count: u64,
    pub final_state_count: u64,
    pub final_conflict_count: u64,
    pub commit_count: u64,
    pub refusal_count: u64,
    pub effect_count: u64,
    pub offline_spend_count: u64,
    pub linearized_commit_count: u64,
    /// The commits that a write certainly contests.
    #[serde(default)]
    pub contested_commit_count: u64,
    /// The commits that needed an approval or a dependency, and the decided groups.
    #[serde(default)]
    pub relation_count: u64,
    /// The erasable puts that the final state lacks.
    #[serde(default)]
    pub erased_count: u64,
}

impl Coverage {
    fn merge(&mut self, other: &Self) {
        self.household_count += other.household_count;
        self.write_count += other.write_count;
        self.erased_count += other.erased_count;
        self.read_count += other.read_count;
        self.final_state_count += other.final_state_count;
        self.final_conflict_count += other.final_conflict_count;
        self.commit_count += other.commit_count;
        self.refusal_count += other.refusal_count;
        self.effect_count += other.effect_count;
        self.offline_spend_count += other.offline_spend_count;
        self.linearized_commit_count += other.linearized_commit_count;
        self.contested_commit_count += other.contested_commit_count;
        self.relation_count += other.relation_count;
    }
}

/// The result of checking one or more households.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Findings of P1 to P6, plus invalid history records.
    pub promise_violation_count: u64,
    /// Findings of P6.
    pub unjustified_refusal_count: u64,
    pub undecided_action_count: u64,
    pub divergent_replica_count: u64,
    pub counts_by_category: BTreeMap<Category, u64>,
    /// The first findings of each category.
    pub findings: Vec<Finding>,
    pub coverage: Coverage,
}

impl Report {
    /// Returns true if there is no finding.
    pub fn is_clean(&self) -> bool {
        self.counts_by_category.is_empty()
    }

    /// Returns the number of findings in `category`.
    pub fn get_count(&self, category: Category) -> u64 {
        self.counts_by_category.get(&category).copied().unwrap_or(0)
    }

    /// Adds the results of other households.
    pub fn merge(&mut self, other: Self) {
        for finding in other.findings {
            let listed = self.findings.iter().filter(|listed| listed.category == finding.category);
            if (listed.count() as u64) < LISTED_FINDING_LIMIT {
                self.findings.push(finding);
            }
        }
        for (category, count) in other.counts_by_category {
            self.add_count(category, count);
        }
        self.coverage.merge(&other.coverage);
    }

    pub(crate) fn add_finding(&mut self, category: Category, message: String) {
        if self.get_count(category) < LISTED_FINDING_LIMIT {
            self.findings.push(Finding { household: String::new(), category, message });
        }
        self.add_count(category, 1);
    }

    fn add_count(&mut self, category: Category, count: u64) {
        *self.counts_by_category.entry(category).or_default() += count;
        match category {
            Category::UndecidedAction => self.undecided_action_count += count,
            Category::DivergentReplica => self.divergent_replica_count += count,
            _ => self.promise_violation_count += count,
        }
        if category == Category::P6 {
            self.unjustified_refusal_count += count;
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} in household {}: {}", self.category, self.household, self.message)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for finding in &self.findings {
            writeln!(formatter, "{finding}")?;
        }
        let coverage = &self.coverage;
        writeln!(
            formatter,
            "checked {} households: {} writes, {} reads, {} final states, {} commits \
             ({} offline spends, {} linearized), {} refusals, {} effects",
            coverage.household_count,
            coverage.write_count,
            coverage.read_count,
            coverage.final_state_count,
            coverage.commit_count,
            coverage.offline_spend_count,
            coverage.linearized_commit_count,
            coverage.refusal_count,
            coverage.effect_count,
        )?;
        writeln!(formatter, "promise_violation_count    {}", self.promise_violation_count)?;
        writeln!(formatter, "unjustified_refusal_count  {}", self.unjustified_refusal_count)?;
        writeln!(formatter, "undecided_action_count     {}", self.undecided_action_count)?;
        writeln!(formatter, "divergent_replica_count    {}", self.divergent_replica_count)
    }
}
