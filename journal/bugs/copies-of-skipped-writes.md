# The copy of a skipped write brought back a superseded value, or was never made

**Found by** the simulator, once it no longer waived writes that return as copies. The seeds are 960000579, and 117792, 123292
and 126137 with `--kinds device-damage restore-cycle`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An overwritten value returned as a conflict | The overwrite named the original, and not its copy | The authority retires the copy, and no longer lists the original as skipped | `overwrite_of_a_skipped_write_supersedes_its_copy_in_either_order` |
| The same | A reupload listed as skipped a write that another store had delivered meanwhile | The end of a reupload removes the writes that the log has from that list | `write_that_arrives_before_the_reupload_that_skips_it_gets_no_copy` |
| An intact write was lost without a report | Its store was rewound, and another write of its transaction was destroyed. Only whole transactions were copied | A write that had a position is copied alone | Seed 126137 |
| A repair did not report a destroyed write | Another store had skipped it, so the log seemed to have it | A live write that is skipped and has no copy is reported | `repair_reports_its_destroyed_write_that_another_store_has_skipped` |
| A repair ran a second reupload | It had only copies to add | It uploads them as ordinary writes | Seed 960000579 |

**Cost.** The authority looks for skipped writes once for each uploaded batch, from its cache if there are none.
