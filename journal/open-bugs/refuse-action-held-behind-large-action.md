# An action with `on_unavailable: refuse` is held behind a large action

**Found by** a model tester of [a related fix](../bugs/refuse-action-held-behind-large-write.md).

**Cause.** `Session::has_unsent_writes` counts the uploader's batches, and no requests.

**Not attempted.** Counting `SentRequest::byte_count` is not enough: a request that has left stays unanswered during a recall, and a steady flow of
large actions would [refuse every such action](../bugs/steady-upload-refuses-actions.md) unless answered requests count as throughput.
