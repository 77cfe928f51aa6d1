# I45: Fields shift after an ignored column, or below a trailing delimiter

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_row_with_shifted_fields`
- Change: Import detects an unquoted delimiter also in an ignored column, and below a header that ends with a delimiter.

**Found by** a model-run test of import and export.

**Symptom.** `Smith, John` in an ignored column put ` John` into the next one.

**Cause.** Only loaded columns were examined, and an empty last name counted in the header's width.

**Fix.** An ignored column may hold text or a number. The width ends at the last name. Below a
header with a trailing delimiter, a row that may have a split value is refused unless all rows are
equally wide.

**Cost.** One more pass over a file whose header and rows end with a delimiter.
