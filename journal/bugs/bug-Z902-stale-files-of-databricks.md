# Z902: Import loaded the overwritten and uncommitted files of a Databricks export

- State: fixed
- Test: `tests/cluster/transfer/test_import_commit_markers.py`

**Found by** a model-run review of the detection of table formats.

**Symptom.** A directory with the files of an earlier or failed job gave stale or doubled rows.

**Cause.** Import skipped `_started_ID` and `_committed_ID` as it skips `_SUCCESS`.

**Fix.** It refuses a file that a marker lists as removed, or whose job has a marker that does not list it as added.

**Rejected.** Refusing each directory with markers, as for Delta Lake, would refuse every plain export from Databricks.

**Cost.** One read of each marker, and one listing for the directory of a named file. The tests write the markers as public descriptions show them; none came from Databricks.
