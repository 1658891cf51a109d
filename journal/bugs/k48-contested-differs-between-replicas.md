# `contested` differs between replicas (K48)

**Not reproduced.** The random histories that showed it were not kept. The simulator read the flag on one store only, and now compares the flag
and its cause on all full replicas. They agreed in 400 seeds from 7700000000 with `--kinds restore-cycle,device-damage,service`, which had 761
contested actions. The duplicated marker is [K46](k46-replaced-value-is-listed-twice.md).
