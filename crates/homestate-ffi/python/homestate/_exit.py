"""Shuts a device down before its process exits."""

import sys
import threading
import weakref
from collections.abc import Callable


class _ShutdownThread(threading.Thread):
    """Runs its target after the application's threads, as `atexit` would."""

    def run(self) -> None:
        def is_awaited(thread: threading.Thread) -> bool:
            return not (thread.daemon or isinstance(thread, _ShutdownThread)) and thread.is_alive()

        while threads := list(filter(is_awaited, threading.enumerate())):
            threads[0].join()
        super().run()


def register_shutdown(device: object, shut_down: Callable[[], None]) -> None:
    """Calls `shut_down` when `device` is collected or the process exits."""
    finalizer = weakref.finalize(device, shut_down)
    multiprocessing = sys.modules.get("multiprocessing")
    if multiprocessing is not None and multiprocessing.parent_process() is not None:
        # A forked child runs no `atexit` function. It runs these finalizers, and then joins its threads.
        thread = _ShutdownThread(target=finalizer, daemon=False)
        multiprocessing.util.Finalize(None, lambda: thread.start() if finalizer.alive else None, exitpriority=0)
