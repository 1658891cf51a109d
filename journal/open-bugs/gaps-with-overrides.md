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
