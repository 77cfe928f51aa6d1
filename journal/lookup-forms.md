# The ways of sending a lookup

`scripts/benchmark_lookup_forms.py` gives the server's CPU time for 20 cached rows. This is one run at a load average
of about 100 on 32 cores, so only the ratios matter.

| Form | µs | Cause of the difference |
|---|---|---|
| Prepared | 52 | |
| Unnamed | 54 | |
| Literals in the simple protocol | 70 | Binding and compilation |
| Within `BEGIN` and `COMMIT`, prepared; unnamed | 111; 138 | Three round trips |
| After `SET fenceline.min_lsn` | 102 | Two round trips |
| `CASE`; `round` of a product | 53; 55 | |
| A division of numerics | 79 | Operands pass through their text |
| `to_char` of a numeric; of a date | 109; 107 | The pattern was parsed for each row |
| `LATERAL`, 3 rows | 43 | |

## Patterns

A kernel parses a constant argument once for each call, which is once for 2,048 rows in the general engine, but once
for each row in a lookup. Each thread now keeps its last pattern (`pattern_traits.h`). Two patterns of one kind in one
expression still displace each other; two result columns do not, because a lookup computes one column at a time.

| User instructions beyond those of the plain lookup (callgrind) | Before | After |
|---|---|---|
| `to_char(price, 'FM999,990.00')` | 261,800 | 149,300 |
| `to_char(day, 'YYYY-MM-DD')` | 372,400 | 103,700 |

## Flat fragment requests

A request was two nested protocol buffers, whose fields the owner copied again. It is now a record that is read in
place. The guess was that this matters, because libprotobuf had 2.1% of the samples. The instructions of a lookup with
cached slices, which encodes only the fragment, did not change: 88,600 and 88,700. With an evaluation they were 344,500
and 345,500.
