# H703: ATTACH refuses a default that a dump gives the parent later

- State: fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_dump_restores_the_default_of_a_partition`
- Change: A dump restores if a partitioned table's default uses an owned sequence in any expression.

**Found by** a model-run test of the fix of F415.

**Symptom.** The restore failed with 0A000 for `DEFAULT 'INV-' || nextval('numbers')`, and for an attached `serial`
table with a further partition.

**Cause.** `pg_dump` sets such a default of the parent after `ATTACH`. The fix of F415 allowed only a bare `nextval` of
the sequence that the parent's column owns.

**Fix.** While the parent's column has no default, `ATTACH` accepts one that uses any owned sequence, with a notice.

**Cost.** Outside a restore, such a default is discarded with that notice, not refused.
