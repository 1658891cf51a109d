# The original of a copied store satisfied `fresh_from`

**Found by** a model tester of restored stores.

**How it showed.** An action awaited a device whose copy was offline, and committed after a sync of the original.

**Cause.** A sync wait names a device, and any of its stores returned the id.

**Fix.** The stores of a copied device record themselves in `\0copies/`. Each notes its answer there, and the last one returns the id.

**Test.** `fresh_from_awaits_every_active_store_of_a_device` failed without the fix.

**Cost.** A new system item, which a copied store rewrites twice a day. A copy that synchronizes and is discarded holds such actions for
7.5 days. A store of an earlier release answers alone. [Some stores cannot be awaited](../limits/copied-stores.md).
