# Aggregating reports at the owners of their blocks

## Problem

A report moved its column chunks to one replica, and decoded and aggregated them there each time. Its
speed could not grow with the pool, and a repeated report cost as much as the first.

## Decisions

Only the chosen design was built. The others were rejected by reading.

- **The split is made in DuckDB's optimized plan.** Filters have reached the scan by then, also from an
  outer query, and parameters are constants. The expressions travel in DuckDB's binary format. Splitting
  the bound tree would need a second filter pushdown, and the owner would plan SQL for each block.
- **Lookups keep their own fragment format**, although the design asked for one. Theirs names manifests
  and key ranges and is evaluated on an I/O thread; this one names column chunks and needs DuckDB.
- **An owner runs DuckDB's expression executor and hash table directly**, on one thread for each request.
  The asking server runs the decoded plan too, so a defect of the encoding shows without a peer.
- **A partial result is rows, not aggregate states.** Counts are summed, and the other functions merge
  their own results, so `numeric` stays exact, and results concatenate.
- **The reply says which row groups it includes.** A block can span key ranges, and an owner may hold
  only a part. Each row group stays on the asking server's list until a reply includes it, so a lost,
  late or declined reply cannot count it twice or omit it.
- **An owner reads only its cache.** Otherwise a cold block would take a GET for each of its owners.
- **An owner reports no error of an expression.** It declines, and the asking server meets the error.
- **The cache key** is the block and a SHA-256 of the encoded plan, each column's position or constant,
  and the selected row groups. The plan has the time zone if a function reads the settings, and a
  fingerprint of the functions, whose names are numbered by each build. A function can read the clock only
  through the type `ClockSettings`, which keeps it out of partial plans.

## Results

One partition of 9 million rows, 159 MiB and 40 blocks; 41 groups. Four replicas in two zones, with 32 MiB
of memory, on one machine at a load average of 100 to 120 on 32 cores. Both versions ran at the same
time, four reports each. CPU time is that of all replicas. The asking replica owned part of the table.

| One report from the pool | Rows | Partial aggregates | DuckDB 1.5 on local Parquet |
|---|---|---|---|
| Bytes between peers | 4,660,000 | 40,000 | |
| New predicate: CPU time; elapsed time (ms) | 489–628; 615–942 | 330–458; 303–445 | 185–216; 177–272 |
| Repeated: CPU time; elapsed time (ms) | 536–644; 638–1,147 | 6–10; 5.3–15.3 | |

A new predicate misses the target of 1.2 times DuckDB's CPU time. A repeated report spends its time on
listing 8,800 row groups, only to find each block's key.

With 2 million decoded rows in one server's memory, and a new predicate each time, a report of 40 groups
took 47 ms of CPU time instead of 45, and one of 100,000 groups 51 instead of 35, because each group is
hashed twice and serialized. That is one run each.

With the threshold lowered to one row, the SQL tests and 9,781 generated statements gave PostgreSQL's
results, and every plan could be decoded.

## Not done

- Top-N, joins and `DISTINCT` aggregates do not run at the owners.
- A canceled report's requests run on at the owners, for up to 1.5 s.
- A report that the owners decline has up to eight requests for chunks in flight, instead of one.
- DuckDB derives constants from the bounds of an integer key column. A change of those bounds changes
  a plan that groups by that column, and so misses the cache for all blocks.
- The speed-up on separate machines, the full load of `large-partitions` and the simulation of 250 TB
  were not measured.

## Results of manifests and partitions

With one cached result for each block, a repeated report still decoded every manifest and aggregated 54,000 results for a
month of 215 GB: 20 ms of CPU time for each GB. Caching their concatenation for each manifest would save only the decoding. So the
asking replica merges the results with the aggregates of the final step, and caches one for each manifest and one for
each partition. A repetition takes 1 result at any size. After a correction it takes one for each other manifest, and 63 of the
changed one. `test_archive_profile.py` asserts both on a partition of over 2,400 blocks.

A cold report still reads whole blocks from the store. A row group has 1,024 rows, so the chunks of one column lie 29 KB
apart, and reading only those would take 140 requests for each block instead of one. Requests are the scarcer resource, and a
chunk has no checksum of its own. From the pool, a report receives only its columns or its groups.
