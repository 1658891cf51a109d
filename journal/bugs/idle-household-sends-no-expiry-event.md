# An idle household's expired action got no event

**Found by:** a model tester of the clients.

**Symptom:** `action.decided` came only with the household's next request.

**Cause:** The server activated a household for schedules, but not for expiries.

**Fix:** `get_next_schedule_ms` includes the expiries.

**Siblings:** Unclaimed effects.

**Test:** `expiry_of_a_held_action_is_a_time_at_which_the_server_activates_the_household`.

**Cost:** A hold that expires before all others writes the marker, which activates the household once.
