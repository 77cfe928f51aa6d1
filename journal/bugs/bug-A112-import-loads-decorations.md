# A112: Import loads the decorations of SQL clients as rows

- State: fixed
- Test: `tests/cluster/transfer/test_import_decorations.py`
- Change: `src/transfer/csv_decorations.cpp`

**Found by** a model-run test.

**Symptom.** A table of text columns got sqlcmd's underline or psql's `(3 rows)` as a row.

**Cause.** Nothing recognized these lines.

**Fix.** Import refuses underlines, borders, row counts and messages before the first row and after the last, and a count that equals the rows above it. Export marks a file with such a value. The lines are not skipped, because each can be a value, and a client that prints them often pads the values too.

**Cost.** Such a value needs quotes or `--keep-decorations`.
