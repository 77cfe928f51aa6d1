# V283: A CHECK with a guard refused valid rows

- State: fixed
- Test: Not recorded

`CHECK (n = 0 OR 10 / n > 1)` failed with 22012 for `n = 0`, also in a domain. DuckDB skips the remaining terms of `AND` and `OR` in a
condition, but computes all of them below `NOT`.

**Fix.** The printer moves `NOT` to the terms of a condition that can fail, which repeats no operand. `ON CONFLICT` and casts to
a domain use the same form. Of 500 generated queries with nested negations, none differed from PostgreSQL.

A boolean value, as in a select list, `FILTER` or a generated column, still computes every term. A `CASE` there would print each term twice.
