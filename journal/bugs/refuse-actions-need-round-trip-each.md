# Large actions with `on_unavailable: refuse` needed a round trip each

**Found by** a model tester of [the send deadline](refuse-action-held-after-its-acceptance.md), which caused it. No release had it.

**Symptom.** On an idle link with a round trip of 600 ms, 11 of 20 concurrent actions of 140 KB were refused.

**Cause.** Each left only behind at most 128 KiB of unconfirmed bytes, whatever the throughput.

**Fix.** That limit grows by twice the size of the requests that were answered during the action's own wait. Earlier throughput does not
count, because the link may have slowed since.

**Test.** `large_actions_that_must_not_be_held_share_round_trips` failed without the fix.

**Cost.** An action could leave behind twice what the link carried in up to 5 s, which needed [another fix](slow-link-holds-unsent-refuse-actions.md).
