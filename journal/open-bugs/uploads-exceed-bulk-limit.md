# Uploads exceed `admission.max_bulk_bytes`

A model reproduced it from a reading of the code: with a limit of 3 MiB and a slow disk, 16 online devices made a node hold 15 MB.

**Cause.** The limit delays downloads and refuses new sessions. An admitted session reads a whole frame before it is charged, and holds up
to two. A frame that is still arriving, and one that a node relays or discards, are not charged at all.

**Failed attempt.** A frame above 16 KiB reserved its length before its body was read, and kept that until its round had committed.
Households shared the budget by weighted fair queueing, and incomplete frames that blocked others for 5 s lost their sessions. The script
passed, but [slow uploads made another household's action fail](../bugs/slow-uploads-refuse-other-households-action.md), so it was reverted.

**Not tried.** A node could charge bytes as they arrive, and end the session of the largest incomplete frame as soon as the budget is full.
That must still let every slow upload finish. Other designs spool frames to a disk that may be full, or upload in fragments that the node
can refuse, which changes the protocol.

**Rejected from a reading of the code.** A node could stop reading a household's further large frames while it holds one and the budget
is full. That delays no other household, and the script, which has one household, would probably pass. But the memory would still grow
with the number of households and with the incomplete frames, so it is no fix.
