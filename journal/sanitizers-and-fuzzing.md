# Sanitizers and fuzzing

## Problem

The server is C++ with coroutines on several threads, and parses bytes from clients, peers and the
store with its own code. A use after free or a data race rarely fails an ordinary test. DuckDB,
Arrow, protobuf and absl come as shared libraries without instrumentation.

## Choices

| Choice | Reason | Cost |
|---|---|---|
| Clang, while the release uses GCC | libFuzzer needs it, so the fuzzers share `build-asan`: two builds instead of three | A lifetime bug that only GCC's coroutine lowering has is not seen |
| A precompiled header of Asio, absl and protobuf | Nearly every file includes them | ccache does not serve these builds |
| absl's sanitizer macros are undefined | They add fields to hash tables, and poison memory that the library then uses | No detection of invalidated iterators |
| Asio's recycling of frames is off | A recycled frame hides a use after free | |
| Reports go to a directory that must stay empty | No test examines the exit status of the store emulator or of a killed server | |
| Stored objects are generated field by field | A mutation of their bytes never passes the checksum | |
| `pattern_fuzzer` runs SQL functions in DuckDB | The parsers of templates and regular expressions are reachable only as functions | No leak check: the leak detector cannot see into DuckDB's allocator |

`make sanitize` leaves out the tests marked `uninstrumented`, which depend on timeouts or on memory size,
and the 5,000 simulator seeds, which take 115 s under ASan. At first it also left out `tests/faults`, on the
guess that instrumented servers would lose their leases. They do not: all 150 tests passed unchanged, in
121 s under ASan and 139 s under TSan.

## False reports of ThreadSanitizer

All come from synchronization inside a library, which it cannot see:

- DuckDB ends a query after atomic counters say that its tasks are done. The destructor of our
  scan state then seems to race with the last read. A rule for DuckDB would also hide the races of our
  scans and SQL functions, so the TSan build compiles DuckDB with instrumented atomic operations.
- Arrow's allocator hands one thread's freed buffer to another. The tests select its `system` pool.
- OpenSSL publishes its algorithm table by read-copy-update.
- spdlog creates its registry in a function-local static.

There is no rule for libstdc++: it is at the bottom of every thread's stack, and would hide
everything.

## Reproducible fuzzing

`make fuzz` fixes the seed, the run count and the order of the seed inputs. Addresses must not
influence the search either, so comparison operands are not used for mutation, and the programs are
not position-independent, because absl seeds its hashes with an address. Repeated runs then end with
the same coverage and corpus size. A change to a parser changes the inputs, so it can expose an older bug.

One longer search for each fuzzer, of 75 s to 420 s, ran between 0.6 and 7.5 million inputs.
Four fuzzers came later: column chunks, CSV imports, VALUES lists, and patterns. A second search of all
eleven, of 240 s to 300 s each, ran between 83,000 (imports, which write files) and 5.9 million inputs,
and found nothing.

## Bugs found

The sanitizers have reported one defect, in 1 of 20 runs of a unit test: a canceled timer kept a peer
channel alive on the loop that it had left, beyond the destruction of its new loop. Each bug below
violated a property that a fuzzer asserts, or was seen while writing such a property.

| Property | Bug |
|---|---|
| The rows of a COPY do not depend on where its messages end | A binary COPY was refused if its header extension had not arrived whole |
| The same, seen by reading | A second binary end marker was an error within a chunk, but accepted at the start of the next |
| Every accepted value is read back from both output formats | A `"char"` kept its whole input text, and was sent in the binary format with a size other than one byte |
| The same | An array of `timestamptz` was written in UTC or in the zone of its input, not in that of the session |
| Each quota is within the request limit | One follower's report of a negative or NaN demand spoiled the quotas of all servers |


## Suspended tasks and Asio's fence

The fill, the staging and the losing request of a hedge are suspended when a unit test stops its event loop. Such a task and its
`Event::Waiter` own each other, so LeakSanitizer reported them in three test programs and in the emulator. Destroying them with the
loop would run destructors that use objects which are already gone. The suppression names `Event::wait`, because Asio recycles
coroutine frames and their allocation stacks do not identify the task. The cost is that the check finds no task that never ends in those programs.

ThreadSanitizer does not model the fence with which Asio releases a shared executor, and reported 93 races once statements had one.
Sanitizer builds therefore decrement its reference count with acquire-release order. The same run found one real defect: the failover simulation destroyed a host before its channels.
