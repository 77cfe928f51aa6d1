# L23: `FENCELINE_INDEX_SUMMARY_INTERVAL` was ignored

- State: fixed
- Test: None: release 3 removed the earlier option name, and its test

**Found by** a model-run test of the upgrade.

**Symptom.** Release 1's variable had no effect, although `--index-summary-interval` had.

**Cause.** Only an option's first name had a variable, and that is now `--migration-interval`.

**Fix.** Each name has one.

**Cost.** None.
