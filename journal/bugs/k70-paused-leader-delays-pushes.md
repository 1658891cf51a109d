# A paused leader delayed pushes to idle devices for up to 60 s (K70)

Already fixed, by the [heartbeats](../silent-nodes.md) of 0.4.0. The entry repeats a sentence of `../retry-overload.md` from before them.
A device in the foreground leaves a silent node within 4 s: `an_idle_device_in_the_foreground_leaves_a_paused_node`. In `region-loss.toml` the
p99 of propagation fell from 23 s to 1.5 s or less.

A device in the background notices only at its next ping, which `docs/library.md` states. It can learn of silence only from a missing packet, so no
design meets both 4 s and that state's 12 packets an hour.
