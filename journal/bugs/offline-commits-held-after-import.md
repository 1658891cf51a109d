# Offline commits were held after a large import

**Found by** a model tester of clients.

**How it showed.** After many commits, a sync and a large import, local and escrow actions were held with `queue_full`.

**Cause.** The guard dropped confirmed commits only at a submission, and kept as many as the store had unconfirmed writes, imported
ones included.

**Fix.** A completed sync drops them and writes the guard.

**Test.** `sync_makes_room_in_the_guard_for_commits_that_follow_other_writes` failed without the fix.

**Cost.** One guard write in a sync that follows a commit, once the guard lists 500.
