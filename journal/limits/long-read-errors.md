# A read error that ends after the repair

A page that fails with `EIO` for 2 s, while another part of its file can be read, counts as damaged. The repair reports the unsent writes on
it as lost, also if the disk returns the page later (`field/long-read-error-loses-unsent-write`).

Up to any time, a fault that ends later and a bad sector give the same reads. A store with a bad sector must be repaired by its next sync,
so every delay only moves the threshold.

**A failed attempt** kept the replaced files in `store.unreadable` for 6 days, and saved the lost writes again once they could be read. Its
test passed, but `compact` left deleted values in those files, which breaks erasure. A value on an unreadable page cannot be told from
a superseded one, so the files cannot be erased in part. The attempt also recovered no local record and no relayed write.
