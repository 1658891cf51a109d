# A large action with `on_unavailable: refuse` outlasts its send deadline

**Found by** a model tester of the gate.

**Symptom.** An action with 7 MB of writes starts to leave on a slow link, and its process ends. It stays held although most of it is
unsent, and any later sync commits it.

**Cause.** The session releases the submission before its first byte, and that ends the deadline.

**No fix was attempted.** The session could withhold the request's last bytes until the rest has arrived, and release it only then.
A limit on its size would refuse actions that a fast link carries in time.
