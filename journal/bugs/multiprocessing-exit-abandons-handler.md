# A `multiprocessing` child exited during its handler

**Found by** a model tester of clients, as a lead.

**Symptom.** A child that had opened a device returned while an effect ran, and the outcome was `unknown`.

**Cause.** A forked child ends with `os._exit`, and does not run the `atexit` function that closes the device.

**Fix.** There, a finalizer of `multiprocessing` starts a thread that closes the device after the application's threads have ended.
Closing it in the finalizer itself would fail those threads' calls.

**Test.** `test_exit_of_a_multiprocessing_child_waits_for_its_threads_and_a_running_handler` failed without the fix, which is in Python.

**Cost.** None. `terminate` still ends the child at once.
