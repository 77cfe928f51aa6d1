# R17: `verify` reported damage on a healthy bucket

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_verify_takes_a_collected_object_neither_as_damage_nor_as_an_orphan`
- Change: `verify` no longer reports damage after a corrupt response or beside a running primary.

**Found by** a model-run test of earlier leads.

**Symptom.** It exited with 1 after one corrupt response or a concurrent collection, and listed deleted
objects as orphans.

**Cause.** It trusted one read, one position of the log and one listing.

**Fix.** It reads a corrupt object up to four times. An absent object is lost only if a later read of the log
still references it; each round reads only new objects. An orphan must exist.

**Cost.** One GET for each orphan and each fence.
