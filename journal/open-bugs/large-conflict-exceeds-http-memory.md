# A read of a very large conflict exceeds the HTTP memory

No fix has been tried. This analysis is model-labelled.

`ItemView::get_item` returns all of an item's values, and a response holds them as bytes, as strings and as JSON. A `put` of that key
loads them too, in `prepare_write`. A refusal would withhold the token that resolves the conflict, and fewer copies only move the limit.

A fix needs a read of the versions without their values, and a body for `get`, `list` and the change feed that loads one value at a time.
That body must keep its snapshot, or spool to a disk that may be full.
