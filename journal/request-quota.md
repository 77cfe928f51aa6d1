# Lookups borrow from the cluster's limit

This replaces the division of [admission.md](admission.md) and [hedging.md](hedging.md).

## The problem

Release 2 gave each server a share, and refused what exceeded it. The cluster was then refusing while the store was idle:

| Symptom | Cause |
|---|---|
| A cold 12-month query is refused 10 times of 10 on 1,000 replicas | A server's burst was the limit divided by the servers, or 3 |
| After the loss of a zone with the primary, 9 replicas made 530 to 650 requests/s of 787, and refused up to 4,000 reads/s | Nobody divided the shares of the lost servers again |
| N14: an `UPDATE` fails after 30 s | The primary's scans ranked below the replicas' lookups |
| N15: `latest` makes the store throttle | Only the primary's log reads were counted |
| N16: no report runs without a primary | A grant never expired |
| The only server of a cluster refused a writer with `quota=1` | Before its first grant a server had 2% of the limit, and a larger burst started empty |

## Options

| Design | Result |
|---|---|
| A burst of 128 for each server, repaid from its own rate | Not built. At 3 requests/s, one 120-month query empties it for 40 s, and a replica that gets half of the misses is still refused |
| Ask the primary for each token | Not built: a round trip for each miss, and nothing without a primary |
| **One account on the primary, and lookups that borrow** | Chosen. Servers report what they sent. Lookups need no token until the account says that they are past the limit |

The primary keeps two debts against the limit. That of all requests lowers the next grants, and so falls on hedges, the
fill and scans. Only that of lookups and guaranteed requests can start an overload. With a single debt, a burst of hedges
would refuse lookups. On each server, lookups and hedges share one bucket, which lookups overdraw. That replaced the
lending, the shortage test and six fill levels.

The store's 1 s of burst pays for the control delay: 0.25 s before an overload starts, and 0.5 s more at three times the limit.

## Simulation

`tests/unit/object_store/quota_simulation.cpp` runs the production classes in virtual time, with a limit of 3,500. Requests/s:

| Load | 40 replicas | 1,000 replicas |
|---|---|---|
| 36 random phases below the limit: up to 2,900 misses on one replica, 120-month queries, every paced class, with and without a primary | None refused or delayed | The same |
| A zone and the primary are lost, and misses rise from 1,100 to 2,900 | None refused; no 503 | The same |
| 1,100 misses: first and second duplicates | 1,098 and 881 | 1,014 and 0 |
| The same with the fill on 40 replicas: first duplicates; fill | 1,080; 1,136 (before: 1,102; 476) | 938; 854 |
| 3,000 misses, and `latest` on every replica: refused; log reads | 0; 295 | 0; 400 |
| 10,500 misses with retries: answered | 3,279 (before: 2,975) | 3,313 |
| Refusals after that overload end within | 4 s | 8 s |
| The same overload: the primary's scans | 691 (before: 0) | 691 |

## What failed on the way

| Attempt | Result |
|---|---|
| A grant lasts 1 s, and without one the first 503 limits lookups | When the primary died just as misses rose, scans kept their 2,000/s. The store throttled 13 requests/s, and the busy replica then refused 1,500/s. Now a grant lasts 0.5 s, the first 503s stop only optional requests, and without a grant a paced request pays three spare tokens |
| Hedges' quota spread by total demand | A scanning replica took it, and only 82% of the misses were hedged |
| The debt is repaid within 2 s in an overload too | Useful work fell to 82% of the limit, and to 68% in the pool simulator. It now takes 16 s there |

## Limits

- Without a primary, only the store can show an overload. At three times the limit it throttled most requests for the first
  second, and then 200 requests/s on 40 replicas.
- An overload ends when the demand fits, retries included. With clients that retry, a load within about 5% of the limit can sustain one.
- 1,000 idle replicas that all start at the same instant can spend more saved tokens than the store's burst. With 3,000
  misses/s and `latest` on each, the 503s and their retries started an overload.
- The duplicates of requests that have stalled for 2 s are still not counted. They have their own budget.
- `latest` still reads the store on each replica. A confirmation by the primary would save those requests, but it changes
  the protocol, and a pass would then depend on the primary.
- S02 is not of this kind: an empty pool's demand is above the limit.
