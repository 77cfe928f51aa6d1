# F014: Some tests failed only now and then

Found by CI, which refused two commits for one test each. One failure under ThreadSanitizer beside lint was never explained ([ci-stages.md](ci-stages.md)).

**Cause.** The one race that was identified is [F015](bug-F015-commit-fault-hits-intent.md), which is fixed.

**Search.** The suites ran beside builds and other load on 32 cores, without a change of any limit.

| Suite | Commit | Load average | Passed | Failed |
|---|---|---|---|---|
| pytest, 4 workers | `b35f3fca` | 30 to 75 | 3,500 | 0 |
| `make test` | `43c9f8a3` | 100 to 160 | 3,707 | 0 |
| On MinIO | `43c9f8a3` | 100 to 160 | 2,650 | 0 |

**State.** Not reproduced. Few runs cannot exclude a rare failure.
