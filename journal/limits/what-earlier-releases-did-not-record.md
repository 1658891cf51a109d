# What earlier releases did not record about stores and escrow

In each case two histories leave the same stored data, and need different answers.

- **The peers that received a pending write of fd4c218.** A repair awaits every device, and cannot name a store. An original that has been silent since
  the upgrade is unknown to every replica, so its copy looks like the device's only store. Accepting no answer would need the removal of all other devices.
- **The commits that a store of fd4c218 had.** Its write is the same whether or not a peer, or the original of its copy, had given it a commit without a position.
- **The last content of a page that fd4c218 wrote.** It stored no hash. If the disk lost that write and no other page contradicts the earlier content, the files equal those of a store that never made it.
