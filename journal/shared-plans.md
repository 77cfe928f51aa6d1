# Lookups that sessions share

## Problem

Each connection bound and compiled each statement. With 9,000 tables, three statements for each, and pools that
replace their connections, many executions are a connection's first. Parsing and planning took 31 of 523 µs in the
mix of `scripts/benchmark_pool_cpu.py`.

## Options

| Option | Outcome |
|---|---|
| Share `PreparedStatement` or `PlannedQuery` | Not built. They hold the position at which one session's privileges were checked, and a DuckDB plan of one thread |
| Share the compiled steps, and keep `PlannedQuery` in the session | Chosen. The checks of privileges and definitions stay where they were |
| A cache of its own | Not built. It needs a further share of the memory budget. The catalog cache already grows with the tables, and admits an entry on probation |

The key is the text, the declared types, the user, the time zone and the search path. A hit also needs equal format
options, and each table name must resolve to the same table with an equal definition. Statements without
parameters, with `AS OF`, or in a transaction that has written are not shared.

A plan was not immutable: the closure of `date_trunc('month', ...)` kept the last month in two members, and two threads
would have combined the start of one month with the end of another. That state now belongs to the thread.

## Gain

User instructions (callgrind) for a second connection's Parse and first execution of a lookup of 20 rows with cached
slices, as the mean of 300 statements: **218,600 before, 167,200 after**. A later execution takes 88,600 in both.

The pool's CPU time does not show it. Six replicas at 450 queries/s each, 60 tables, both builds at once, at a load
average of 105 to 110 on 32 cores: 554, 545 and 522 µs before, and 608, 556 and 529 µs after. The second cluster's
caches were colder.
