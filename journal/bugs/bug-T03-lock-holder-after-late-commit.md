# T03: A lock holder missed a commit that appeared after 08007

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_late_commit_fails_a_lock_holder`
- Change: When a commit appears after its 08007, earlier transactions with locks fail with 40001 at their next statement, not only at the commit of a change.

**Found by** a model-run review of the code.

**Symptom.** A `latest` read gave a total of 200 instead of 100, a DELETE missed the committed row, and COMMIT
succeeded.

**Cause.** The unknown outcome released the locks and removed the proposed versions. Only the commit pipeline
knew that the slot landed later.

**Fix.** An unknown outcome tells `LockValidator` that the one slot in flight is late. If it lands, every
transaction that began before fails the check of T02.

**Cost.** None.
