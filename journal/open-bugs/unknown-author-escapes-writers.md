# A replaced cluster accepts any write of a device that it does not know

Found by tightening the simulator's exemption for a replaced cluster. Seen only in the simulator, in 2 of 300 seeds from
4100000000 with `--kinds policy,old-cluster,restore-cycle,enrollment`: 4100000073 and 4100000248.

A device enrolls at a restored cluster, and writes a protected key before it has the policy. A peer relays that write to
the replaced cluster, which still runs. That cluster has the rule, but not the author's enrollment, so it finds no
violation (`principal.and_then` in the authority's check of an uploaded write). A store downloads the write unflagged and
reports it, and the restored cluster then keeps it accepted, or retires the flag that it had set.

`docs/restore.md` lets what a replaced cluster accepts stay accepted, so the check still excuses this case, and counts it as
`policy.accepted_from_unknown_author`. The script `simulator/unknown-author-escapes-writers.py` looks for that event.
A fix would flag an unknown author's write to a restricted key. None was tried.
