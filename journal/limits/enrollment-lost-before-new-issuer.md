# A new issuer locks out a device whose enrollment a restore has lost

The script is `backup/issuer-replacement-locks-out-unreported-device`. A model tester of the operator's tools found it.

The cloud has no record of the device's key. The device has a certificate from the replaced issuer and an unsigned copy of its record,
and a thief of that issuer can produce both. Accepting them would undo `replace-device-issuer`. Only the operator can tell the two
apart, with a new invite. That enrolls a new store, to which `export` and `import` move the items.
