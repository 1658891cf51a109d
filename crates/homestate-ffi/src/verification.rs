//! The records of a store's verification and repair.

#[derive(uniffi::Record)]
pub struct Verification {
    /// Neither the store nor its rollback guard is damaged.
    pub intact: bool,
    pub checked_pages: u64,
    pub damaged_pages: u64,
    /// The unsent writes that the next repair will lose or, with no damage, that the last one lost.
    pub lost_write_count: u64,
    /// The keys of the first 1,000 of those writes, where they are known.
    pub lost_keys: Vec<String>,
    /// The names of lost local records, such as held actions.
    pub lost_records: Vec<String>,
    /// What `homestate verify` prints.
    pub description: String,
}

#[derive(uniffi::Record)]
pub struct Losses {
    /// The number of lost unsent writes.
    pub write_count: u64,
    /// The keys of the first 1,000 of those writes, where they are known.
    pub keys: Vec<String>,
    /// The names of lost local records, such as held actions.
    pub records: Vec<String>,
    /// More may be lost.
    pub is_incomplete: bool,
}

impl From<homestate::Losses> for Losses {
    fn from(homestate::Losses { write_count, writes, records, is_incomplete }: homestate::Losses) -> Self {
        Self { write_count, keys: writes.into_iter().filter_map(|write| write.key).collect(), records, is_incomplete }
    }
}

impl From<homestate::Verification> for Verification {
    fn from(verification: homestate::Verification) -> Self {
        Self {
            intact: verification.is_intact(),
            description: verification.to_string(),
            checked_pages: verification.checked_pages,
            damaged_pages: verification.damaged_pages,
            lost_write_count: verification.lost.write_count,
            lost_keys: verification.lost.writes.into_iter().filter_map(|write| write.key).collect(),
            lost_records: verification.lost.records,
        }
    }
}
