# F404: A type change gives a CHECK another meaning

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[converted_checks]`
- Change: `ALTER COLUMN TYPE` keeps the types of the literals and the implicit casts in a `CHECK`.

**Found by** a model-run test.

**Symptom.** After `timestamptz` became `date`, the literal of `CHECK (t >= '2020-01-01')` was read as a date. After
`numeric` became `bigint`, `cents / 100` was an integer division.

**Cause.** The constraint is stored as text, and was bound again with the new types.

**Fix.** The type change binds the constraint with the former and the new types, and the binder records each implicit
conversion. If the new binding loses one, all are written as casts, which is the text that PostgreSQL would parse again.
Conversions for which PostgreSQL has mixed operators, such as `integer` to `bigint`, are not written.

**Rejected.** Writing the casts when the constraint is created would not cover existing tables, and their text would
differ from that of a new staging table, so that each exchange would read the rows.

**Cost.** A change for which the casts leave no operator, such as an enum to `text` under `CHECK (state < 'closed')`,
now fails with 42883, as in PostgreSQL. A literal that `BETWEEN` reads as two types makes it fail with 0A000.
