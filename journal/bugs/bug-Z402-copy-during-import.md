# Z402: An import loaded a file again whose rows another COPY had added meanwhile

- State: fixed
- Test: `tests/cluster/transfer/test_import_proof.py::test_refuses_the_rows_of_an_older_entry_that_arrive_during_an_import`

**Found by** reading the code for [K309](bug-K309-moved-rows-without-history.md).

**Symptom.** With the default history, the rows of a staging table were piped into the target with `COPY` between two batches. A later batch doubled them.

**Cause.** The check of a batch took every `COPY` in the history for a batch, unlike the check at the start.

**Fix.** Both use `has_only_own_batches`.

**Cost.** None. Only a batch with a file that another table has loaded still reads the history.
