# R61: A live copy of release 1 lacked old commits

- State: fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp`
- Change: `verify` and `reincarnate` refuse a live copy of a release 1 database whose objects show commits that its log lacks.
- Upgrade: Stop a primary of release 1 with `SIGTERM` before you copy its database.

**Found by** a model-run test of the operator's tools.

**Symptom.** A copy in the documented order was accepted without a table that was committed before it began.

**Cause.** Release 1 deletes slots at each checkpoint, and records no slot in `lease`.

**Fix.** With a lease of release 1 that nobody renews (since R92, also a released one), a listed table version of a transaction that
the log does not know counts as a possible loss. A copy whose missing commits all drop tables, or whose listing of
`objects/` also omits them, has no such evidence; the documented procedure therefore stops the primary.

**Cost.** A complete live copy of release 1 with commits during the copy needs `--accept-loss-at-lsn`. So does its
bucket after a crash between the upload of a version and its INTENT; `serve` accepts that bucket.
