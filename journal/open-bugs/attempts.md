# Attempted fixes that are not merged

## Two held actions of one caller conflict

`held-actions-attempt.patch` lets a held action's write supersede its caller's earlier one. It passes the bug's script and two new tests.
The simulator then fails P1 with "neither shows nor supersedes the put": seed 1466952, and seed 2 of the test of full rounds.
The checker may not model the new superseding, but a real loss was not ruled out. The patch does not cover actions that wait at the gate.
