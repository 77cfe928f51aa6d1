# Review of the design

A model that had written none of the code reviewed it against the style rules. It read the parsers,
most of `common`, and the main files on the paths of a query and a commit, and sampled the rest. It searched the
whole tree for repeated lines, for functions of one name in several files, and for unused names.

## Two parsers' worth of terminals

DDL, COPY, utility statements and lookups read tokens through `TokenCursor`. Queries had a class of
their own with decoded tokens, and a second grammar of type names. A search for repeated lines found
nothing, but the two had drifted:

| Input | In a query | Elsewhere | Now, everywhere |
|---|---|---|---|
| `"char"` | The one-byte type | `character` | The one-byte type |
| `int[3]`, `interval day` | An array; 0A000 | 42601 | An array; 0A000 |
| `int without time zone` | 42601 | Accepted | 42601 |
| `"integer"` | Accepted | Accepted | 42704, as in PostgreSQL |
| A string continued after a line break | Accepted | 42601 | Accepted |
| A syntax error at a string | Repeated the string | Did not, since it may be a password | Does not |
| Over 2,000,000 tokens | 54000 | No limit | 54000 |

| Option | Decision |
|---|---|
| The throwing cursor for all | No. The lookup parser declines every other query, which would cost an exception each, and a decoded token is a string to construct |
| `TokenCursor` for all, with a check after each call | No. About 250 calls in the query grammar would each need one |
| `TokenCursor` for all, and a subclass that throws | Chosen. `QueryCursor` adds `expect`, the nesting limits and one lookahead |
| One parser for lookups and queries | No. A simple query is parsed at each execution, and `sql/lookup` would depend on DuckDB's exceptions |

CPU time of `lookup::parse_select`, best of 20 rounds of 10,000 calls, in 8 alternating runs on a busy
machine. The minimums are comparable; the maximums show the noise.

| Statement | Before, ns | After, ns |
|---|---|---|
| Range with literals, ORDER BY and LIMIT | 1,095–2,195 | 992–1,932 |
| Monthly sums with a cast and a typed literal | 1,579–2,879 | 1,258–2,396 |

## Other changes

| Finding | Change |
|---|---|
| Nothing enforced the order of modules, since each has all of `src/` on its include path. No include pointed the wrong way | `scripts/check_modules.py` in `make lint`. It reads the order from `docs/internals/architecture.md`, so that table cannot go stale |
| `pgwire`, a codec, linked the SQL, transaction and replication modules for one struct | `ResultColumn` moved to `schema` |
| UTF-8 arithmetic in five files, three of them with bit masks although ICU has macros | `common/utf8.h` |
| The 400-year extension of `std::chrono` in three files, and two lists of months | `schema/civil_date.h` |
| The test for an integer type four times, and the element type of an array three times | `schema/data_type.h` |
| The emulator had its own accept loop | It calls `start_tcp_listener` |
| The architecture page skipped the planner, the portal, the entry points of a write, the step from the log to the catalog and the `control` thread. It said that a commit always releases its locks early | Each step names its class or file |
| About 45 classes said nothing of thread safety, nearly all of them parts of one session or statement | `CONTRIBUTING.md` states the default |

## Second pass

Another model that had written none of the code closed the findings that the first review left open.
It also read the larger new files of the cache, the transport, the scan, the external sort and the
memory budget, and searched all new lines for metaphors, unused names and repeated lines.

| Finding | Change |
|---|---|
| The log stream ran on a second `Runtime`, so profiles showed its threads as `io` | `EventLoopGroup`; the threads are named `stream` |
| `ReplicationNode` was also the follower's stream client | `StreamSubscriber` |
| `row_group_slice` both selected and encoded rows | `row_selector` |
| The UUID size, the name limit and four type predicates, each in two or more files | `schema/data_type.h` |
| The tools could include any module | `check_modules.py` allows only `common`, except in `tools/bench/archive`, which writes the stored format |
| Two threads could set the connection gauge out of order, which left it wrong until the next connection | It is incremented and decremented |
| Each `CREATE USER` or `CREATE SCHEMA` decodes and rewrites the whole list, so 10,000 of them took 69 to 79 s on a busy machine | Decoding no longer searches for each name. The cost is still linear in the list for each statement, which the limit of 10,000 bounds |

These were not worth their change. None of the alternatives was built or measured.

| Finding | Why it stays |
|---|---|
| Slices and spill files each serialize columns | The slice format spends a varint on each value to be small, validates a peer's bytes, and limits a column to 1 MiB. The spill format is six array copies behind a checksum, for gigabytes. One codec would need both modes |
| Lookups and `VALUES` lists each parse a literal, a parameter and a cast | Both already use `TokenCursor` for the terminals. The rest differs: `VALUES` accepts `NULL`, `DEFAULT` and 65,535 parameters, and converts by assignment as it parses. A lookup accepts typed literals and arrays, and binds by the rules of comparison later. A shared syntax would add a string for each of up to a million cells |
| `SingleBatchStream` resembles `BufferedStream` | It has ten lines. `BufferedStream` holds a `std::deque`, which would add two allocations to every lookup |
| Two tests of the pooled cache have six lines of the same shape | They are the ends and the starts of adjacent tests, and already call helpers |

## Examined and kept

- No source file had more than 350 lines when the review began.
- `lookup/aggregation.cpp` repeats `sum`, `min` and `date_trunc`. Avoiding DuckDB is the purpose of that
  path, and differential tests compare the two.
- `cli` and `tools/bench` each have a dozen lines of libcurl for an HTTP request. Sharing them would put
  libcurl into `common`.
- `transfer` quotes identifiers itself. It is a client, and must not depend on the server's keywords.
- `BackgroundProcess` calls `posix_spawn`, not Boost.Process. Its processes outlive the command, and
  later commands find them by ID and start time.
- Only tests call `compare_values`. It is the specification that the key encoding is checked against.
- Grammar combinators (`identifier`, `parenthesized`) and conversions (`to_date`) are not named with a
  verb and a noun, because they read as notation.
- `ByteReader` and `RecordReader` both read varints. The first throws on input from a peer; the second
  reads checksummed records in place and returns no error.
- `chunk_decoder.cpp` decodes Parquet pages itself, because Arrow cannot skip to a row cheaply.
