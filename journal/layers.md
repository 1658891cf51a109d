# Layers in the core

**Problem.** 75 files of `homestate-core` formed one import cycle: `wire` imported `sync` and `contract`, `contract` and `escrow`
imported each other, and `restore` and `membership` both stored state and raised events at the gate. Devices linked the authority.

**Decision.** The authority is a crate. The core has the layers of its `lib.rs`, and `tests/layers.rs` rejects an import of a higher one.

| Option | Result |
|---|---|
| A crate for each layer | Rejected. Inherent methods of `ActionRecord`, `Policy` and `Action` live in several layers, and the orphan rule forbids `SystemValue` for a lower crate's types. The authority alone needed six such implementations moved or wrapped, and about 90 items made public |
| A directory for each layer | Rejected. It changes every public path, and users name `homestate::core::token` and others |
| A layer for each top-level module | Chosen. 14 modules moved from `contract` to a private `model`, which `contract` exports, so no public path of theirs changed |
| The gate in the authority's crate | Not done. A device calls about 40 functions of `contract`, in the same files as the gate's |

**Wrong guess.** The cycle seemed to need the removal of escrow's use of action records. It did not: the records are data, and
belong below both escrow and the gate. Only the handlers of requests had to move up.

**Limit.** The test reads paths. It does not see a call of an inherent method that a higher layer defines.
