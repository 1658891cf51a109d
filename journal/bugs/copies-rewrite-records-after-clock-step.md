# Two stores of a device wrote for ever after a step of the cloud's clock

**Found by** the simulator, in seed 980007044, traced on 74af8de8.

**Symptom.** The log grew without end while both were connected.

**Cause.** Cluster time had moved ahead by more than the idle timeout, and only one store had read it since. That one deleted the other's
record as idle. The other wrote it again with its older reading.

**Fix.** A store reads the authority's clock whenever it has written its record.

**Test.** `connected_stores_stop_writing_after_a_step_of_the_cloud_clock`, which failed without the fix.

**Cost.** One item lookup in each step of a session, and one small request for each such write, about twice a day on a copied store.
