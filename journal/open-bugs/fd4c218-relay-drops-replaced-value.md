# An fd4c218 relay withholds from a new device a value that a model replaced

Its catch-up omits a pending put that the same device supersedes, whatever the rights. If the new device uploads first, the cloud forbids
the model's write and has no value to keep beside it.

**Attempt.** [A new actor](../bugs/old-relay-omits-value-that-model-replaced.md) protects only that relay's uploads, because its catch-up compares devices.

**Rejected.** Keeping such a write from an fd4c218 peer, which would stop every later write to it until the author reaches the cloud.
