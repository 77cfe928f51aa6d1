# I33: A directory import loads an unfinished export

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_import_skips_the_file_of_an_unfinished_export`

**Found by** a model-run test of the operator's tools.

**Symptom.** 54,000 rows were loaded from `february.csv.PID.partial`.

**Cause.** The temporary name was visible, and files with `=` in their name were exempt from the
rule for `_`.

**Fix.** The temporary name starts with a point, `.partial` files are skipped, and only directories
are exempt.

**Cost.** None.
