# F601: A purge takes a dropped table of an earlier schema

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_name_of_two_schemas_is_refused`

**Found by** a model-run test.

**Symptom.** The runbook changed `public.customers`, but purged only the dropped `app.customers`.

**Cause.** The search ended at the first name with a dropped table.

**Fix.** It ends at the first existing table, as for any statement. If more than one schema up to there has a
table of the name, the purge fails with 55000 and asks for the schema.

**Rejected.** Either choice is wrong for one runbook, since `DROP TABLE` can replace the first two steps.
Purging both destroys an unrelated history.

**Cost.** Such a purge needs a qualified name.
