# An MCP result that the client never shows to its model

A `recall` renews its read for every call that arrives after its response was written. A client that drops the response without
cancelling the call lets the model act on a renewed read that it has not seen.

That client sends the same bytes at the same times as one that shows the response, because MCP has no acknowledgement of a result.
So the server gives both the same answer, and refusing both would refuse every action.

| Option | Why it is no fix |
|---|---|
| Check that the pipe is empty, or send `ping` | The client's transport reads and answers at once, whatever reaches the model |
| Make the model repeat a code from the result | Every action of a client that follows fd4c218's documents would be refused |

[What the server can detect](../bugs/mcp-undelivered-recall-renews-read.md), a cancellation or a call during the response, renews nothing.
