# Gaps of the archive with overrides

`--all-features` never draws both. With `--add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage` added, 8 of 720 seeds
from 2700002000 failed, on the sources of 5310c74e before their last rebase. Later commits change these histories.

| Seeds | Finding |
|---|---|
| 2700002310, 2700002621, 2700002693 | Not traced. Their messages are those of a confirmed removal that the gap has lost, which a history cannot express |
| 2700002316 | The gap lost an erasure's record. The check now omits such an erasure |
| 2700002568 | Two replicas differ only in a write's `read_position` |
| 2700002641 | A reloaded leaf lacks a delete that had no position. It probably relayed that, and has left it to its author |
| 2700002097, 2700002453 | Not traced. In the first, a commit ends without an outcome |

With `--kinds restore-cycle,archive-gap,service,enrollment,leaves`, 3 of 2,100 seeds failed (600 from 7310000 and 1,500 from 7320000), on the sources of 54bd7968
before their last rebase. None repeats a webhook. Each has at least two gaps, and only its history was read.

| Seed | Finding |
|---|---|
| 7320354 | A commit of the cloud service is not contested by a concurrent put. The second gap also hid two devices |
| 7321017 | A leaf lacks a put of a device that a gap had hidden |
| 7321313 | A leaf's delete was purged, and then lost in a gap. The deleted value returns, so the checker may lack a limit |

## Traces

These were made on 06cc3c67, and repeated with the fixes that they name and no other change.

| Seeds | At fault | Cause |
|---|---|---|
| 7321017, 2700001185 | Product, **open** in part | [A leaf dropped what only it had](../bugs/leaf-drops-received-writes.md). Both passed with the fix, which changed their histories. Its part for the cloud service's values was undone |
| 2700002641, 7321313 | Product, **open** | That page has their causes |
| 2700002310 | Simulator | It looked for an answered removal in the archive after the gap |
| 2700002621, 2700002693 | A limit | The gap destroyed the only log with a confirmed removal, and no later log has it, so no store reported it. The checker cannot express that |
| 2700002568, 2700002453, 7320354 | Not traced further | |

With `service` added, 3 of 250 seeds from 2700002000 fail, before and after those fixes. 2700002223 has lost a removal. 2700002000 and
2700002182 are not traced. With the kinds of 7321017, 1 of 700 seeds from 7320000 fails, which is 7320354.
