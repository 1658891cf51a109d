# A repair waited for good for a store that no longer exists

**Found by** simulator seeds 2800007120 and 3100015781 (K89).

**Symptom.** A store had sent a write to the only full replica, and then lost it to damage. That replica was restored from a backup with its
guard, and so became a new holder. The repair waited for the old holder. The store was unusable, and only the replica's removal ended that.

**Cause.** A new holder may be a copy, whose original still has the write. [No replica can tell](../limits/replaced-or-copied-store.md).

**Fix.** The waiting store [reads and writes](interrupted-repair-ends-offline-use.md). Once any store of the awaited device has answered,
`accept_loss` ends the wait, and the error says so. The wait still does not end by itself.

**Test.** `consent_ends_the_wait_for_a_store_only_after_another_store_of_its_device_has_synchronized`. The simulator gives that consent where it
declines the removal.

**Cost.** An application that always sets `accept_loss` does not wait for the original of a copy.
