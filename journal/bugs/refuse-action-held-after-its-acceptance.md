# An action with `on_unavailable: refuse` was held behind an upload that its submission did not foresee

**Found by** model testers of [two](refuse-action-held-behind-large-write.md) earlier [fixes](steady-upload-refuses-actions.md).

**Symptom.** The action was `held` and committed much later, if the link had just slowed down or was carrying a large action. From reading:
the same followed a write that the session had not seen yet, and with a round trip of over 1.5 s a steady upload refused every such action.

**Cause.** Only the submission decided, from a prediction. The request then entered the socket behind any number of bytes, where the
device could not take it back.

**Fix.** The request leaves only when at most 128 KiB ahead of it are unconfirmed, writes and requests alike. If it has not left after 5 s,
or the call's shorter timeout (at least 1 s), the device withdraws and refuses it. A `SendDeadline`, shared by the entry and every session,
lets only one of the two happen. Later writes wait behind the request, so a steady upload cannot starve it.
The prediction remains for an early answer, and its interval now includes two round trips.

**Rejected.** Counting requests in the prediction: no estimate can see a link slow down.

**Test.** `action_that_must_not_be_held_is_refused_unless_it_leaves_in_time` and the four tests after it failed without the fix.

**Cost.** Behind over 128 KiB, the action and what follows it wait one more round trip, or up to 5 s. The action stays held if the
device may not decide it: in a restored store, before a due report, or with a full guard. A kill during that wait, and a copy of the
store from those seconds, needed [another fix](crash-holds-unsent-refuse-action.md).
