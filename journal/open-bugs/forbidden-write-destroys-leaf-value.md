# A forbidden unsent write destroys a leaf's only copy of the value that it hides

**Found by** a model tester of leaves' reports. Release 0.4.0 loses the value too: there no leaf returns another device's write.

**Symptom.** After a restore the key has a delete and the forbidden value, and the confirmed value is gone.

**Cause.** `FormerWrites::read` lists a value as superseded that only an unsent write hides, so `is_obsolete` drops it.

**Not attempted.** For a relayed write, it may suffice not to list such a value. The leaf's own writes precede the received ones in the merge, so
their flags would need another order too.
