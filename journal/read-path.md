# The context of a read, and the request to an owner

## Problem

A read had only a class and a deadline, and a request to an owner only a class. So nothing could be fair between users, an owner gave every request a fresh 3 s,
a lost hedge ran to its end, and nobody could tell where a slow statement had waited. Every request also started a task on the owner, although most need no wait.

## The context

`ReadContext` is a value with the class, the deadline, the user, the spare attempts and a pointer to a `ReadAccount`. `RequestOptions` is its other name.

| Where | Source of the user and the account |
|---|---|
| A lookup, a write, a definition | The session's `Interruption`, through `CacheReader::make_context` |
| The general engine and `COPY TO`, whose reads can outlive the statement | A copy in their `CacheReader` |
| An owner | The request's header, and a new account whose costs go into the reply |
| A read that several callers share | The first caller's user, and an account that each caller copies when its wait ends |

The user is the one that logged in, so `SET ROLE` does not change it. If the quota refuses a shared read, a caller of another user repeats it as its own.

**Spare attempts** start at 2. A request to a second owner has one fewer, and passes that on. With 1, the second owner of a fragment could not hedge its
own request for a row group, which goes to the first owner: the very server that was slow.

### Counting waits

| Option | Outcome |
|---|---|
| Add the waits of all reads | Twelve concurrent misses of 30 ms would report 360 ms |
| Count the reads that are waiting, by reason | An owner's reasons are known only when its reply arrives |
| **Record each wait at its end, and count only the part after the latest recorded end** | Chosen. The sum never exceeds the elapsed time, and an inner wait keeps its reason |

It counts too little if a long wait encloses a short one that started later. The account belongs to the session, so a statement allocates nothing for it,
and a wait that began before the previous ReadyForQuery is dropped. A statement that is canceled during a local read does not report that last wait.

## The request

`peer_codec.h` has the format, whose fields have fixed sizes.

- **A canceled request still gets a reply.** Dropping the wait at the asker would be simpler, but only that wait detects a silent owner. A frozen owner would then lose every race, and never be bypassed.
- **Cancellation stops the next read, not a shared one in progress.** Its result enters the cache, so a statement with a short timeout still makes progress when it is repeated.
- **The remaining time alone does not reveal an expired request,** because the request waits in the kernel, before the owner reads a clock. The header therefore has the sender's monotonic time, and
  `QueueingDelayEstimator` subtracts the lowest one-way delay of the last two seconds. That is also the `queue` wait. After a jump of a clock, an owner refuses for at most 2 s, and the asker evaluates itself.
  A queue that stands for longer becomes the baseline, so shedding by queueing delay will need a longer period.
- A local evaluation gets no deadline, and is abandoned instead. The deadline of an open cursor moves, and its read would otherwise fail with 40001.

## The owner

A handler returns a `PeerAnswer`: the result, or a task. A fragment and an index probe are plain functions that list what they lack, and only those inputs continue in a task.
With a shared limit, the owner reads resident inputs in order until it has enough rows, and consults key counts only after a miss. Probes are records, like fragments.

The owner's result cache stays. Without a disk, or for data that is not resident, it is the only form in which an owner keeps rows.

## Persistent reads

After each message, `async_read_some` made a second `recv` to find the socket empty. Omitting it is safe only if the end of the stream cannot hide behind the data of the same edge.

| Option | Outcome |
|---|---|
| Asio's `reset_edge_on_partial_read` | Applies to all sockets of a loop, and misses that end |
| `EPOLLRDHUP`, or level triggering | Asio owns the registration, and passes no events to an operation |
| The prototype's callback within the reactor | Misses that end, and holds the descriptor's mutex while it takes the channel's, which closing takes in the other order |
| **Two reactor operations that take turns, with `TCP_INQ`** | Chosen. `TCP_INQ` counts a FIN as input. It does not count a reset, which a wait for errors notices |

It uses `asio::detail::reactor_op`, so check it when Boost changes. `persistent_read_test.cpp` has both races.

The thread's CPU clock is now read once in a millisecond instead of once in 200 µs. Reading it only after a long iteration does not work: an iteration includes `epoll_wait`, and the reading needs a recent predecessor.
A handler of 1 to 2 ms can now go unreported.

## Measurements

One replica asks and another owns a resident table of four partitions, each with two I/O threads. One client sends prepared lookups of distinct keys, so no result cache hits.
Each figure is for one lookup, release 4 → now, from one run: 1,000 lookups under `perf stat`, and 300 with one server under callgrind. The machine was overloaded, so no time was measured.

| Lookup | System calls of both servers' I/O threads | Owner: instructions | Owner: allocations | Asker: instructions | Asker: allocations |
|---|---|---|---|---|---|
| 10 rows by key | 20.7 → 14.7 | 58,800 → 54,700 | 37 → 30 | 79,400 → 78,600 | 83 → 78 |
| 10 rows by index | 33.7 → 25.7 | 102,300 → 84,400 | 81 → 40 | 121,500 → 125,300 | 115 → 120 |
| Totals of four partitions | 24.5 → 17.7 | 152,100 → 151,700 | 123 → 123 | 83,000 → 85,900 | 84 → 87 |
| The latest 15 rows | 21.6 → 16.0 | 113,300 → 93,000 | 82 → 55 | 102,700 → 105,000 | 109 → 110 |

- For the first row, persistent reads save 1.9 reads and 1.1 calls of `epoll_wait`, and the CPU clock 2.1 calls. The clock's share depends on the load.
- The accounts, the headers and the histograms take about 1,500 of that lookup's 133,000 user instructions.
- The totals did not gain, and the asker lost up to 3%. Callgrind slows a server enough to end its time slice and to pass the hedge delay, which both start a task. That is the likely cause, and is not confirmed.
- Decoding is 42% of the former owner's instructions, and TLS 21%. Neither has changed, so most of the prototype's gain is still ahead.

## What remains

1. One request for fragments and probes, the owner's index from a manifest to its open pieces, and buffers for each thread. `SliceEvaluator` still allocates for each column that selects rows.
2. `OwnerAccess`, with routes on `PartitionPage`, in place of `FragmentDispatcher` and `ProbeDispatcher`. Then `call_peer`, `PeerLoad` and `RoutingTable`, and channels for each thread.
3. A resumable `Execution` that the client socket's callback drives, and persistent reads of client sockets.
4. Waits for `ScanSlots`, for `MemoryQueue` and for a scan's disk reads; the waits in `EXPLAIN ANALYZE`; cancellation of a scan's requests.
