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
    /// The scope of each of `lost_keys`, or none for the default scope.
    #[uniffi(default = [])]
    pub lost_key_scopes: Vec<Option<String>>,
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
    /// The scope of each of `keys`, or none for the default scope.
    #[uniffi(default = [])]
    pub key_scopes: Vec<Option<String>>,
}

impl From<homestate::Losses> for Losses {
    fn from(homestate::Losses { write_count, writes, records, is_incomplete }: homestate::Losses) -> Self {
        let (keys, key_scopes) = writes.into_iter().filter_map(|write| Some((write.key?, write.scope))).unzip();
        Self { write_count, keys, records, is_incomplete, key_scopes }
    }
}

impl From<homestate::Verification> for Verification {
    fn from(verification: homestate::Verification) -> Self {
        let lost = Losses::from(verification.lost.clone());
        Self {
            intact: verification.is_intact(),
            description: verification.to_string(),
            checked_pages: verification.checked_pages,
            damaged_pages: verification.damaged_pages,
            lost_write_count: lost.write_count,
            lost_keys: lost.keys,
            lost_key_scopes: lost.key_scopes,
            lost_records: lost.records,
        }
    }
}
