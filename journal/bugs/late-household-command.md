# A late copy of a `household` command undid a later one

**Found by** the model that fixed [the same bug in `cluster` commands](paused-node-undoes-pause-outbox.md), from the list of admin requests.

**How it showed.** The recorded request of `household quota --set`, sent again after a later one, was accepted.

**Cause.** Setting a quota or a policy, overriding a hold and deleting a household were unconditional.

**Fix.** The leader issues a single-use tag for the household in its term, and the client presents it in `If-Match`. Any such change voids the tag. A tag in memory needs no new format, and covers a deletion, after which the household has no log.

**Test.** `late_copy_of_a_household_command_undoes_no_later_command` got 200 from the previous release's binary.

**Cost and limits.** One more round trip for these commands. A request without `If-Match` is ordered by its arrival.
