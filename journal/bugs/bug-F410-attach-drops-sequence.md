# F410: ATTACH drops the sequence of a serial column

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[attached_sequences]`
- Change: `ATTACH PARTITION` keeps the sequences of the table's `serial` columns.

**Found by** a model-run test.

**Symptom.** The sequence and its position were gone, or `ATTACH` failed with 2BP01 because the parent's default used
it.

**Cause.** `ATTACH` ends by dropping the emptied table, and so dropped what that owned.

**Fix.** The parent's column becomes the owner. If that column uses another sequence, the moved one gets no owner, so
that `pg_get_serial_sequence` stays unambiguous.

**Cost.** The sequence outlives a drop of the partition.
