# Q65: date($1) and other forms give an untyped parameter the wrong type

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_parameter_types_and_results_match_postgres`
- Change: An untyped parameter gets PostgreSQL's type in `date($1)`, beside a subquery of `IN` or `ANY`, in an `IN` list with columns, in window keys and offsets, and in `SET (a, b) = (SELECT ...)`. A `RANGE` offset from a `numeric` column can be a parameter or have any scale.
- Upgrade: `date($1)` now expects a `timestamptz`, as in PostgreSQL. Write `$1::date` to pass a date.

**Found by** a model-run test of clients.

**Symptom.** `date($1)` ignored the offset of a timestamp, and `VALUES (date($1), $1)` stored midnight.
`billed_on IN ($1, paid_at)` missed rows.

**Cause.** `date($1)` was bound as a cast. An operand was bound before its subquery, PARTITION BY before ORDER
BY, and assigned subqueries before all assignments. Columns of an IN list decided the type of its untyped
items.

**Fix.** Each follows PostgreSQL's rule. A numeric `RANGE` offset is rounded into the frame. Named arguments
are the subject of Q92.

**Cost.** None.
