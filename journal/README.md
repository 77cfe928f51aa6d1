# Design journal

Each file records one decision: the problem, the options that were tried, their measurements, and what failed. A file describes the code at the time of
its decision, and [the manual](../README.md#documentation) describes the present. Start with the first two files below.

[Promises](promises.md) lists what the product promises, by ID. [Bugs](bugs.md) lists every known bug, and links to its `bug-*.md` file.
[Reports without a reproduction](unconfirmed-reports.md) has the outcome of each other suspicion.

## Log, takeover and recovery

- [How a replica learns a table's definition version](definition-versions.md)
- [The log protocol and its crash cases](log-protocol.md)
- [The primary's stream on 200 replicas](stream-fan-out.md)
- [Bounded staleness](bounded-staleness.md)
- [Restores, copies and gaps](restores-and-copies.md)
- [Recovery points](recovery-points.md)
- [History, restores and clones](history.md)
- [The backup](backup.md)
- [The staleness of a backup](backup-staleness.md)
- [`verify` and `reincarnate` at 250 TB](verification-at-scale.md)
- [Starting format 3](format-3.md)
- [The cost of the fixes before release 2](cost-of-earlier-fixes.md)

## Storage and indexes

- [Blocks, partition maps and concurrent writers](storage-layout.md)
- [Metadata at 250 TB](archive.md)
- [One comparison of table versions](version-diff.md)
- [Block slices](block-slices.md)
- [Compaction of block slices](block-compaction.md)
- [Small changes to large partitions](small-writes.md)
- [Key counts, and misses by key](key-counts.md)
- [Index summary](index-summary.md)
- [Partition indexes](partition-index.md)
- [Merged index segments](merged-index-segments.md)
- [Background index builds](background-index-builds.md)

## Transactions

- [Key locks and shared commits](key-locks.md)
- [Splitting `Transaction`](transaction-split.md)
- [Canceling statements, lost clients and pipelined replies](cancellation.md)
- [Sessions: plan validity, former primaries, users and the grammar](sessions.md)
- [Observing sessions, and advisory locks](session-activity.md)
- [Privileges and catalogs under REPEATABLE READ](privilege-freshness.md)
- [Bounding the memory and the cancellation time of a statement](query-memory.md)

## Cache and request limit

- [Pooled cache](pooled-cache.md)
- [Admission and eviction in the cache tiers](cache-policy.md)
- [Warming, and whole-block reads](warming.md)
- [The residency plan and its simulation](residency-plan.md)
- [The loop around the residency planner](plan-control.md)
- [Resident pieces and their fill](resident-store.md)
- [The fill's writeback, and a restart's reads](fill-writeback.md)
- [Packed pages](packed-pages.md)
- [Residency by group of columns](column-residency.md)
- [Second copies without a cliff](second-copies.md)
- [Ranking by saved requests](request-ranking.md)
- [Warm before visible](staged-data.md)
- [Failures, slow replicas and moves](failover.md)
- [The context of a read, and the request to an owner](read-path.md)
- [Losing a zone in the middle of the job](zone-loss.md)
- [Which results the memory cache admits](result-admission.md)
- [Telling the operator what a larger pool would save](pool-sizing.md)
- [Admission control and hedged reads](admission.md)
- [Lookups borrow from the cluster's limit](request-quota.md)
- [One request limit for users, uploads and partitions, and a circuit breaker](fair-quota.md)
- [Hedging by default, and a quota for each request class](hedging.md)
- [Peer transport](peer-transport.md)

## Lookups and reports

- [The lookup path](lookup-path.md)
- [Key-driven plans](key-driven-plans.md)
- [Lookups that sessions share](shared-plans.md)
- [The asking server without a chain of coroutines](eager-tasks.md)
- [Keeping I/O threads free for lookups](io-threads.md)
- [Evaluating lookups at the owner](owner-evaluation.md)
- [Totals at the owner](owner-totals.md)
- [The CPU time of a pooled lookup](pooled-lookup-cpu.md)
- [Small queries on the general path](small-queries.md)
- [General statements that wait](general-scans.md)
- [Reports in the pool](pooled-scans.md)
- [Aggregating reports at the owners of their blocks](partial-aggregates.md)

## SQL

- [PostgreSQL's semantics on DuckDB](sql-dialect.md)
- [One bound tree](bound-tree.md)
- [Building DuckDB from source](duckdb-source-build.md)
- [Wrong answers of DuckDB 1.4.3's plans](duckdb-plan-corrections.md)
- [Which differences from PostgreSQL's values are wrong answers](value-differences.md)
- [Grouping sets match keys as written, and refuse near matches](grouping-set-keys.md)
- [Column types, enums, domains and the DEFAULT partition](column-types.md)
- [CHECK and UNIQUE](constraints.md)
- [Foreign keys](foreign-keys.md)
- [Sequences](sequences.md)
- [Views](views.md)
- [Partitions as tables](partition-tables.md)
- [Roles](roles.md)
- [System catalogs](system-catalogs.md)
- [pg_dump](pg-dump.md)

## Loading data

- [COPY: parallel chunks in, whole blocks out](copy-pipeline.md)
- [Loading staging tables](bulk-load.md)
- [Sorting writes that exceed memory](external-sort.md)
- [Reading CSV without guessing](import-notation.md)
- [Compressed files, pipes, directories and files without a header](import-inputs.md)
- [Importing from S3](object-import.md)

## Operations

- [Configuration, monitoring, credentials and shutdown](operations.md)
- [The store client on Amazon S3](store-client.md)
- [AWS endpoint settings, proxies, and responses that no retry resolves](store-endpoint-settings.md)
- [Other users of a machine that runs `cluster up`](local-privacy.md)

## Test methods

- [The simulator, and the bugs that it found](simulator.md)
- [The simulator of transactions](transaction-simulator.md)
- [Fault testing on real processes](fault-testing.md)
- [Sanitizers and fuzzing](sanitizers-and-fuzzing.md)
- [Checking every answer of the benchmark](benchmark-checker.md)
- [A search for wrong answers with DuckDB's later tests and new query shapes](engine-search.md)
- [Searching for wrong answers with PostgreSQL's regression suite](regression-search.md)
- [Running the CI stages side by side](ci-stages.md)
- [The CI on 8 cores, and the unity build](ci-on-8-cores.md)

## Reviews

- [Audit of the promises](audit.md)
- [Review of the design](design-review.md)
- [A review of the protocol's code](protocol-review.md)
- [Review of storage, transactions and the protocol](storage-review.md)
- [The code against its sources](source-review.md)
- [The caveats of release 2](caveats-of-release-2.md)
- [The protocol's documented caveats](protocol-caveats.md)
- [Three caveats of a restore](restore-caveats.md)
- [Decisions on the caveats of import](import-caveats.md)
- [Two caveats of release 2: old defaults, and cursors after a revocation](defaults-and-cursor-privileges.md)
- [Bugs that model-run tests found in release 2, and that await a redesign](open-bugs-of-release-2.md)

## Measurements

- [Baseline](baseline.md)
- [The main job on 40 replicas](main-job.md)
- [Release 1's figures for the main job](release-1-figures.md)
- [Both profiles on 40 replicas](full-size-runs.md)
- [The profile `month-end`](month-end-profile.md)
- [Release 2 on `month-end`](month-end-baseline.md)
- [The floor of `month-end`](month-end-floor.md)
- [`month-end` at full size](month-end-full-size.md)
- [Disturbances, and release 4 under each](disturbances.md)
- [Where the time goes](time-tables.md)
- [Each target's newest figure](targets.md)
- [Workloads of other shapes](workload-shapes.md)
- [The ways of sending a lookup](lookup-forms.md)
- [Reports against PostgreSQL and DuckDB](report-speed.md)
- [Timing the other interfaces](interfaces.md)
- [Earlier runs of the fault tests and component benchmarks](earlier-runs.md)

## Clients

- [The proxy](proxy.md)

## Thresholds and timers

- [The protocol's timers and rare cases](protocol-details.md)
- [Epoch markers, for a store that applies writes of the lease late](epoch-markers.md)
- [Thresholds of the storage layer](storage-thresholds.md)
- [Thresholds of the cache and the lookup path](cache-thresholds.md)
