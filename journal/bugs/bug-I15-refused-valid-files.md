# I15: Import refuses listed numbers and some exported files

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_loads_an_integer_with_an_exponent_unless_it_may_be_rounded`
- Change: Import reads `1e+05` as an integer, Parquet decimals of every width, and exported files with a record above 16 MiB or a first column `PAR1`.

**Found by** a model-run test of import, export and the tools.

**Symptom.** Each gave an error.

**Cause.** The integer parser has no exponents, only decimal128 was mapped, only the leading magic
number was checked, and the record limit applied to export's files.

**Fix.** An exponent is expanded unless it may hide rounded digits, as Excel's `4.11111E+15` does.
Export marks a file with a large record, and a marked file has a limit of 256 MiB.

**Cost.** None.
