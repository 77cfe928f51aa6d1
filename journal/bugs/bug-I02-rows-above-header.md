# I02: Import skips rows above the header

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_rows_above_the_header`
- Change: Import refuses a file with rows or another header above its header, also if those rows have empty fields.
- Upgrade: Remove a title that is also a valid row, such as `Acme Ltd,,Page 1`, or pipe the file through `tail -n +2` into `fenceline import -`.

**Found by** a model-run test of import, export and the tools.

**Symptom.** A sorted file loaded 0 of 90 rows, with exit status 0.

**Cause.** Every line with fewer values than the header counted as a title.

**Fix.** `check_titles` compares each line with the columns' types, and an earlier line of column
names is an error under any delimiter. Counting fields instead of values was rejected, because
spreadsheets pad titles. One padded text in a text column remains undecidable by itself: it is a
title only if there are at most five, and none of the first 1,000 rows has that shape.

**Cost.** A title whose first value is valid for its column, such as `2026,,,`, is refused.
