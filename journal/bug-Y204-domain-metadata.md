# Y204: Errors and information_schema omitted the constraints of domains

- State: fixed, except for the error field of the data type
- Test: `tests/cluster/test_roles.py::test_metadata_has_domain_constraints_and_referenced_tables`

**Found by** a model-run test.

**Cause.** The check of a cast passed only its code and message. `check_constraints` read only those of tables, and the views' privilege list lacked `REFERENCES`.

**Fix.** Each now has them.

**Cost.** None.

**Open.** No error has the field of the data type. `ErrorSubject` lacks it, and no attempt was made.
