# The refund of an unsent action credited another device's action

**Found by** a model tester of clients.

**How it showed.** A laptop held `order-1` for lack of a handler. Its `action refund order-1` credited the phone's `order-1`.

**Cause.** The request names only the id, and the gate had not received the laptop's action.

**Fix.** The device first makes [the check of a report](report-of-lost-commit-voids-foreign-action.md), and answers "still held".

**Test.** `refund_of_an_unsent_action_does_not_reach_the_action_of_another_device` failed without the fix. The script passes.

**Cost.** A device that has not received its action's decision must sync before it refunds it. No format changes.
