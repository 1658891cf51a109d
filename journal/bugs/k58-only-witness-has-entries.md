# A shard stalled while only its witnesses had the entries for a repair (K58)

- **Found by:** simulator seed 2100000776, and a model reviewer of its fix.
- **Symptom:** The only current full voter had truncated its log on a full disk, and had a damaged household. The other full voter could repair that only after catching up, and got neither entries nor a snapshot.
- **Cause:** Only a leader sent entries, and a witness leads only until a full voter is ready.
- **Fix:** The leader requests the committed entries from a witness and passes them on (`relay.rs`). No voting rule changes.
- **Siblings:** A damaged entry causes the same truncation. A wholly damaged replica does not lead, so a witness already replicated then.
- **Test:** `witnesses_supply_the_entries_that_a_damaged_full_voter_has_truncated`, which timed out before.
- **Cost:** Two messages in peer protocol 5. The relay sends one append for each tick.
