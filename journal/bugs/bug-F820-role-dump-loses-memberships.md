# F820: The documented dump of roles lost their memberships

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_documented_role_dump_copies_memberships`

Found by a model-run test. Each `GRANT ... GRANTED BY admin` failed in PostgreSQL, and psql exited with 0.

**Cause.** PostgreSQL accepts only its own bootstrap superuser as a grantor without `ADMIN OPTION`, and pg_dumpall always names the grantor.

**Fix.** The documented pipeline removes that clause. A test runs it.

**Rejected.** No value of `pg_auth_members.grantor` makes pg_dumpall omit the clause without treating the membership as orphaned.

**Cost.** The former command still loses them.
