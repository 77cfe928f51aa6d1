# I51: Import loads a rounded integer, and export fails in rare cases

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_loads_an_integer_with_an_exponent_unless_it_may_be_rounded`

**Found by** a model-run test of import and export.

**Symptom.** `1.2345e+06`, which `%g` also prints for 1234503, loaded as 1234500. Export refused a
file name of 239 bytes, and would fail on a file system without `fchmod` or directory
synchronization. Import refused an exported header with a line feed and a backslash. The benchmark's
`--isolated-changes=1` made no change.

**Cause.** A mantissa of fewer than six digits counted as exact, but `%g` omits trailing zeros. The
temporary name contained the whole target name. Only rows decided on the export's mark. The
benchmark rounded down to a multiple of 3.

**Fix.** An exponent that hides digits of an integer above 999,999 is refused if its text is longer
than the integer. The temporary name is truncated. `fchmod` runs only if the mode differs, and
`EINVAL` from the directory's synchronization is accepted; these two have no test. A backslash after
the header's first line causes the mark. `test_import_fidelity.py` tests the name and the header. The
benchmark rounds up. An empty file with `--no-header` still loads no rows, because MariaDB writes
one for an empty table.

**Cost.** None.
