# One request limit for users, uploads and partitions, and a circuit breaker

This extends [request-quota.md](request-quota.md). **All figures are simulated** unless marked: `tests/unit/object_store/fair_quota_test.cpp` runs
the production classes in virtual time, with 40 replicas, a limit of 3,500 and one seed, and prints them. The *portal* has 18,000 statements/s and
1,560 misses/s. No benchmark has measured these changes on a full cluster.

## The problem

Model-run tests of release 4 on real servers found:

| Case | Result | Cause |
|---|---|---|
| Another user reads old months | The portal's p99 is 0.7 to 3 s | One bucket for all users, in which each retry is a new chance |
| The store closes connections | Cached lookups wait 10 s for a connection | Each miss holds one for up to 7 s |
| Four connections load 2,000 partitions each | 3 to 23% of the misses are refused | Uploads take no quota |
| A zone reaches only the store | 4,400 requests/s; the lease is throttled | Each side assumes the whole limit |
| The store's limit falls to a third | A third of the requests get 503 | The limit never falls |

## Users

| Option | Result |
|---|---|
| Equal shares | Not built. Beside two bulk readers the portal would get 1,100 of its 1,560 |
| Each server decides | Not built. An owner sees 39 of the portal's misses/s, and none of their statements |
| Protect the demand that was there first | Not built. A new primary has no history, and a long export would become protected |
| A bucket for every user at all times | Not built. It refuses bursts that the store could take, as release 2 did |
| **Limit only the users that exceed their share, once the lookups do not fit** | Chosen |

Servers report each user's reads and answered statements. A user with more than 0.25 reads for each statement is a bulk reader. That threshold is absolute:
relative to the cheapest user, a health check would make the portal one. Only distinct reads count, or a portal that retries would stay one.
Within a kind, the weight of statements for each read softens the threshold. `UserDemand::priority_weight` is the hook for a priority of roles.

Whom to limit is decided without the primary's debt. The first 200 ms of a flood can cause a debt that halves the available rate, which would limit the portal too.

Requests/s from 6 to 9 s after the start. The p99 is calculated for independent reads with a median of 30 and a p99 of 100 ms.

| Beside the portal | Its refusals | Its hedged misses | p99, ms | Bulk reads | 503s in the first 3 s |
|---|---|---|---|---|---|
| Nothing | 0 | 98% | 37 | | 0 |
| 500 connections, and no read has a user, as in release 4 | 4,280 attempts/s | 0 | | 1,822 | 300 |
| 1 user with 500 connections | 0 | 75% | 42 | 646 | 0 |
| 2 users with 250 each | 0 | 71% | 43 | 316, 318 | 0 |
| 10 users with 100 each | 0 | 71% | 43 | 60 to 64 each | 3,500 |
| 100 users with 5 each | 0 | 71% | 43 | About 4 each | 0 |
| 2 users, on 1,000 replicas | 0 | 54% (84% alone) | 46 | 287, 286 | 730 |
| 1 user with 80 connections, whose demand fits while it is refused; mean of 25 s | 0 | 61% | 45 | 719 | 0 |
| 1 user that adds 3,000 cached statements/s | 0 | 45% | 48 | 1,068 | 0 |
| The same with 20,000 | 0 | 0 | 56 | 1,681 | 0 |
| 2 users; the primary is lost for 4 s, and misses rise to 2,500 | 0 | 0 to 8% | | 360 to 530 | 0 |

A user that runs alone gets 3,180 to 3,410. Queries over 120 months by an occasional user are not refused beside ten bulk readers.

## Uploads

They queue in order on the primary, with a floor of 20%, and share a quarter of what lookups leave. A ticket, and not a computed wait, lets each new grant
shorten the queue. Beside the portal, 320 concurrent uploads get 955/s, with 47% of the misses hedged and no refusal or 503. Alone they get 3,325, and in an overload 700.
Waiting uploads do not raise the limit, because that ends in 503s.

## Partitions

The primary cannot tell a frozen server from one that is cut off, because replicas write nothing. It can tell both from a process that has ended, whose connection closes.
So it reserves 90% of an equal share for each *silent* server, for two minutes. A majority takes that only from optional requests, since a frozen zone's misses
move to the others. A follower that sees the lease renewed without heartbeats keeps to 80% of an equal share. Less would refuse the portal when only the primary is cut off.

| Cut off | Misses offered with the primary; without | Answered | All requests | 503s in the first 4 s; later |
|---|---|---|---|---|
| 13 replicas | 1,400; 2,500 | All; 888 | 3,204 | 123; 0 |
| 27 replicas | 2,500; 1,400 | 1,381; all | 2,796 | 0; 0 |
| 39 replicas | 40; 1,560 | All; all | 1,674 | 0; 0 |

The first version of the second row failed: the refusals on the primary's side raised the limit, and the store throttled 168 requests/s. The limit now rises only while all servers report.

## A lower real limit

Setting the limit to the accepted rate would spiral down on a store that throttles a share of the requests at any rate. So `StoreCapacity` lowers only optional requests,
and gives up if 503s continue for 4 s. With a real limit of 1,750, 1,000 misses/s and scans, the store answers 1,740/s and throttles 17/s, and 0.1% of the misses are refused.
With 5% of random 503s, hedges fall to about half for 3 s, once.

## The circuit breaker

| Option | Result |
|---|---|
| Open when `StallDetector` reports a stall | Not built. It fires after 300 ms without an answer, also for one slow object or a slow store. That suits routing, but not refusals |
| Bound the reads that may wait | Not built. A healthy query over 120 months would exceed any bound that helps a pool of 8 connections |
| **Check another key while reads wait, and open after 1.2 s of unanswered checks** | Chosen. In 100,000 serial reads each, it stays closed for cold objects and at ten times S3's latency |

It also ends the reads that are waiting, or the first 0.2 s of misses would hold all 8 connections for 4 to 7 s. Its error is kUnavailable and not kThrottled,
so that peers still route around a single server that has lost the store.

## Limits

- A bulk reader that shares the portal's role is the portal. One whose reads fit the limit is not limited, and can take all hedges. So can one with as many cached statements as the portal.
- In the first 3 s of a flood the portal has no hedges, while the debt is repaid. A flood of 1,000 connections exceeds the store's burst before the first grant arrives.
- Reads of one extent share a request, which has the first caller's user. A refusal of that user fails the others too.
- A server needs two polls of the lease to notice a cut, and the store can throttle until then. A new primary does not know the servers that were silent before its term.
- A frozen zone costs about 1,000 hedges and fills/s for two minutes.
- Lookups that exceed the real limit by themselves still back off on each server alone, and the floors are shares of the configured limit.
- The breaker ignores a failure of single objects.
