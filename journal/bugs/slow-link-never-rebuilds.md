# On a slow link, snapshots congested themselves

- **Found by:** a model tester of nodes.
- **Symptom:** On 10 Mbit/s, 225 MB crossed the link and rebuilt none of 48 MB.
- **Cause:** A chunk was sent again after about a second, although TCP still held it.
- **Fix:** Its timeout starts once the recipient has seen the lane pass it (`node/transit.rs`). A first chunk that found no slot backs off.
- **Siblings:** A repair sent a copy for each repeated request, and refused the repeated request for its last chunk, which ended the repair.
- **Test:** `rebuild_on_a_slow_link_takes_less_than_twice_the_time_of_its_bytes`, `damaged_part_is_repaired_over_a_slow_link`.
- **Cost:** A chunk that is really lost is sent again about 0.3 s later than before.
