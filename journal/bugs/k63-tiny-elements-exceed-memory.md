# A frame of many tiny elements decoded to many times its size (K63)

**Found by** a model's reading of the code. The test reproduced it.

**Symptom.** An empty write is 4 bytes in a frame and 88 in memory, so a frame of 32 MiB could take 700 MB before any validation.

**Cause.** Nothing limited the elements of a message's lists. A limit for each list would not do, because lists nest.

**Fix.** `decode_frame` charges each element of every list and map with its size in memory, and rejects the frame at 160 MiB (`element_budget.rs`). A new message type is covered by default.

**Remains.** The bound is above the 96 MiB of the fuzz tests, because a valid action with the most writes takes about 80 MiB of elements, and more with what they supersede. It omits the allocator's overhead, boxes, and the strings, which the frame's size bounds.

**Test.** `elements_of_the_largest_action_decode_and_a_frame_of_tiny_ones_does_not`.

**Cost.** A subtraction for each element of a frame of 256 KiB or more; it was not timed. A batch's columns are byte strings, which have no elements.
