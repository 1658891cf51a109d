# Tests replaced for the handshake queue

| Test | Why | Replacement |
|---|---|---|
| `long_handshake_queue_serves_the_newest_and_drops_the_oldest` | It required the order that starved the first devices of a storm | `long_handshake_queue_is_served_in_order_and_starves_no_background_handshake` |
| The same, for its bound on the queue, and `full_queue_of_urgent_handshakes_admits_a_foreground_one` | The bound has moved to `HandshakeQueue`, where each class has its own share | `waiters_borrow_free_slots_and_are_served_in_order_after_a_relaying_node`: the listener keeps a permit, a full class sheds, and another class is still admitted |
