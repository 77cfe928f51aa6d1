# F806: Import took an empty directory marker as its input

- State: fixed
- Test: `tests/cluster/transfer/test_import_listing.py::test_reads_the_directory_beside_an_empty_marker`

Found by a model-run test. With `--no-header`, `s3://BUCKET/lines` loaded no row and exited with 0 if an empty object `lines` existed beside `lines/`.

**Cause.** An object with the exact key always won.

**Fix.** An empty object is the input only if no data file is below its key, whatever its extension.

**Cost.** One more listing for an empty object.
