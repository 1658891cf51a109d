//! The ledger as release 0.1.0 stored it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::{
    Account, BudgetDefinition, HolderId, Ledger, Period, holders::clamp_amount, ledger::Reservation, past::PastCharges,
};
use crate::{DeviceId, Result};

#[derive(Deserialize)]
struct AccountV1 {
    holder: HolderId,
    device: DeviceId,
    granted: u64,
    written_off: u64,
    share: u64,
    recall_to: Option<u64>,
    spent: u64,
    spent_before_period: u64,
    overdraft: u64,
    offline_demand: u64,
    recent_demand: u64,
}

#[derive(Deserialize)]
struct LedgerV1 {
    name: String,
    definition: BudgetDefinition,
    time_zone: String,
    configured_at_ms: i64,
    targets: Option<BTreeMap<DeviceId, u64>>,
    revoked: BTreeSet<DeviceId>,
    period: Period,
    charged: u64,
    adjustment: i128,
    accounts: Vec<AccountV1>,
    reservations: Vec<Reservation>,
    demand_decayed_at_ms: i64,
}

pub(super) fn decode_ledger(document: &[u8]) -> Result<Ledger> {
    let old: LedgerV1 = postcard::from_bytes(document)?;
    // Version 1 has only the sum of this period's write-offs and overdrafts.
    let overdraft: i128 = old.accounts.iter().map(|account| i128::from(account.overdraft)).sum();
    let mut unassigned = clamp_amount(old.adjustment - overdraft);
    let convert_account = |account: AccountV1| {
        let written_off_in_period = account.written_off.min(unassigned);
        unassigned -= written_off_in_period;
        Account {
            granted: account.granted,
            written_off: account.written_off,
            written_off_before_period: account.written_off - written_off_in_period,
            share: account.share,
            recall_to: account.recall_to,
            spent: account.spent,
            spent_before_period: account.spent_before_period,
            overdraft: account.overdraft,
            offline_demand: account.offline_demand,
            recent_demand: account.recent_demand,
            ..Account::new(account.holder, account.device)
        }
    };
    Ok(Ledger {
        name: old.name,
        definition: old.definition,
        time_zone: old.time_zone,
        configured_at_ms: old.configured_at_ms,
        targets: old.targets,
        revoked: old.revoked,
        period: old.period,
        counted_from_ms: old.period.start_ms,
        past_charges: PastCharges::default(),
        charged: old.charged,
        adjustment: old.adjustment,
        accounts: old.accounts.into_iter().map(convert_account).collect(),
        reservations: old.reservations,
        demand_decayed_at_ms: old.demand_decayed_at_ms,
    })
}

#[cfg(test)]
mod tests {
    use super::{super::holder::HolderRecord, *};
    use crate::system::{SystemValue, decode_value};

    /// The values are from a store that release 0.1.0 wrote.
    fn decode_hex<T: SystemValue>(hex: &str) -> T {
        let parse_byte = |index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap();
        decode_value(&(0..hex.len()).step_by(2).map(parse_byte).collect::<Vec<_>>()).unwrap()
    }

    #[test]
    fn ledger_keeps_its_definition_and_shares() {
        let ledger: Ledger = decode_hex(
            "010177e8070345555202d80403555443d2e294cede680102da98d4e839745415c8013e36f6e5833c585b90030080d0dee8d96880\
             e087e3ed68000002cf8184b3a3b0f3ade8010564ac6c691b3be4c80100000000000000008bea9c878ed88b85d7013e36f6e5833c\
             585b900300900300000000000000b2e294cede68",
        );
        assert_eq!((ledger.definition.limit, ledger.definition.escrow, ledger.get_outstanding()), (1000, 600, 400));
        assert_eq!(ledger.get_account(HolderId(0xd70a_2ec0_e0e7_350b)).unwrap().granted, 400);
        assert_eq!((ledger.counted_from_ms, ledger.period.start_ms), (1_798_761_600_000, 1_798_761_600_000));
    }

    #[test]
    fn counters_keep_their_spend() {
        let record: HolderRecord = decode_hex("01010177500000500180e087e3ed6850");
        assert_eq!((record.counters.0["w"].spent, record.counters.0["w"].offline_demand), (80, 80));
    }
}
