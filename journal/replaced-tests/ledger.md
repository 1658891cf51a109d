# Tests that the ledger of facts replaced

| Test | Change | Verdict of the second check |
|---|---|---|
| `spent_is_the_sum_of_the_overlapping_periods…` | Expects the charges of the period's days | Stricter: the same seeds and steps, and an oracle that no longer copies the ledger's periods. The change is documented |
| `write_off_of_an_earlier_day_stays_charged…` | The operator spends instead of the written-off laptop. It expects 710, and 410 after the laptop's return | As strict: 710 remains. The laptop's spend now ends its write-off, as documented, and 410 checks that |
| `longer_period_counts_the_escrow_spends_of_earlier_days`, `slow_clock_hides_no_escrow_spend…` | `escrow_model/migration.rs` | They tested the removed inference from wall clocks. The property is: exact, or refused and an upper bound. The first also refunded after the upgrade, which the replacement did not: `refund_after_the_waiver…` restores that |
| `merge_charges_each_write_off_once` | `escrow_model/merges.rs` | Stricter: its six cases of holder and day are among the generated histories, which merge in every order |
| Script `closed-account-write-off-is-charged-twice` | `write_off_that_is_repeated_after_the_lost_log…` | As strict: it asserts that the account was closed, and then `spent` and `escrowed`, which decide the script's last spend |
| Script `corrected-clock-hides-old-escrow-spend` | `ledger-upgrade.py` | Stricter: the same slow clock under three releases, with the refusal, unchanged amounts and the exact sum after the waiver |
| Script `late-report-drops-fd4c218-write-off` | A confirmed clock, and `--new-lineage` | As strict: the expected amounts are unchanged |
| Script `fd4c218-write-off-cancels-reported-refund` | The same. Then a refusal, and 300 more after the waiver | The first change was as strict. The second has no second check yet: a write-off of 0.1.0 on the previous day leaves the same ledger |
| Script `fd4c218-lost-transfer-counts-twice` | Expects the refusal, then 500 with `--force`, then 300 | Follows from the documented refusal. It asserts that nothing changed, and the exact sum after the donor's report |
