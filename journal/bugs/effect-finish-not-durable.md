# `effect/finish` confirmed an outcome that was only in memory

**Found by** a model tester of clients (`clients/effect-finish-not-durable`).

**Symptom.** A client reported `failed` and got 200. After a kill of the daemon the outcome was `unknown`, and stayed charged.

**Cause.** The call only handed the result to the task that stores it.

**Fix.** The device tells the handler whether it stored the outcome (`EffectHandler::confirm_outcome`), and the call waits for
that. A failed store is an error that names `action/report`.

**Test.** `a_confirmed_outcome_survives_a_kill` failed before the fix.

**Cost.** The call takes one store commit longer.
