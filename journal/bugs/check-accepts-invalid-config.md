# `server --check` accepted values with which a node cannot start

**Found by** a model tester of the operator's commands.

**How it showed.** It exited 0 for invalid `[webhooks]` and `[consensus]` values.

**Cause.** Those checks ran only at the start.

**Fix.** `--check` calls the same functions, and builds the initial cluster map too.

**Test.** `check_refuses_values_with_which_a_node_cannot_start` failed with the previous release's binary.

**Cost and limits.** `--check` needs the webhooks' secret files. It does not read the node's credentials.
