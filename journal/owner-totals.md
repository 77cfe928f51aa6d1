# Totals at the owner

## Problem

Twelve monthly totals sent every row to the asking server. Even with all slices cached, 240 rows took 350,600 user
instructions, of which 160,000 decoded, sorted and summed rows.

## Options

| Option | Outcome |
|---|---|
| Send expressions, and aggregate at the owner | Not built. The owner would need the SQL layer and the session's settings, and the asking server a second way to aggregate |
| Merge only rows with equal values | Not built. Monthly totals group by a function of the date, so few rows would merge |
| Give each column a role, and each merged row a weight | Chosen. The usual aggregation consumes merged and plain rows alike, so an owner may stop merging anywhere |

The owner starts a new row at an overflow, at a change between NULL and a value in a summed column, and when none of
the 16 newest groups matches. It leaves alone a slice of fewer than 8 rows, or with a column that the block does not
store. Months merge only under UTC: in `Pacific/Kiritimati`, the midnight of 1994-12-31 lies in January.

Totals need one key range and no other condition, because the asking server cannot filter a merged row. `min`, `max`,
`DISTINCT`, `FILTER` and sums of expressions still receive rows.

## Gain

User instructions for one query (callgrind, mean of 300), on one replica that is its own owner:

| 12 months of | Before | After |
|---|---|---|
| 20 rows, cached results | 350,600 | 191,000 |
| 200 rows, cached results | 1,930,500 | 194,400 |
| 20 rows, first execution, from Parquet row groups | 2,143,000 | 2,142,000 |

A first execution gains nothing in instructions: the owner encodes each slice and decodes it again to merge it. Merging
within `evaluate_slice`, and one result for all partitions, are the remaining steps.
