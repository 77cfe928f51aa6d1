# F507: AS OF reads another table under a former partition's name

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_name_of_a_former_partition_precedes_that_of_a_present_table`

**Found by** a model-run test.

**Symptom.** After a prepared table took the name `invoices_2026`, a read of the past returned that table's
rows.

**Cause.** The fallback to today's name ended the search for a parent.

**Fix.** Only a table that had the name at the position ends that search. `RESTORE TABLE` refuses such a name.

**Cost.** None.
