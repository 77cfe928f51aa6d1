# F014: Some tests failed only now and then

- State: fixed
- Test: None: the failures showed only in repeated runs of the whole suite

Found by CI, which refused two commits for one test each. One failure under ThreadSanitizer beside lint was never explained ([ci-stages.md](../ci-stages.md)).

**Causes.** One was the race of [F015](bug-F015-commit-fault-hits-intent.md). The search below found another: ThreadSanitizer symbolizes a report before it
suppresses it, and `llvm-symbolizer` then warns on the standard error of the program. Such a report in an uninstrumented library occurs only now and then, and failed
a test that requires an empty standard error.

**Fix.** `scripts/run-sanitized-tests` sends the symbolizer's warnings to a file. No test changed.

**Search.** The suites ran beside builds and other load on 32 cores, without a change of any limit.

| Suite | Commit | Load average | Passed | Failed |
|---|---|---|---|---|
| pytest, 4 workers | `b35f3fca` | 30 to 75 | 3,500 | 0 |
| `make test` | `43c9f8a3` | 100 to 160 | 3,707 | 0 |
| On MinIO | `43c9f8a3` | 100 to 160 | 2,650 | 0 |
| ThreadSanitizer, beside the release suite | `2d0e8d5b` | 20 to 70 | 3,489 | 1 |

Whether the unexplained failure had that cause is not known, and few runs cannot exclude other rare failures.
