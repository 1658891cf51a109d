# A repair that was interrupted or had to wait ended offline use

**Found by** a model developer, from two documented limits (K75, K147). The second script is `repair-wait-ends-offline-use`.

**Symptom.** After one damaged page and one sync that did not complete the repair, every read and write failed.

**Cause.** The rebuilt store had an empty log. It kept the former log and index only for a restored cloud.

**Fix.** An application's transaction calls `begin_item_access`, and then reads the former index and log (`former_items.rs`). A read fails if
the index names a write that is missing. A new write becomes the last salvaged row, so the existing replay makes it wait for every lost write
before it. Other transactions fail as before, which is the default.

**Rejected.**

| Option | Why |
|---|---|
| Keep the damaged file open as a second store | A third copy on disk, and two databases to switch atomically |
| Show the new download | It is incomplete during an interrupted repair, and lacks the waiting writes |
| Show the former log to every transaction | `status` and the sessions would mix the two logs |

**Siblings.** Gets, listings, conflicts, scopes, imports, exports, request ids and delegated writes use it. So does a removed device.

**Remains.** [Actions](repair-ends-status-search-and-changes.md) fail until the repair ends. Everything fails if the index, the epochs or the last
commit are damaged. A long wait shows no new writes of other devices, and no erasure. Writes during a repair do not count against the local quota check.

**Tests.** `damaged_stores/offline_use.rs`, and the simulator's kind `repair-use`: 500 seeds from 100 with `device-damage` had 9,534 reads and
7,522 writes during repairs, and no finding.

**Cost.** A rebuild reads the pages once more. During a repair each process loads the former index into memory at its first read.
