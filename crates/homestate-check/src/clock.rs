//! Vector clocks over chains. A chain is a sequence of transactions by one author in which each
//! transaction causally depends on the previous one.

use std::collections::BTreeSet;

use smallvec::SmallVec;

/// A transaction's chain, and its index in that chain, starting at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Dot {
    pub chain: usize,
    pub index: u32,
}

/// A set of transactions: a prefix of each chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Clock(SmallVec<[u32; 8]>);

impl Clock {
    /// Returns the length of the prefix of `chain`.
    pub fn get(&self, chain: usize) -> u32 {
        self.0.get(chain).copied().unwrap_or(0)
    }

    pub fn contains(&self, dot: Dot) -> bool {
        self.get(dot.chain) >= dot.index
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        other.0.iter().enumerate().all(|(chain, length)| self.get(chain) >= *length)
    }

    /// Adds `dot` and its predecessors in its chain.
    pub fn insert(&mut self, dot: Dot) {
        if self.0.len() <= dot.chain {
            self.0.resize(dot.chain + 1, 0);
        }
        self.0[dot.chain] = self.0[dot.chain].max(dot.index);
    }

    /// Removes `dot` and its successors in its chain.
    pub fn remove(&mut self, dot: Dot) {
        self.0.get_mut(dot.chain).into_iter().for_each(|length| *length = (dot.index - 1).min(*length));
    }

    /// Keeps only the transactions that `other` contains too.
    pub fn intersect(&mut self, other: &Self) {
        self.0.iter_mut().enumerate().for_each(|(chain, length)| *length = other.get(chain).min(*length));
    }

    pub fn merge(&mut self, other: &Self) {
        if self.0.len() < other.0.len() {
            self.0.resize(other.0.len(), 0);
        }
        for (length, other_length) in self.0.iter_mut().zip(&other.0) {
            *length = (*length).max(*other_length);
        }
    }
}

/// A set of transactions that may have one without its predecessors in its chain.
#[derive(Clone, Default)]
pub struct DotSet {
    pub prefixes: Clock,
    other_dots: BTreeSet<Dot>,
}

impl From<Clock> for DotSet {
    fn from(prefixes: Clock) -> Self {
        Self { prefixes, other_dots: BTreeSet::new() }
    }
}

impl DotSet {
    pub fn contains(&self, dot: Dot) -> bool {
        self.prefixes.contains(dot) || self.other_dots.contains(&dot)
    }

    /// Adds only `dot`.
    pub fn insert(&mut self, dot: Dot) {
        self.other_dots.insert(dot);
    }

    pub fn merge(&mut self, other: &Self) {
        self.prefixes.merge(&other.prefixes);
        self.other_dots.extend(&other.other_dots);
        self.other_dots.retain(|dot| !self.prefixes.contains(*dot));
    }
}
