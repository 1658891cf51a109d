# The simulator did not recognize a reported loss under another version

**Found by** a model that traced seeds on 72a7d44 in which a store lacked a put. In each, that store's or its source's repair had
reported the put as lost, so the product kept its promise.

| Seed | The report named | The history had |
|---|---|---|
| 990026763 | The copy of a removed device's write, which a second damage destroyed before its upload | The original's version in reads, and the copy's in the report |
| 990022232 | A relayed put under the version that its author's repair had given it | Only the first version |
| 990044985 | The first version of a write that the gate applied again | Only the last version in the report, although a read had shown the first |

**Fix.** The simulator translates a report's versions as it does those of reads.

**Test.** `report_of_another_version_excuses_only_its_own_write` covers the first two, and shows that a report of another write excuses nothing.

In seed 406362 with `--kinds device-damage restore-cycle`, the report named the write of a lost commit whose reply never arrived. The
simulator now takes that version from the lost log. Only the seed tests this.
