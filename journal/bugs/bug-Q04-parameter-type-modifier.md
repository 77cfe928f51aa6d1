# Q04: PREPARE applies the precision of a parameter type

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]`
- Change: `PREPARE` ignores the precision or length of a parameter type, as PostgreSQL does.
- Upgrade: To round an argument, cast it in the statement: `$1::numeric(10,2)`.

**Found by** model-run tests of the clients and of storage.

**Symptom.** `PREPARE p(numeric(10,2))` rounded the argument 0.125, and deleted the row of 0.13.

**Cause.** EXECUTE converts arguments to the parameter types, which kept their modifiers.

**Fix.** The binder removes the modifier of every declared type, also of an array.

**Cost.** None.
