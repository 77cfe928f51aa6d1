# H405: CREATE TABLE AS truncated a parameter that was cast to a domain

- State: fixed
- Test: `tests/cluster/test_inferred_parameters.py::test_create_table_as_does_not_truncate_a_domain_parameter`

**Found by** a model-run test.

**Symptom.** `CREATE TABLE copied AS SELECT $1::invoice_number` stored a truncated value after the first fix of F211.

**Cause.** The statement binds its query again with the inferred types, which then count as declared.

**Fix.** The length is checked when the value is read, before any further binding (F211).

**Cost.** None.
