# Tests that the fixes of even quorums replace

| Test | Why | Now |
|---|---|---|
| The two expected failures in the consensus simulation's `known_issues.rs` | Fixed | They pass with the same steps, in `moves.rs` and `empty_voters.rs`. The second also checks convergence |
| `empty_disks_of_a_full_voter_and_a_witness_stall_the_group_also_after_the_outage` | It asserted the stall that was the bug | `remaining_half_continues_with_an_entry_that_only_one_of_its_voters_holds` asserts the commit and that nothing is lost. `three_empty_voters_of_four_stall_the_group` and `remaining_half_elects_nobody_without_the_vote_of_each` assert the stalls that safety needs |
| `format_3_is_stable` | The WAL writes new kinds of records | `format_4_is_stable` has the new bytes, and `format_3_is_read` decodes the old ones, with witnesses |
| The script `confirm-disk-leaves-stall-with-empty-disk` | Removed with its fix, after it had passed unchanged | `confirmed_survivor_replaces_the_lost_voter_with_an_emptied_learner`, in the simulation |

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs.

| Change | Verdict |
|---|---|
| The two expected failures | Stricter: the same steps must now pass |
| The stall with two empty disks | Follows the fix. The stall that safety needs is still asserted, with three empty voters |
| `format_3_is_stable` | As strict: format 4 has exact bytes, and format 3 is decoded with more fields than before |
| `confirm-disk-leaves-stall-with-empty-disk` | **Weaker in scope:** its test runs in the simulation, and not on real processes. Accepted, because the script had passed unchanged |
