# Stale admin requests, empty nodes and long stops

Three defaults inferred what they could not know: that an admin request was current, that empty disks were a new cluster, and
that clocks which all agree were right. Each is now a refusal.

## Admin requests

A paused node ran an old `PUT` of a policy after a newer one, unless the client had opted into `If-Match`.

| Option | Verdict |
|---|---|
| Date a request by its TLS handshake, and refuse only if the setting has changed since | Keeps bare `curl` working, but plain HTTP and proxies with pooled connections give no such bound |
| Drop a request whose client has closed the connection | A client or balancer may leave it open |
| Accept an untagged change if the setting was never changed | Works in a test and fails later in production |
| **Status 428 with a tag, for every change that a later one could reverse** | One procedure. The 0.3.0 manual already asked for the tags |

Nonces failed behind a round-robin balancer, because only their issuer knows them. Collecting one from every node needs as many
attempts as there are nodes, so a nonce names its issuer and any other node forwards the request there.

## Empty nodes

A permit in the configuration would survive the loss of the disk, which is the case to detect. So `cluster init` puts a marker
in the data directory, and every other empty disk needs `cluster bootstrap`.

Wrong guess: that a map version above 0 means a formed cluster. A new cluster serves with version 0 until its first change.

## Long stops

The limit fell from 35 days to an hour. An idle node stored its time only hourly, so a quick restart would have looked like a
stop of over an hour; it now stores it every 5 minutes. `cluster up` confirms the clock itself, since its nodes share the operator's.
