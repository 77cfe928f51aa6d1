# Grouping sets match keys as written, and refuse near matches

**Problem.** With grouping sets, the key that an expression matches decides in which sets it is NULL. PostgreSQL matches
in its parser, and again after its planner has added casts, folded constants, inlined functions and moved `NOT` inward.
`cast_key_matching.cpp` imitated that in 452 lines, with further cases in the select list and the predicates
(Q104, Q106, Q110), and the last of them caused Q125. A new generator of nearly equal keys,
`tests/support/grouping_queries.py`, showed how far the imitation was from complete: 123 of 8,000 queries had other rows.

| Option | Result |
|---|---|
| Extend the imitation | Not built. It would need constant folding, inlining, collations and the placement of plan nodes |
| Refuse all keys that share a column | Not built. It refuses `ROLLUP (extract(year FROM day), extract(month FROM day))` |
| Match only what repeats a key, and refuse what may simplify to one | Chosen. An imprecise comparison then costs a refusal, as long as it errs towards "may be equal" |

**Rules** (`grouping_set_checks.cpp`).

1. An expression that binds to the tree of a key must also have its syntax.
2. No other key or expression may resemble a key. The comparison ignores casts, the order of arguments and the form
   of a condition. An expression with a constant branch condition resembles any that shares a column.
3. A key without local columns, if some set omits it, can be one whole output and nothing else. This replaces the
   separate rules for constants (Q91) and outer columns (Q90), and covers their uses in windows and `HAVING`.

| Code | Queries | Equal rows | Other rows | 0A000 | False 42803 | PostgreSQL fails |
|---|---|---|---|---|---|---|
| Release 2 | 8,000 | 5,536 | 123 | 188 | 24 | 2,129 |
| First version | 8,000 | 4,202 | 2 | 1,628 | 39 | 2,129 |
| Final, with two more families, on unused seeds | 50,000 | 26,347 | 0 | 9,421 | 207 | 14,025 |

The generator seeks near matches, so its rate of refusals says little about real queries. `subtotal_reports.sql` has
20 common reports, none of which is refused. The false 42803 is Q124.

**What was wrong at first.**

- `x NOT IN (...)` is parsed as `NOT` above `IN`, whose operand matched a key.
- `NOT` turns `x >= 2` into the key `x < 2`, and `~` into `!~`. An `IN` list with a variable item hides other conditions.
- Matching any node with an ungrouped column replaced a field of a row comparison, and crashed the printer.
- Refusing each repeated key with a subquery was needless. Their texts are now compared.

**Cost.** Forms that release 2 answered correctly are refused, such as `CUBE (name, name::text)`: 28 statements of its
tests moved to `refused_grouping_sets.sql`. A subquery in `FROM` avoids each refusal.
