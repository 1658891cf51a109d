# A large action with `on_unavailable: refuse` is judged by a prediction (K143)

**Found by** a model's review of the documented limits.

**No promise is broken.** The final release message exists: an action of over 256 KiB leaves without its last byte, and can be withdrawn until the cloud has the rest
(`large_action_that_is_on_the_link_at_its_deadline_is_refused_with_those_behind_it`). It leaves whole only if it was already queued when the link carried at least half
as much within about a second (`large_actions_that_must_not_be_held_share_round_trips`).

If the link stalls just then, the action has left within its 5 s and stays held. So does an action of any size, and a last byte, whose link stalls just after its
release. A further message would add a round trip and [keep that case](k21-kill-after-release.md).
