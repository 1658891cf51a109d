# Unread pages of the event feed bypassed the HTTP memory budget

- **Found by:** a model tester of limits.
- **Symptom:** 400 consumers that stopped reading took 1,501 MiB.
- **Cause:** The budget took an unknown path for a small write, and a reservation never grew.
- **Fix:** The feed reserves a page for each read, within a share of its own, and nothing while it waits. Every large response is counted at its real size. A read or a refusal that has no room gets 503.
- **Siblings:** The admin API's reads, and a conflict's item.
- **Test:** `unread_event_pages_take_one_share_of_the_budget`, `page_above_its_reservation_is_counted_whole`.
- **Cost:** The large response of a successful write is sent even if it has no room.
