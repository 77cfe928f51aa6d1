# F008: The manual contradicted itself in 29 places

- State: fixed
- Test: None: only the documents changed

Found by a model-run review that compared the pages with each other.

**Cause.** A feature's page described an exception, and the page with the general rule was not rewritten.

**Fix.** Where one page described a bug, the product now keeps the stronger promise. Elsewhere both pages only described, and the general one now links to the exception.

| Subject | Resolution |
|---|---|
| `CREATE INDEX CONCURRENTLY` failed with 25006, "nothing changed" | Fixed: [F005](bug-F005-index-build-reported-no-change.md). The statement and the sequence functions are not transactional, as in PostgreSQL |
| An index build exceeded the memory bound | Fixed: M94 |
| `LOCK TABLE` showed former catalogs | Fixed: F405. Only `fenceline.keep_snapshot` does |
| Late conditional writes | No acknowledged commit is lost, except through [N01](bug-N01-late-conditional-write.md). `guarantees.md` names the two other effects on such a store, which breaks a stated requirement |
| The codes after DDL, and the causes of 57P01 | A refusal that a driver would retry with the same outdated type needs another code than 40001 ([T102](bug-T102-jdbc-retry-declares-old-type.md)) |
| "No query waits for an upload" | It holds for reads. A query that locks rows or draws from a sequence writes |
| "Not serializable across tables" | Row locks also allow write skew within one table. The changelog has the upgrade step |
| Cached reads in a store outage; a cursor's retention; the rewrite of row groups; the list of functions; lookups that name a partition; views of the primary; the takeover's time; a server's disk | The shorter page was incomplete |
| An exchange and foreign keys; `ADD COLUMN` of a generated column; `reincarnate` with a recovery point; the order of `verify`; who may purge; an export of release 2; what a new replica copies | The same |
| How long a deleted value stays, what delays an erasure, and what the cache and `--spill-dir` hold | `history.md` has all of it. Only an erasure removes a value at a known time |

**Promises that release 3 weakened.** Those that described a bug are fixed: a recovered database passes `verify` (F001), and the late writes of F701 to F706.
Row locks, shared commits, history, slices and the checks of imports required the others, and `CHANGELOG.md` has their upgrade steps.

**Test.** None compares prose. `tests/` runs the code blocks of the pages.
