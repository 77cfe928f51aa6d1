# F001: A recovered database could not be verified or backed up for up to 7 days

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_recovered_database_is_verified_and_backed_up_at_once`

Found by a model-run test. After a damaged partition was truncated or its table dropped, `verify` and a first `backup` failed until that version
expired.

**Cause.** The history still references the object, and nothing recorded that the operator had given it up.

**Fix.** `reincarnate` lists the accepted objects in the snapshot. `verify` reports such an object only while a current table references it. The
backup copies it if it is readable again, and omits it otherwise.

**Cost.** A restore of such a version succeeds, and statements that read the lost part fail. While the history references a lost manifest, `verify`
lists no orphans.

**Test.** `tests/faults/test_accepted_losses.py::test_recovered_database_is_verified_and_backed_up_at_once`.
