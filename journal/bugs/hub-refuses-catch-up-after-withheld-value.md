# One withheld value made an offline hub refuse every staged catch-up

**Found by** a model tester of the device.

**How it showed.** A hub had 14 MB of pending writes. A new device relayed to it an overwrite whose old value had been
withheld. Each further new device then failed with "this device has too many unsent writes to serve a catch-up".

**Cause.** The hub took that transaction for required writes, which must end every catch-up together with all pending writes
before them. But its log lacked nothing: the missing value belonged to a pending put.

**Fix.** While all its required writes have arrived by relay, a store records each actor's first put without a value. Until
one of those has a position, its catch-ups require nothing, and the transaction follows as an ordinary upload.

**Test.** `hub_with_a_large_backlog_serves_a_catch_up_after_it_received_a_write_without_its_value` failed before the fix.

**Not fixed.** The refusal remains for a store whose log does lack values: one that saved more than about 12 MiB before its
own first catch-up from a peer. It also remains, until it reaches the cloud, for a hub that fd4c218 left in this state.

**Cost.** The document `elided-puts` is new.
