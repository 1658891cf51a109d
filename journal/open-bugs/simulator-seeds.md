# Simulator seeds that fail

**Found by** 8,000 seeds from 130000 with `--kinds device-damage restore-cycle`, of which six failed, and by a run with drawn
kinds (1469049). With drawn kinds, 7,000 seeds from 963000000 pass. The scripts are in `tests/known_bugs/scripts/simulator/`. A change can
shift a seed's random stream, so a pass proves no fix. The [earlier seeds](../bugs/simulator-seeds-of-restores-and-damage.md) are fixed.

| Seeds | Violation | What is known | Tried |
|---|---|---|---|
| 133357, 133769, 134777 | A repair restarts three times for one restore | After its second download the repair finds live writes that it had seen superseded, and retires them by a second reupload. No loss is known. These seeds passed while the limit was higher | Nothing |
