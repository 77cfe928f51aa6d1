# F415: ATTACH discards the default of the table

- State: fixed
- Test: `tests/cluster/test_stored_expressions.py::test_attach_refuses_another_default`
- Change: `ATTACH PARTITION` refuses a table whose default differs from the parent's, instead of discarding it.

**Found by** a model-run test.

**Symptom.** After the restore of a PostgreSQL dump, an `INSERT` into the partition stored the parent's default.

**Cause.** `ATTACH` compared constraints, but not defaults.

**Fix.** A default of the table must have the parent's text, or the same constant value; otherwise `ATTACH` fails with
0A000. The default of a `serial` or identity column is replaced with a notice (F410).

**Failed attempt.** Refusing every other default broke the restore of a dump, which sets the default of the parent's
`serial` column only after `ATTACH`. A default from the sequence that this column owns is accepted.

**Cost.** A staging table with a default of its own must drop it first.
