# A backlog that shrinks on balance waits at twice the quota (K148)

`known_issue_backlog_that_shrinks_on_balance_waits_at_twice_the_quota` reproduces it: a put of 400 KB fills the first batch, and the delete that frees 450 KB is in the second.
Nothing is lost, and a higher quota or a delete on another device ends the wait. No option was built.

| Option | Obstacle |
|---|---|
| The authority admits a batch because later ones will free as much | It cannot verify that, and a device that disconnects leaves the household above the limit |
| Send the deletes first | An actor's writes apply in order |
| After a refusal, send the backlog as one batch | It should work up to a batch's 16 MiB. The refusal closes the session, so the device must store it, and the resumption of a partial upload must rebuild that batch |
