# The profile `month-end`

## Problem

The traffic of `pinebrook` and `large-partitions` fits the pool exactly, and has no peak and no row changes.
Three workloads of other shapes needed 2, 3 and 28 times their store requests. `month-end` is the new main
workload; [Benchmarking](../docs/benchmarking.md#month-end) defines it. **It is fixed: do not ease it to meet a target.**

## Interpretations

The specification left these open.

| Question | Decision | Reason |
|---|---|---|
| Rows for "about 17 GB" | 565 million | 20 million rows took 599 MB in release 2's format |
| The month in which an account closes | Uniform from its first month to the last but one. Openings make up for closures, so that the rows grow by 25% | A month that is uniform over all 120 would precede most accounts' opening. A probability of 0.2 closed only 19%, because the newest month's accounts cannot close; it is now raised to match |
| IDs of new accounts | Ascending | As in a real system. A month's key range therefore depends on its age |
| Popularity in an old month | One Zipf order of all accounts; a lookup draws again until the account has rows | The same accounts are popular in each month. Totals and latest lines include closed accounts |
| "The last or the previous month" | The newest partition and the one before, equally; after an add, the added one is the newest | As the floor's estimate counts them |
| The job's five other changes | An exchange of one of the three newest months, two drops of the oldest, and two adds, on random tables | `large-partitions` recreates a recent month one time in four, which needs two changes on one table |
| Their order | One after another, the largest exchange first | Concurrent changes would share a slot, and "a third into the job" would have no meaning. The fault thus follows the largest exchange by one commit |
| When the jobs start | At the start of `base`, and at the end of the ramp | The second job and its fault meet the full peak, and the zone returns within the phase |
| One export, or one in each phase | One with each job, of the month before the newest, for all 12 tables: 11 million rows | The harder reading. Its reads count in target T3 |
| Which rows are corrected | Distinct invoices, uniform over the three newest months that neither job replaces | Target T19 is about different rows |
| `min_lsn` of one lookup in ten | The job's newest commit, as before; corrections do not advance it | Otherwise a tenth of all lookups would wait for the log delay of 50 ms |
| The read of a correction | Reported apart from the lookups, like that of a changed partition | It waits for the log delay by design |
| "At any rate" of the warm-up | Closed loop with 8 queries for each replica, without reports, then a pause of 1 s. It ends after 540 s, and the report then says how many queries are missing | The servers keep their request limit on the `fast` store, so 10 million queries at 0.1 to 0.15 requests need 340 to 500 s |
| "Every minute", "every 10 s" | The worst window that starts at any second | Stricter than aligned windows |
| "Refused once" | Any retry, a refused duplicate, or an arrival beyond 200,000 queries in progress, which counts with a wait of 30 s | |
| "Reads on demand for each query" | GET and HEAD requests of all servers, less the replicas' hedges and fill, for each answered query | The older `demand_requests_per_query` includes the corrections' PUTs, and falls when queries are refused |
| A frozen zone "returns with empty disks" | Its processes are killed after the outage, and new ones start | Writers leave the frozen primary after 10 s, so the job continues during the outage |
| An overloaded server | The peak continues for up to 60 s while a job, an export or the outage does, and that time counts | A slow job must not move its fault out of the measurement |
| `--scale` | Scales the four rates and the request limit, but not the data or the warm-up's query count | The hit rate depends on those. The warm-up then needs a longer `--warm-up` |

With `--scale 0.05`, the lookups' median rose to 3 s when the zone returned. The returning candidate makes 2,200 PUTs
at its start, which is 13 s of that limit. Below a scale of 1 it therefore returns after the run. At full scale it
returns with its zone.

## Checking answers beside concurrent corrections

The checker knew a table's versions as a list, because the job commits them in a planned order. Corrections
commit in an order that only their LSNs reveal, and one report covers hundreds of them.

| Option | Result |
|---|---|
| Commit one correction at a time for each table | Rejected: 2.6/s on `s3`, and it would hide lock waits |
| Make corrections cancel out in the totals | Rejected: a report could not show a stale state |
| Try every subset of the submitted corrections on arrival | Rejected: exponential for reports, and it accepts states that never existed |
| Keep each affected answer, and check it after the run | Chosen. Sorted by LSN, n corrections give n + 1 states. The search starts at the replica's known position, so it usually computes one or two |

A correction whose acknowledgement was lost has bounds instead of an LSN, and only those are tried in
subsets. A correction counts as submitted when its COMMIT is sent, so a read of an open transaction is
wrong too. An export is reduced to a sum of row hashes as it arrives, and its expected value is computed after the run.

## The client's CPU time

One thread sent 6,750 queries/s of the peak's mix, which is its share at full size, to three replicas with 14 months.
The machine had a load average of 90 on 32 cores, so the figures are noisy. The variants ran alternately.

| Variant | µs for each query | Result |
|---|---|---|
| First version | 118, 115, 117 | |
| Padded fields of the expected rows written digit by digit, not by fmt | 84, 74, 81 | Kept |
| That, and arrivals started in batches each millisecond | 106, 74, 70 | Dropped: it adds 0.5 ms to each wait |

With two threads and overloaded replicas the three took 78–91, 74–86 and 69–76 µs, so the first gain may be much smaller.
In a profile of the first version, the kernel had 48% (wake-ups and context switches 27%), computing the expected
rows about 13%, and libpq 7%. At 80 µs the full peak takes 4.3 cores. Less would need several queries for each system call, which
separate connections do not allow. The duplicates of a thread now share one timer; that was not measured by itself.

Linux divides the CPU time among sessions first, and each server is one. On a saturated machine the client then gets
the share of one replica. Each phase reports `client_start_delay`, and `--client-nice` raises the share; its gain is not measured.

At 54,000 queries/s against three small replicas of release 2, a run with 27 s of load ended after 62 s with 1 GB of memory,
a complete report, 90% refused and no wrong answer.

## A compiler fault

GCC 14.3 evaluated the unselected branch of `co_await sleep_for(queue.empty() ? a : queue.front()->b + c)`, and
the first run crashed. The conditional expression now has a statement of its own.
