# A caller's write ahead of the download of its own action

**Problem.** A decision overtakes the download. The caller then wrote a key that its action had written, and both versions stayed.

| Option | Result |
|---|---|
| Supersede the versions that the decision names | Built and undone: [peers diverged](bugs/peer-shows-superseded-action-write.md) |
| The device writes again after the download | It can revive a deleted value |
| The write waits, or fails | Writes must work offline |
| Deliver the decision with its writes | Every action with writes waits for the whole download |
| The device asks the authority to retire the version | Built and undone, because [the feed of 0.2.0 missed it](bugs/fd4c218-feed-misses-retired-write.md). It also failed if a peer had replaced the later write |
| The write's own transaction names the version, and the authority retires it on arrival | Chosen. It needs no request, travels through peers, and is judged with the write's permissions. 0.2.0 no longer connects |

**Cost.** Change feeds reset at the retirement. Until then a replica with both writes shows the conflict. For a client without a caller the conflict
stays, and during a restore hold [until its end](bugs/k27-write-before-the-download-in-a-hold.md).
