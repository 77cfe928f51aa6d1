# Failures, slow replicas and moves

## Problem

On 40 machines, release 1's p99 reached 30 s when a zone was killed, 13 s when 13 replicas joined, and 3 s
while one replica had no store. Two copies did not end that. A lookup whose owner failed read the store
instead of the other copy, a frozen owner cost 100 ms first, and a new owner served its range before it had it.

## Routing

| Decision | Why |
|---|---|
| Hedge only data with two copies, or at a stalled owner | One in 20 lookups waits for the store. A hedge by time alone would repeat those reads |
| The delay converges to where 1% of the requests are late *and still won by the first owner* | A plain p99 rises when a replica is slow, which is when it must not |
| A replica reports its own stalls in every reply | Each pair of 40 replicas exchanges 10 requests a second, of which 0.5 miss. An asker would need many seconds to see that one peer lacks the store; the peer sees 22 misses a second |
| A stalled owner stays in use for its cached data, and races with the next member | In a store outage every replica is stalled, and cached queries must continue. Failing fast or bypassing would end them |
| A late probe reply does not end a bypass | A peer behind a slow network alternated between both states |
| A replica reports that it is loading | A restarted owner lacks the months of the last job, and a new second owner lacks its manifest sections. Both read the store although the other copy had everything |

## Moves

The planner's result is a target. The published plan lists present and next owners, and switches a range when
the next owners report it complete.

| Option | Why not |
|---|---|
| The new owner serves at once, and forwards misses to the previous one | Every read path needs the forwarding, manifest sections too, and the previous owner does not know when it may evict |
| Limit the rate of moves (1 GB/s, as before) | It only bounds the misses, and a join of 13 replicas takes hours. The limit is now 4 GB/s, for space |
| Copy the demand-filled cache too | In the simulation, an empty one costs nothing measurable at 250 TB. Small pools, which are mostly demand-filled, still miss after a join |
| The primary remembers drains | A takeover forgets them. The replica remembers instead, and a restart undoes its drain |

## What failed

The runs on one machine had 15 replicas at 2,700 queries/s and 525 store requests/s, on a machine with a load of
50 to 140 on 32 cores. Each figure is one run, so they show causes and not performance.

- **The quota of a lost zone.** With the primary in it, nobody divides the quota for 3 s. Lookups were refused 300
  times a second while hedges still took 140 tokens. Giving those tokens to lookups took the worst second of a
  killed zone in `large-partitions` from 745 to 54 ms after the job, and from 3,000 to 129 ms in it. A later run with the refill
  off had 1,264 ms again.
- **Giving them to any fill first.** In `pinebrook`, 16 KB pieces took 50 to 90 tokens a second from lookups. Only
  requests above 128 KiB come first now.
- **A survivor as second owner.** When a zone's grace period ended, the plan fell to one copy, and a survivor whose range
  was moving evicted the blocks that it served. The simulated pool held 70% of the popular data instead of 98%.
- **Handing over directly after a takeover.** A new primary sends its member list after 5 s, so readers could not reach
  the new owner (seed 612).
- **One liveness time for both connections.** Replies to scans hid a blocked lookup connection (seed 350).
- **Waiting for staged data on a slow disk**, for 2.6 s. A lookup now leaves a stalled provisional owner.
- **`pinebrook` on one machine.** Its job was not scaled with the store's limit, and lookups were refused without any fault
  (worst second 127 ms). With faults, the worst second was 0.2 to 2.6 s, and 6.8 s in a join whose pool was still
  refilling before it. The job is scaled now, and those runs were not repeated.
- **Logins on the client's I/O threads.** When a zone returns, the p50 of all replicas rises to the same 0.1 to 1 s as the p99.
  SCRAM in `fenceline-bench` is the likely cause, and now has its own threads; no run has confirmed that.
- **Wrong guess: a returning zone misses.** The 7 s spike was the restarted candidate's check of the store, whose
  2,200 writes exceed a scaled-down limit. The 503s then cut every replica's quota to a tenth for 6 s.

## 250 TB, simulated

`fenceline-capacity-simulator SCENARIO`, one seed. It does not model hedges between peers, or the loading flag.
A healthy pool has a p99 of 35 ms and 0.064 requests per query.

| Scenario | Refused | Highest p99; requests per query | Duration |
|---|---|---|---|
| `lost-replica` | None | 35 ms; 0.064 | Copies restored 20 min after the loss, the grace period included |
| `lost-zone`, in the grace period, also with `--no-refill` | None | 36 ms; 0.068 | |
| `lost-zone`, after it | 48 in a million for 2 min, then at most 5 | 42 ms; 0.087 | 0.070 after 40 min |
| `join` of 13 to 27, also with `--no-refill` | None | 35 ms; 0.062 | 100 min for 28 TB, at 512 MiB/s for each |
| `drain` | None | 35 ms; 0.063 | 55 min |
| `rolling-restart`, 30 s each | None | 35 ms; 0.064 | |

## 1,000 replicas, simulated

| Pool | Healthy | A zone lost |
|---|---|---|
| 80 GB each: the same 80 TB | 446 in a million refused; p99 42 ms | 40 in a million; 42 ms |
| 2 TB each: two copies of everything | No miss | 11 in a million refused |

**The division of the quota limits it first.** Each replica gets 3 requests a second and a burst of 3, so one lookup over 12 cold
months is refused while two thirds of the limit are idle. The remedy would be a burst that does not shrink with the number of replicas.
The planner is not the limit: a plan has 484 KB, and took 0.75 to 2.9 s on the loaded machine. The simulation has no
connections; each replica would hold up to 4,000.

## Open

- Staged data has one copy. A zone that is lost during a job of `large-partitions` takes a third of the hottest months,
  and lookups are refused for 1 to 3 s. Two staged copies would take a fifth of the benchmark's pool in every job.
- The quota of a zone that is lost with the primary stays unused until the takeover.
- After a zone's grace period, the pool gives up its second copies, and loads the lost single ones from the store.
