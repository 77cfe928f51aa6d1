# B302: With a low request limit, the uploads of many concurrent loads outlast the commit timeout, and unrelated commits fail with 40001 too

- State: open
- Test: None yet
- Priority: 3
- Workaround: Run fewer loads at once, or raise `--store-request-limit`.

**Found by** a model-run test.

**Symptom.** With a limit of 50 and eight connections that each load many small partitions, nothing committed for about 100 s, not even an `INSERT` of one row. Four such connections succeed.
Release 4 did not limit uploads. At the default limit, it takes about 80 concurrent loads beside a full load of lookups (calculated).

**Cause (read).** All transactions share one queue, each with up to 256 uploads, and the commit timeout of 30 s includes that wait. The uploads of an aborted transaction stay queued.

**To try.** Serve the transactions in turn, limit each to about a second of the upload rate, and drop its queued uploads when it aborts.
