# A review of the protocol's code

A reader who had not written `src/log`, `src/replication` or `src/maintenance` went through them against
the design. It found no schedule that loses an acknowledged commit, deletes a live object or serves an old
version. The defects below lie outside the simulator: they need a large state, or a part that it only
models.

## A large garbage queue stalls the primary

The log state has one garbage batch for each commit of the retention period. That is millions with a long
`--retention`, a pinned snapshot, or deletions that fail. Each snapshot serialized all of them, and hashed
the result for the request's signature, on the thread that renews the lease. A new primary does that
first of all. The queue had no limit, and protobuf ends at 2 GiB.

We added batches of three objects to the snapshot of a stopped cluster, started three candidates with the
default lease, killed the primary, and inserted a row every 100 ms. Each row is one run, on a machine at
load 25.

| Code | Batches | Snapshot | Start of the cluster | Longest gap between commits | Takeovers after the kill |
|---|---|---|---|---|---|
| Before | 3 million | 246 MB | 20 s | 3.0 s | 1 |
| Before | 8 million | 656 MB | 59 s | 9.1 s | 2: the first successor lost its lease |
| After | 3 million | 246 MB | 9 s | 2.0 s | 1 |

A wrong guess: a microbenchmark took 4.6 s to encode 3 million batches, from which we predicted that
successors would depose each other for ever. It used glibc's allocator. The server takes about 1 s, and
the second takeover at 8 million was the last.

| Option | Result |
|---|---|
| Keep batches serialized | 3 million take 389 MB instead of 1,465 MB. Encoding still took 2.6 s in the microbenchmark. Kept |
| Encode and sign on a second thread, from a copy of the state | Chosen. Copies share the queue's chunks, so a copy takes one pointer for 256 batches |
| Store the queue outside the snapshot | It changes the stored format. Not built |
| At a limit, delete garbage early | It breaks the stated retention period, on which a copy of the bucket relies |
| At a limit, refuse commits | Chosen, at 256 MiB. Pinned snapshots stop counting at half of that, so that no replica can stop commits |

## Other defects

| Symptom | Cause | Fix |
|---|---|---|
| While 5% of keys fail in DeleteObjects, a round of 2,000 objects never completes, and later garbage is never deleted | Any failure repeated the whole round, including the keys that were already gone. The simulator's rounds have a few keys, and its faults stop | A deletion resends its failed keys while their number falls, and the next round repeats only failed steps |
| A transaction can miss a commit that was reported as 08007, and still commit: two tables of one name | The rule compared sequences, but the pipeline learns of a transaction through a queue, possibly after that commit. The simulator calls it directly. Found by reading; the window is one turn of the event loop | Each transaction carries the LSN at its beginning |
| `fenceline verify` exits with 0 on a log with a missing slot, or without a fence | It took the gap as the end of the log, and ignored keys under `log/` | It lists the slots first, and reports both |
| `verify` or a read with `read_consistency = 'latest'` fails on a healthy database | A checkpoint deleted the snapshot between the reads of the pointer and of the snapshot | The reader follows the newer pointer |
| Failed writes of slots, checkpoints and the lease are not logged | Only deletions were | A warning for each kind, at most every 10 s |

## Does the simulator notice a missing rule?

Its five planted defects are in a test class. So we also removed one rule at a time from the production
code, and ran seeds 1 to 5,000.

| Removed rule | Failed seeds |
|---|---|
| The intent is durable before its commit | 2,641 |
| A failed deletion is repeated | 1,458 |
| The checkpoint is read after a missing slot | 1,212 |
| The base version is current | 1,093 |
| The retention period | 1,071 |
| A sweep keeps committed transactions | 756 |
| The lease expires | 719 |
| A starting server reads the log to its end | 582 |
| The checkpoint only advances | 227 |
| The lease is timed from the request | 100 |
| A standby waits a whole period | 36 |
| A candidate's epoch exceeds the log's | 10 |
| Isolation from a commit that was reported as unknown | 8 |
| The checkpoint is read after one's own `TAKEOVER` | 7 |
| The checkpoint is read after another's `TAKEOVER` | 0, and 17 of 50,000 |
| Collection waits for the new primary's checkpoint | 0; safety does not need it |

The last two now have unit tests, because the seeds that `ctest` runs would not notice their loss.
