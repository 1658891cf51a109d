# An action with `on_unavailable: refuse` is held after its link slows

**Found by** a model tester of the fixes.

**Cause**, from reading. The submission checks the [recent throughput](../bugs/steady-upload-refuses-actions.md) only once.

**Not attempted.**
