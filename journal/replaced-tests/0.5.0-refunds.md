# Tests replaced for refunds in deleted scopes

| Test | Why | Replacement |
|---|---|---|
| `refund_in_a_deleted_scope_applies_once_even_if_it_preceded_the_deletion` | It expected a private scope to accept another amount after a refund from before the deletion. That also [credits a repeated id](../bugs/refund-repeats-after-scope-deletion.md) | It expects the refusal and an unchanged charge, also for the first id with another amount. A shared scope's checks stay. Repeated hashed ids are in `refund_applies_once_if_only_one_of_two_callers_knows_of_the_scopes_deletion` |
