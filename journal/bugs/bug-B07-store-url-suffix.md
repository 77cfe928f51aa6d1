# B07: `s3://b/tenant#2` opened the database `tenant`

- State: fixed
- Test: `tests/faults/test_store_behavior.py::test_ambiguous_store_url_is_refused`

**Found by** a model-run test after release 1.

**Symptom.** The server joined another database and served its rows.

**Cause.** The URL's fragment and query were ignored.

**Fix.** An unescaped `#` or `?` is refused. Percent escapes and empty segments mean what they did in release
1, so its databases open.

**Cost.** None.
