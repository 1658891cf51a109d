//! What an owner or the operator states about budgets.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::validate_name;
use crate::{Error, Result, system};

/// The largest limit or amount. It is exact in a JSON number.
pub const MAX_AMOUNT: u64 = 1_000_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeriodLength {
    Day,
    /// Starts on Monday.
    Week,
    Month,
}

impl PeriodLength {
    pub const ALL: [Self; 3] = [Self::Day, Self::Week, Self::Month];
}

impl fmt::Display for PeriodLength {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for PeriodLength {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::deserialize(serde::de::value::StrDeserializer::<serde::de::value::Error>::new(text))
            .map_err(|error| Error::InvalidInput(format!("invalid period: {error}")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BudgetDefinition {
    /// Per period, in minor units.
    pub limit: u64,
    /// Three capital letters, as in ISO 4217. It cannot change.
    pub currency: String,
    pub period: PeriodLength,
    /// The cap on the sum of outstanding shares.
    #[serde(default)]
    pub escrow: u64,
}

impl BudgetDefinition {
    pub fn validate(&self) -> Result<()> {
        validate_amount("limit", self.limit)?;
        if self.escrow > self.limit {
            return Err(Error::InvalidInput(format!("escrow {} exceeds the limit {}", self.escrow, self.limit)));
        }
        if self.currency.len() != 3 || !self.currency.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(Error::InvalidInput(format!("currency {:?} is not three capital letters", self.currency)));
        }
        Ok(())
    }
}

/// A change of a budget, or its creation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BudgetChange {
    /// Per period, in minor units.
    pub limit: u64,
    /// Three capital letters, as in ISO 4217. It cannot change.
    pub currency: String,
    pub period: PeriodLength,
    /// `None` keeps the escrow cap, as far as `limit` allows. A new budget then has none.
    pub escrow: Option<u64>,
    /// Accepts that a longer period counts the amounts for which a release before 0.4.0 stored no day.
    pub count_undated: bool,
}

impl BudgetChange {
    /// Returns the new definition of a budget whose cap is `current_escrow`.
    pub fn build_definition(&self, current_escrow: u64) -> BudgetDefinition {
        let escrow = self.escrow.unwrap_or(current_escrow.min(self.limit));
        BudgetDefinition { limit: self.limit, currency: self.currency.clone(), period: self.period, escrow }
    }
}

impl From<BudgetDefinition> for BudgetChange {
    fn from(BudgetDefinition { limit, currency, period, escrow }: BudgetDefinition) -> Self {
        Self { limit, currency, period, escrow: Some(escrow), count_undated: false }
    }
}

/// A fleet-wide order by the operator. A shard keeps the last one, and applies it to each household
/// when that household is next active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Directive {
    /// Grows with each order.
    pub generation: u64,
    /// Recalls every share and stops grants. A later order without it splits the escrow again.
    pub is_escrow_revoked: bool,
}

impl system::SystemValue for Directive {}

pub(crate) fn validate_amount(field: &str, amount: u64) -> Result<()> {
    if amount > MAX_AMOUNT {
        return Err(Error::InvalidInput(format!("{field} is {amount}; the limit is {MAX_AMOUNT}")));
    }
    Ok(())
}

pub(crate) fn validate_budget_name(name: &str) -> Result<()> {
    validate_name("a budget name", name)
}
