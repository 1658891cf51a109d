# A spend was refused while the recall of its submitter's share waited behind a download

**Found by:** a model tester of the gate.

**Symptom:** A phone with 600 of a limit of 1,000 and 3 MB to download submitted a spend of 700, which was refused as
`over_budget`.

**Cause:** Only an action that was submitted in an open session carried its device's release.

**Fix:** The first send of any held spend releases what the free pool lacks by the device's ledger. The step's `Settle`
then follows the spends.

**Test:** `held_spend_that_the_submitters_share_covers_commits_without_a_download` failed before the fix.

**Limit:** If the free pool has shrunk since the device's last sync, the rest is still recalled behind the download.
