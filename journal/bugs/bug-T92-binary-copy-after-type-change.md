# T92: A binary COPY behind a migration decoded its values as another type

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_binary_copy_refuses_the_type_of_a_replaced_column`
- Change: A binary `COPY FROM` fails with 40001 if concurrent DDL changes its column types. It could store wrong values.

**Found by** a model-run test of clients, in the fix of T62.

**Symptom.** While a transaction replaced a `bigint` column by a `numeric`, asyncpg's COPY stored each amount as 0.00.

**Cause.** The driver takes the types from the Describe of a query, which takes no lock here. The bytes were valid for both types.

**Fix.** After its lock wait, the COPY compares its column types with those of the last query that its transaction parsed,
or else with those before the wait. asyncpg's retry then stores the amounts.

**Cost.** One pointer copy for each Parse.
