# Uploads and `admission.max_bulk_bytes`

With a limit of 3 MiB and a slow disk, 16 online devices made a node hold 15 MB. The limit delayed downloads and refused new
sessions, but an admitted session read a whole frame before it was charged. A frame that was arriving or being relayed was not charged.

| Option | Result |
|---|---|
| Reserve a frame's length before its body is read | Built and reverted: [slow uploads made another household's action fail](bugs/slow-uploads-refuse-other-households-action.md) |
| Stop reading one household's frames while it holds one | Rejected on paper: the memory grows with the households |
| Stop reading when all charged bytes reach the limit | Rejected on paper: incomplete frames that fill the limit can then never finish |
| End the session of the largest incomplete frame | Rejected on paper: a large upload on a slow link might never finish |
| A permit for each read | Rejected on paper: a household waits for one permit, so its complete upload would wait behind a read that only that upload can unblock |
| **Charge on arrival, and stop reading large frames while complete uploads fill the limit** | Chosen. A commit frees those bytes without any read, so it cannot deadlock. A blocked session tries again every 100 ms and gets keepalives |

Many slow uploads at once still exceeded the limit, by one frame each, until [the spool](slow-clients.md).
