# A write-off stayed charged after its holder returned

**Found by** a model review of [an earlier fix](reverted-write-off-exceeds-escrow.md).

**How it showed.** With the escrow cap granted to other devices, `spent` kept the unspent part of a returned holder's write-off.

**Cause.** The authority could only turn that part into a share, since the holder might not know of the write-off yet.

**Fix.** A holder that downloads a write-off of the current period releases all that it had left, which replaces the charge.

**Test.** `write_off_ends_when_its_holder_returns_although_the_escrow_cap_has_no_room` failed without the fix.

**Cost.** The holder has no share between that release and the next grant. A device of an earlier release does not release.
