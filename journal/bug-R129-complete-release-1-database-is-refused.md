# R129: A complete release 1 database is refused after a failed commit

- State: open
- Test: None
- Known issue: If a commit of release 1 failed or stalled before `SIGTERM`, `verify` and `reincarnate` can report that the log lacks a transaction, although nothing is missing. If the copy has every key of the original, `--accept-loss-at-lsn` loses nothing.

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` exits with status 1 on the original bucket.

**Cause.** The checks of R92 and R125 count the table version of that commit as evidence of a missing slot. By reading,
an older open transaction keeps `may_be_open` true for an aborted one.

**Fix.** None was tried.
