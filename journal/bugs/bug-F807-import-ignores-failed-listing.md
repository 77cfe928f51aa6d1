# F807: Import ignored a failed listing of a Delta Lake log

- State: fixed
- Test: `tests/cluster/transfer/test_import_listing.py::test_fails_if_the_listing_of_a_log_fails`

Found by a model-run test. After an expired token, a redirect or a skewed clock, it loaded deleted rows and exited with 0.

**Cause.** It ignored `kAccessDenied`, for policies that restrict listings, but the store's client gives that code to every refusal that no retry removes.

**Fix.** Only `403 AccessDenied` is ignored, with a warning. Any other error fails the import.

**Cost.** None.
