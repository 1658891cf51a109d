# A change stream kept delivering values to a revoked token

**Found by** a model tester of the clients.

**How it showed.** Streams on all three nodes delivered a value that was written 40 s after `rotate-token service --finish`.

**Cause.** The token was checked only when a request started.

**Fix.** The receiving node and the leader each end the stream when their map stops accepting its token.

**Test.** `change_streams_end_when_their_token_is_revoked` received the value from the previous release's binary.

**Cost and limits.** The stream ends without an `error` event; the reconnect gets 401.
