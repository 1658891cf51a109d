# A caller's own writes

A named caller's `put` without a token conflicted with its own `action report`. The daemon recorded a caller's writes itself,
at two call sites, so it also missed an action that was held and committed later. `import` and `export` ignored the caller, and
an MCP session had the same gap for held actions.

The store now records them where every local write passes, as ranges of versions, and only after the commit: a rollback's
versions are used again, possibly by another caller. The gate assigns an action's versions, so the caller keeps the request
ids of its actions and looks up their records when a write finds a version of this device that it has not read.

| Not built | Why |
|---|---|
| An actor for each caller | The actor table is never compacted |
| Replacing the remembered read of a key by the write | An import under a listing would buffer every key until its commit |
| Treating every write of the device as the caller's, as the handle does | One caller would overwrite another's write unseen |

Two held actions of one caller that write the same key still conflict with each other. The basis of each is fixed at its
submission, when the other has no version.
