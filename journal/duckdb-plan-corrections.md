# Wrong answers of DuckDB 1.4.3's plans

Directed comparisons with PostgreSQL 18 found these. Each fix has a file of statements in
`tests/cluster/sql/`. The options that were not chosen were rejected by reading DuckDB's source, and
were not measured.

| Problem | Cause | Choice | Rejected |
|---|---|---|---|
| A `LIMIT` without `ORDER BY` lost its rows before a filter or join (20 of 40 statements differed) | The executor does not flush the buffers of later operators when a limit ends its pipeline | A subclass of the streaming limit turns those buffers off | A limit that never finishes reads its whole input. One that materializes holds all its rows |
| A correlated `ROLLUP` kept its key in the subtotal | Two keys that became one column were merged across grouping sets | `coalesce` around the keys of an aggregate with several sets | Disabling the pass would slow every plain `GROUP BY` on both sides of a join |
| A subquery on an array matched the wrong rows in a correlated recursion | The row number that identifies the outer row is no longer the first correlated column | Such a statement is bound with `enable_optimizer` off, which uses no row numbers | Repairing the join condition afterwards leaves the aggregates and limits within the subquery wrong |
| `x * -1 > minimum` was false | The rule that moves constants folds an overflow to false | The rule is removed. `id + 1 = 5` no longer prunes, as in PostgreSQL | Keeping it for `+` and `-` hides their overflow |
| Joins on `column + 7` across derived tables were cross products | A filter that can fail is pulled above a projection, but never pushed below one | The pull-up runs only if it cannot move such a condition, and such a condition is pushed to its cross product. A statement with a join runs the expression rewriter twice | Clearing a function's error flag does not cover casts |
| A sort returned 0 for -0 | The column is restored from the key's encoding | `coalesce` around float keys | |
| `ARRAY(query)`, `DISTINCT ON`, `any_value`, and the extrema of arrays returned 0 for -0 | The sort was a wrong guess: three changes to sort keys had no effect. `first`, `arg_min`, `min` and `greatest` hold nested values, and `arg_min` also a `real`, as sort keys | A `first` that holds a vector. Such a `DISTINCT ON` becomes a filter on `row_number`. The other aggregates hold text | `list(x)[1]` holds every row. Integer bit patterns need a projection that decodes them |
| Two `sum(random())` had one value | The binder merges equal calls | Each repetition gets a unique true filter that cannot be folded | A filter on every volatile call would make `ORDER BY sum(random())` differ from its select item |
| `sum(x + c)` hid an overflow | It was rewritten to `sum(x) + c * count(x)` | The pass is disabled, so many such sums over one column are each computed in full | |
| `ON CONFLICT` raised 21000 for rows that its `WHERE` rejects | Every duplicate counted as a change | A window finds the first accepted row of each key. Only a later row is an error | |
| `UNION ALL` lost the order of its inputs | They are parallel pipelines | Two hidden sort columns, if an input is sorted or the union may be correlated | For every union, each ordered consumer would sort large tables whose order is unspecified |

The pattern of `substring(text FROM pattern FOR escape)` was first translated with its quotation
markers, as PostgreSQL does. The regular expression that results mixes greedy and non-greedy parts,
which our matcher refuses, so markers remain `0A000`.

Any failure of `vector::at` was reported as an unsupported subquery. None of 6,100 generated queries
raises one, so it is now an internal error.
