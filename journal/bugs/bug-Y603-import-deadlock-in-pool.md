# Y603: An import deadlocked with itself behind a small pool

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_batch_reads_its_proof_on_its_own_connection`

**Found by** a model-run test of the fix of [Z402](bug-Z402-copy-during-import.md).

**Cause.** Each batch opened a second connection for its proof, while its transaction held one of the pool.

**Fix.** It reads the proof in its transaction. A query of the catalogs sees the latest commits there too, and a savepoint contains the error of a missing history.

**Cost.** None.
