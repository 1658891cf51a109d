# `backup/taken-over-location-counts-as-idle`

Found by a model tester of recent fixes. Rank 1, no regression; it needs an unusual history. Promise: docs/backup.md: an earlier location that is behind the recorded archive is outdated, and a restore from there is a gap.

Trigger: a restore from one location was abandoned for the archive. A later restored cluster confirms a write, takes another location over with `restore` (as a refused backup advises), and is lost before a further write or backup. Result: with a current cluster directory, a restore from the abandoned location exits 0 with no gap and lacks the write.

Cause (from the code): `remove_idle_restores` takes the take-over for an idle restore, because it has no segment, although its upload has newer households. Its archive then no longer counts as later.

Failed attempt: 89bf956d counted no restore as idle whose cluster had used another location. A backup of an idle restore to a third
location then made a returning, later archive count as outdated, and the advised restore lacked a confirmed write. That history is the more
ordinary one, so the fix and its test were undone.
