# F823: `--jobs` was ignored for a table of `ADD PARTITION`

- State: fixed
- Test: `tests/cluster/transfer/test_import_ledger.py::test_loads_the_batches_of_added_partitions_in_parallel`

Found by a model-run test. Its batches loaded one at a time.

**Cause.** Import tested `relkind = 'p'`, but `pg_class` shows such a table as `r`.

**Fix.** It reads the number of partitions from `fenceline.tables`.

**Cost.** None.
