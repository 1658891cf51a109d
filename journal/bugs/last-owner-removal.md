# The last owner can be removed, which is not a bug

A model tester of the clients suspected it. No promise keeps an owner, and a stolen device must be removable even if it is the only
one. The operator then invites a new owner, as `operator_gives_a_household_whose_last_owner_was_removed_a_new_one` shows.
