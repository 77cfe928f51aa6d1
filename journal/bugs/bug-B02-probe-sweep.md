# B02: The start-up sweep deleted a nested database and foreign files

- State: fixed
- Test: `tests/faults/test_restores.py::test_sweeps_keep_nested_databases_and_foreign_files`

**Found by** a model-run test after release 1.

**Symptom.** Everything under `PREFIX/probes/` was deleted within 30 s.

**Cause.** The sweep deleted every listed key.

**Fix.** A probe's key contains a checksum of its nonce, and only such keys are deleted. By reading, that
sweep cannot make a paused candidate refuse a correct store: it deletes 12 s after its listing, and a race
counts no winner after 10 s.

**Cost.** None.
