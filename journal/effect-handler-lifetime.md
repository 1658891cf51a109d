# An effect handler's lifetime and streams

After Ctrl-C, a command exited at once and its handler continued without a timeout. The user reported `failed`, submitted
again, and the effect happened twice. A handler also shared its parent's stderr, so a closed log killed it with SIGPIPE and a
stalled one blocked it until its timeout. In a background process group, a prompt on `/dev/tty` stopped it.

| Option | Why not |
|---|---|
| Kill the handler with its parent (`PR_SET_PDEATHSIG`) | It interrupts an effect halfway, reaches only the shell and not its children, and exists only on Linux |
| Wait for the handler at a signal, and nothing else | SIGKILL, SIGSTOP and a crash still leave it without a timeout |
| A watchdog that the handler's shell forks | It is reparented to process 1, which in a container is the daemon, and nobody reaps it |
| A supervisor as the handler's parent | It is simplest, but `$PPID` is then no longer the command or the daemon, and scripts signal that |
| Temporary files as the streams | A full disk fails the handler's writes, and `> /dev/stderr` truncates the file |
| **A supervisor as a sibling** | Chosen. It costs one more process per effect: 6 ms of CPU time in the dev build |

The supervisor cannot get the exit code, so the outcome after a parent's death stays `unknown`. The first design stopped
there, which left the original bug open until the timeout: 60 s in which a report of `failed` frees the idempotency key. A
file lock that the supervisor holds closes that window.

On Linux a handler is a subreaper, which survives its `exec`. So a descendant that daemonizes becomes its child, and the timeout finds
it. Elsewhere a process that starts its own session escapes the timeout. One that a handler leaves in the background after it
exits is not killed, because a timer is such a process.
