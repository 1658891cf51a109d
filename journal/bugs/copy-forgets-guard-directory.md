# A copy with another guard directory stopped reading its original's guard

- **Found by:** a model's reading of the code, as a lead. The test reproduced it through the library.
- **Symptom:** from its second open on, the copy did not know a `local` action that the original had run offline.
- **Cause:** its first open replaced the recorded guard directory.
- **Fix:** the store keeps the previous directory, and reads the related guards there too. The original cannot know the copy's directory.
- **Test:** `copy_with_another_guard_directory_keeps_reading_the_guard_of_its_original` failed without the fix.
- **Cost:** one more document, and lookups in one more directory.
