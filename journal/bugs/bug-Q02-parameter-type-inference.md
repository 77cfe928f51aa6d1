# Q02: A parameter gets its type from the wrong use

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[parameter_types]`
- Change: A parameter without a declared type gets the type that PostgreSQL gives it, and a `character` parameter loses its padding.
- Upgrade: One untyped parameter for columns of two types, as in `VALUES ($1, $1)`, now fails with 42P08 as in PostgreSQL. `SELECT concat($1, id) ... WHERE id >= $1` fails too, because the select list now makes `$1` text. Declare or cast its type.

**Found by** model-run tests of SQL and of the clients.

**Symptom.** An untyped `$1` in the select list and in WHERE became a date, so 14:30 was stored as midnight.
`VALUES ($1, $1)` did the same. A `bpchar` parameter kept its padding.

**Cause.** The first use decides the type, and clauses were bound in another order than in PostgreSQL. No
check found conflicting uses. `bpchar` was treated as text.

**Fix.** If an untyped parameter repeats, a first pass binds the statement in PostgreSQL's order, and keeps
only the parameter types. Moving WHERE alone would have left GROUP BY, which the bound tree needs first, and
OVER. The order also differed in BETWEEN, SET, RETURNING, ON CONFLICT and aggregate calls. Conflicting uses
give 42P08, except among integer types and among text types, where no value changes. A cast or comparison of
`bpchar` removes the padding (`test_prepared_types.py`).

**Cost.** Such a statement is bound twice, and one with several parameters is tokenized once more.
