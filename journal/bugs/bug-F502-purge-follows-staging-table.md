# F502: A purge ends the history of a table that only shares a staging table

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_spares_a_table_that_only_shares_its_staging_table`

**Found by** a model-run test.

**Symptom.** After any restore, the purge of `customers` also ended the versions of `invoices`, which the same
staging table loads.

**Cause.** A release cannot mark a purged version, through which a shared object may have passed to another
table. The purge therefore took every such table with it, transitively.

**Fix.** The purge records those tables as `receiving_tables` instead. A release marks their versions as of
the purge, and the purge's `unlinked_objects`. The rule for stale merged segments now also follows the
recorded rows (F602) while the transfers are in the history.

**Rejected.** A root for each exchange would put up to 100,000 entries into every `HISTORY` record.

**Cost.** Until such a purge is released, a release that marks its group also reads the metadata of the
receiving tables.
