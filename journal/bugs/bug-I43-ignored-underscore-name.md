# I43: `--ignore-column _id` discards `id`

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_ignoring_a_name_with_a_leading_underscore_keeps_the_plain_name`

**Found by** a model-run test of import and export.

**Symptom.** In a file without `_id`, the column `id` got its default. Release 1 loaded it.

**Cause.** The fix of I11 compares normalized names, which have no underscores.

**Fix.** A name with a leading underscore ignores only such names. Exempting every exact column name
of the table was rejected: `--ignore-column 'Card Number'` would load `card_number` again.

**Cost.** None.
