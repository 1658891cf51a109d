# A flag outlasts a late or repaired report of the policy that allowed its write

This remains of [a fix](../bugs/flag-outlasts-lost-relaxation.md). A model developer reproduced it with separate processes.

- **Symptom.** A restore loses a restriction and its relaxation. The value that an allowed write replaced stays as a conflict if the relaxation
  is reported after an override, or by a repaired store (the script's `--repair`). Nothing is lost.
- **Cause.** `RelaxedPolicy::start` retires no marker in those cases, because one may be needed. A repaired store's report, for example, may lack
  the lost log's own markers.
- **Other inputs**, from the code and not run. A marker also stays on a key with another forbidden write, and as a delete after a reported purge.
