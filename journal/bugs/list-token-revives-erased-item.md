# A put from a listing before an erasure revived the item unflagged

**Found by** a model tester of sync.

**Symptom.** The erased content was live on every replica.

**Cause.** A listing names no versions, so the empty item looked unchanged.

**Fix.** A listing that precedes an erasure of the key keeps its read position, and the authority adds the delete.

**Siblings.** The cloud service, and a handle's or caller's remembered listing.

**Test.** `put_from_a_listing_before_an_erasure_is_flagged`.

**Cost.** A new key under the erased prefix is flagged too, until the prefix is listed again.
