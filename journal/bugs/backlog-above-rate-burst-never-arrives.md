# A backlog above the rate limit's burst never arrived

**Found by** a model tester of limits.

**Symptom.** Behind 700 schedules at 100 requests a second, an action stayed held and `sync` failed.

**Cause.** Each session [started with the same requests](held-schedules-starve-short-syncs.md). The node also closed a session at its first excess request, and dropped the admitted ones.

**Fix.** Answered requests are not repeated. The node stops reading at the excess request, and closes the session a second later.

**Siblings.** A `Hello` above the rate is still refused at once. Pacing the input instead would have ended the documented refusal.

**Test.** `session_above_the_rate_gets_answers_to_admitted_requests_before_it_is_closed`.
