# Uploads exceed `admission.max_bulk_bytes`

No fix has been tried. A model reproduced it from a reading of the code: with a limit of 3 MiB and a slow disk, 16 online devices made a
node hold 15 MB.

The limit delays downloads and refuses new sessions. An admitted session reads a whole frame before it is charged, and holds up to two. A
frame that is still arriving, and one that a node relays, are not charged at all.

A fix must reserve a frame's length before it reads the body. A reservation in memory then lasts as long as the slowest link needs, so a
few slow or stalled devices would stop every other household's uploads, which breaks the promise of isolation. So it also needs frames that
spool to a disk that may be full, or uploads in fragments that the node can refuse.
