# F012: The test of a lost replica accepted a temporary miss

- State: fixed
- Test: `tests/cluster/test_staged_data.py::test_lost_replica_causes_no_store_reads_of_exchanged_data`

**Found by** a model-run review of `20fd99ae`.

**Symptom.** The test denied the store, but repeated its lookups after 40001, and no longer counted requests.

**Fix.** Each lookup must succeed at once, and the replicas must not request any of the new objects: for a killed and a frozen replica, and until the staged copies are released.
As before that commit, the sanitizers leave it out, because a survivor that is silent for 100 ms is bypassed by design.

**What the count showed.** With all data objects counted, 12 of 44 runs failed. In the 16 runs that counted by key, each request was the fill's, for one block of 447 bytes: the row that the test
now puts into the partition first, and that the exchange moves to the table `staging`. That table has other owners. The original test had no such object, so the count omits it, and covers the same objects as then.
No lookup failed in those runs. The final test passed 20 of 20 runs on the unchanged programs, with a load average of 70 on 32 cores.

**Cost.** None.

**Determinism.** A stall of 100 ms of the machine or of a survivor still failed the test. Its replicas now read a monotonic clock that the test drives (`tests/support/driven_clock.py`).
It follows real time, but advances by at most 5 ms until each survivor has answered a query, on the thread that also answers its peers. The timeouts and assertions are unchanged.
A longer probe timeout was rejected, because a frozen replica would then never be bypassed. A single disk read that stalls for 100 ms can still cause a store read.
