# Q41: Volatile functions in some positions, and a repeated empty grouping set in a correlated subquery, fail with 0A000

- State: partly fixed
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Change: Volatile functions such as `random()` work in correlated subqueries, `FROM` functions, group, sort and window keys and row comparisons. So do a varying `ntile` argument, an infinite or computed zero `RANGE` offset, quotation markers in `substring`, grouping sets over a value and its cast or over an outer column, and a repeated empty grouping set in a correlated subquery.
- Priority: 3
- Workaround: Compute the value in a top-level `WITH` query; see [the positions](../../docs/sql-functions.md#unsupported-parts-of-functions). Use `UNION ALL` for the repeated set.
- Upgrade: Rewrite queries that use a volatile function in a position that docs/sql-functions.md lists as unsupported: compute the value in a top-level `WITH` query, or in a subquery in `FROM` of the outer query.

**Found by** a model-run comparison of the documents with those of release 1.

**Symptom.** 0A000 for the forms under "Change" and "Known issue". Release 1 accepted them, and could answer
them wrongly.

**Cause.** DuckDB evaluates a correlated subquery once for each distinct outer value, and the generated SQL
repeats some operands, so a volatile call runs too rarely or too often. The other forms have another meaning
in DuckDB.

**Fix.** The printer marks each volatile call of a correlated query, and a DuckDB patch makes the outer row's
number a parameter of such a subquery (`volatile_subqueries.sql`). Projections below the grouping, the windows
and the sort compute repeated operands once (`volatile_functions.sql`, `window_arguments.sql`,
`grouping_sets.sql`). A patch places infinite `RANGE` bounds (`range_frames.sql`). `substring` searches for
the two split offsets (`strings.sql`). Of 1,200 random queries with volatile conditions and window keys, and
1,500 random patterns, none gave another result than PostgreSQL, other than 0A000.

For an empty input, the join of a correlated subquery restores only one empty grouping set. So `GROUP BY` lists one, and a projection
copies its row (`grouping_sets.sql`). Of 1,500 generated queries, 1,202 are no longer refused, and none differs from PostgreSQL other than by 0A000.

What remains: PostgreSQL's plan decides how often an uncorrelated input of a correlated subquery runs, so no
one answer matches it. A volatile `WITH` query there cannot be copied for each reference, so it is
inlined only as the one `FROM` item of its own query (`test_correlated_with_query_runs_once_for_each_outer_row`). A subquery that
reads only columns from further out, or none within a recursive term, must run less often than DuckDB's join
runs it.

**Cost.** A volatile correlated subquery processes its inner rows for each outer row. `substring` with markers
can take time quadratic in the text's length, and can be cancelled.
