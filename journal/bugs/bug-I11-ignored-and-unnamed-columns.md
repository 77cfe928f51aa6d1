# I11: Import loads an ignored column, and drops an unnamed one

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_ignores_a_column_in_any_spelling`
- Change: `--ignore-column` matches names as columns do, and a Parquet column without a name is an error.
- Upgrade: Pass `--ignore-column ''` to skip a Parquet column without a name.

**Found by** a model-run test of import, export and the tools.

**Symptom.** `--ignore-column card_number` loaded "Card Number".

**Cause.** The option was compared exactly, and `map_columns` omits empty names.

**Fix.** `is_ignored_column` serves headers, Parquet, pandas' indexes and Hive directories. An
option that spells one of a file's names exactly skips only that one.

**Cost.** None.
