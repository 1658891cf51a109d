# Changed checks: leaves

| Check | Change | Verdict |
|---|---|---|
| A peer sync with a leaf | Recorded in one direction | Right: a leaf serves no log, and its peer may be behind. Syncs of full replicas are unchanged. Only the scenario tests and the final states check the writes that a leaf hands over |
| Grants and leaves' cursors | Skipped after the first gap | It was looser. Each must now be in the archive, or have been in it before a gap |
| Leaves' reports | Waived at a gap | Right: no hold awaits a leaf. Each full replica with a lost position must still be awaited. A waiver also turns off the check that it has reported by the hold's end, in these seeds only |
| Unsubscribing with damage | Not from a prefix that the leaf's actions write | Right: a store that has lost an action takes its resubmission for a new one, which is then the documented error |
| `unverifiable` | Accepted after any later unsubscription | It was looser. The prefix must now cover one of the action's reads |
