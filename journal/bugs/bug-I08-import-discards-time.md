# I08: Import discards a time of day or a UTC offset

- State: fixed
- Test: `tests/cluster/transfer/test_import_values.py::test_refuses_to_discard_a_time_or_an_offset`
- Change: Import refuses to discard the time or offset of `20260131T233000-0500`, and the offset `Z` if `--time-zone` has another.
- Upgrade: To load UTC values into a `timestamp` column, omit `--time-zone`.

**Found by** a model-run test of import, export and the tools.

**Symptom.** Such values loaded into `date` and `timestamp` columns. In COPY, `2026-01-31-10:30:00`
became midnight.

**Cause.** The check ran only for text with a colon, and compared only with UTC. The server's parser
read a time after a hyphen as an offset.

**Fix.** Every value but YYYY-MM-DD is checked, against UTC and against `--time-zone`. Parquet
instants and Hive directories take the same path. The check for a fraction of a microsecond depended
on a colon too. The hyphen is a matter of the server's date parser, which was changed separately.

**Cost.** None.
