# X04: Checks that tolerated too much

- State: fixed
- Test: `tests/cluster/test_client_connection.py::test_fast_pipeline_shares_packets_among_its_replies`

**Found by** a model-run review of the tests and their history.

**Symptom.** The checks below could pass with the defect that they exist to find.

**Cause.** Most were loosened after a failing run.

**Fix.**

| Tolerance | What was wrong | Now |
|---|---|---|
| `test_minio.py`: half of all queries refused | The test | No refusal |
| `test_sql_differential.py`: a fifth refused with 0A000 | The test | It lists the refused queries and writes, and has the exact count of refused regular expressions |
| `test_portal_queries.py`: the general engine refuses or exceeds 500 ms for three quarters of the queries | The test | No timeout. It lists the 5 refused queries, and the other 390 must equal PostgreSQL's results, 8 slow ones on reduced tables |
| Packet sharing: three packets in each millisecond, and no sanitizer | The server: a background write also sent later replies, ahead of their timer. Under TSan it sent 2.4 packets in each millisecond, and now sends 0.6 | One packet for each millisecond and one for each batch, in every build |
| Damaged pieces: any number of passes until one reads nothing from the store | The test: other caches answer instead of a damaged piece, so such a pass showed no repair | It empties those caches, waits until the files equal the other owner's, and allows one pass |
| Cleanup with an exhausted budget: 53200 instead of 57014 | The test filled the budget while the statement was still allocating | It waits for the last allocation, and requires 57014 |
| Costly binding: no sanitizer | Not reproduced: under TSan the I/O threads take less than 1% of the CPU time, against a limit of 50% | It runs in every build |
| `race:~shared_target_executor` | TSan does not model Asio's fence | Sanitizer builds decrement the count with acquire-release order. No rule |
| `leak:fenceline::Event::wait` in every program | Three unit test programs and the store emulator stop event loops that have waiting tasks | The other unit tests run without the rule |

`race:libfenceline_duckdb.so` hid every race in our scans and functions. `race_top` cannot replace it,
because both accesses of its false reports are in our code. We built DuckDB with instrumented atomic
operations, and ran the cluster tests without the rule, those of the engine twice, at a load of 45 to 120
on 32 cores. There was no report. A race planted in `pg_sleep` was reported, and was hidden by the rule.
The TSan build now uses that library, and has no such rule.

These tolerances remain:

- The leak rule applies to the programs that pytest starts. A server ends with `_Exit`, so LeakSanitizer
  never checks it, with or without the rule.
- `test_pool_failover.py` allows 20 block reads, since an owner that misses a probe is bypassed by design.

**Cost.** `make sanitize` builds DuckDB a second time, which took 38 CPU minutes on a loaded machine.
