# R128: An outdated `--accept-loss-at-lsn` selects an earlier state

- State: open
- Known issue: If you restore snapshots after a refusal of `reincarnate`, its `--accept-loss-at-lsn` still selects the earlier state, and discards commits that have become recoverable. After restoring any key, run `reincarnate` without the option and use the new value.

**Found by** a model-run test of the operator's tools.

**Symptom.** `reincarnate` continued from lsn=10 with 8 of 60 rows, and did not mention lsn=63.

**Cause.** The value that selects an alternative does not depend on which other states exist.
