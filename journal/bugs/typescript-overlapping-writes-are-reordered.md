# Of two overlapping puts on one TypeScript client, the earlier could win

**Found by:** a model that tried other projects' bug reports.

**Symptom:** About 1 in 10 keys kept the earlier value.

**Cause:** Each call was a task or a request of its own.

**Fix:** A write waits for the same client's earlier writes of its keys. Other keys stay concurrent.

**Siblings:** `put`, `delete` and `write`, also through `call`, on both devices and in the cloud. An action's writes are
not ordered, because its effect may write.

**Test:** "overlapping writes of a key keep the order of their calls".
