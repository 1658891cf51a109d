# A held action expired because its submitter's upload had stalled

**Found by** a model tester of the core.

**How it showed.** The device that `fresh_from` awaited synchronized while the submitter's link stalled in an upload. Every connection
then closed. The gate sent no webhook, and later refused the action as `expired`.

**Cause.** The gate postpones a due action during its submitter's upload, which may change what it read. Neither the end of that
session nor its silence caused another evaluation.

**Fix.** The end of a session starts one. An upload that has delivered no message for 20 s postpones nothing: its writes count as
those of an offline device.

**Test.** `held_action_is_decided_once_its_submitters_upload_has_ended_or_stalled` failed without the fix. The script passes.

**Cost.** None in format.
