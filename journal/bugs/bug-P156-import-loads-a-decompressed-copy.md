# P156: Import loads a file of a Databricks job and its decompressed copy

- State: fixed
- Test: `tests/cluster/transfer/test_import_commit_markers.py::test_refuses_a_file_beside_its_decompressed_copy`
- Change: `CommitMarkers::add_input`

**Found by** a model-run test.

**Symptom.** With `x.csv` beside `x.csv.gz`, each row was loaded twice.

**Cause.** `normalize_path` matched both with one entry of the marker. It also gave `.c000.csv` and `.c001.csv` one name.

**Fix.** Two inputs with one normalized name are refused, and that name keeps the file's number.
