# Tests that the last fixes of overwrites changed

| Test | Why | Now |
|---|---|---|
| `put_with_the_token_of_a_newer_replica_is_no_proven_contest_of_a_commit_that_both_have_seen` | It expected `unverifiable` after a leader change | `put_with_the_token_of_a_newer_replica_contests_no_commit_that_both_have_seen` expects no flag |
| The property tests in `overwrites/properties.rs` | No report wrote the key of a success write | With an odd seed, a report's action has such a write too. The random choices and the checks are the same |

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs.

| Change | Verdict |
|---|---|
| The token of a newer replica | Stricter: no flag in both cases. A new test requires the flag where the reader had not seen the commit |
| The property tests | As strict. The checks are the same, and the even seeds keep the former report |
