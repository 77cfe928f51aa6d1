# R08: An emulator with closed standard streams overwrites its data

- State: fixed
- Test: `tests/tools/test_store_emulator_recovery.py::test_keeps_objects_when_started_with_closed_standard_streams`
- Change: A program that starts with closed standard streams no longer writes its messages into its own files.

**Found by** a model-run test of the operator's tools.

**Symptom.** 0 of 20 objects were left.

**Cause.** The first segment got descriptor 1, and `listening on` overwrote its first header.

**Fix.** Every program first calls `reserve_standard_descriptors`.

**Cost.** None.
