# No file makes the import of fd4c218 replace a conflict

This analysis is model-labelled, and is from the source of fd4c218.

An undo imports the output of `household export`. If the device runs fd4c218, this release controls only that file and the handling of the upload.

- **The file cannot name what a line supersedes.** fd4c218 reads only `key`, `value`, `value_base64`, `deleted` and `conflict`. In a conflict that
  its caller has not read, a line supersedes the device's own versions, and a line that continues a conflict supersedes nothing. Each line adds a
  version of the device, so the item stays in conflict with the other writer's value after any sequence of lines.
- **The cloud cannot finish the undo.** The upload is the same as that of a plain import or put, which must keep the other version.
- **A file that fd4c218 rejects** would stop every undo on such a device, which its documentation allows. Rejecting only for keys in conflict
  would stop the undo of all other keys too, and miss a conflict that arises after the export or only on the device.

Nothing is lost, and the item is flagged. Resolving it, or importing the file on an upgraded device, [completes the undo](../bugs/undo-keeps-conflicting-writes.md).
