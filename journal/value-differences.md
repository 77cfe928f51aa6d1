# Which differences from PostgreSQL's values are wrong answers

docs/sql-functions.md listed differences in values. The criterion for each: it is a wrong answer if PostgreSQL's value
follows from the statement and the data, and not from its plan or the physical order of rows.

| Difference | Decision | Reason |
|---|---|---|
| A constant key in an empty total; a key beside its cast | Refused | [Keys of grouping sets](grouping-set-keys.md) |
| 0 and -0 as one constant or parameter | Fixed | [Q141](bugs/bug-Q141-negative-zero-in-set-operations.md) |
| Last digits of a float aggregate in a window | Fixed | The window's order defines them; see below |
| `min` and `max` of 0 and -0 in a window or with `ORDER BY` | Fixed | The last of equal values wins |
| Last digits and overflow of other float aggregates; which equal value represents a group; row order without `ORDER BY` | No wrong answer | They depend on PostgreSQL's scan order, and on parallel and hashed plans |
| A condition on a float's text above a window partitioned by that float | No wrong answer | PostgreSQL's planner moves it below the window, which then counts 2 rows of a partition of 4. Fenceline counts 4 |
| A volatile correlated subquery runs for each row | No wrong answer | PostgreSQL does the same without Memoize |
| An error in an unneeded operand or in the variance behind `avg`; statements that only PostgreSQL rejects | No wrong answer | One of the two gives no value |
| Type modifiers of a folded `CASE` and of `INTERVAL '3' DAY`; the type of `pg_typeof` | No wrong answer | Only the row description differs |

## Float aggregates in windows

DuckDB merges the states of a segment tree, so the running sum of 0.1 over 100 rows was 10, where PostgreSQL has
9.99999999999998. Of the first 8 statements of `float_windows.sql`, 7 differed. Refusing them would break running totals,
and DuckDB's naive aggregator makes those quadratic. `SequentialWindow` does what PostgreSQL does: it extends the state
while the frame's start stays, and otherwise adds the frame again. Exact numbers keep the segment tree.

`sum` of a `double precision` column, in ms, three consecutive runs each on a loaded machine:

| Frame | Rows | Segment tree | Sequential |
|---|---|---|---|
| Running total | 1,000,000 | 165-261 | 94-252 |
| Whole partition | 1,000,000 | 7-12 | 29-37 |
| `30 PRECEDING` | 1,000,000 | 116-126 | 84-97 |
| `1000 PRECEDING` | 1,000,000 | 190-222 | 2,108-2,524 |
| To `UNBOUNDED FOLLOWING` | 20,000 | 8-12 | 555-683 |

A moving frame costs its length for each row. No faster method gives the same rounding.
