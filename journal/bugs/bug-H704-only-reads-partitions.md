# H704: FROM ONLY returns the rows of all partitions

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_only_follows_the_kind_in_the_catalogs`
- Change: `FROM ONLY` a partitioned table has no rows outside the session of a dump, as in release 3.

**Found by** a model-run test of the fix of F801.

**Symptom.** After one `ADD PARTITION`, `FROM ONLY` returned every row, also in a view that release 3 had stored.

**Cause.** The fix of F801 gave `ONLY` those rows in every session, although only `pg_dump` needs them.

**Fix.** It applies only if `is_dump_session` is true. That function also accepts `synchronize_seqscans = off`, because
`pg_dump --enable-row-security` leaves `row_security` on, and would otherwise write no rows.

**Cost.** An application that turns one of those parameters off gets the rows too.
