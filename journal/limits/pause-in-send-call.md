# A node that is paused inside the system call that sends a webhook

Release 0.3.0 has the script `backup/pause-in-send-call-outlasts-take-over`, which stops the process at the start of `send`.

A node checks its lease in the function that makes that call. No system call both compares a clock and writes, and a paused
virtual machine or a delayed packet would postpone the request after any check. The restore cannot wait for the node, because a
lost node never answers. Only the target could reject the request, and it knows nothing of restores.

The action was committed and archived before the restore, which shows its effect as `unknown` and never sends it again. So
the request is late, and neither repeated nor one that the gate refused.
