# R16: With a dot segment in the prefix, nothing was collected

- State: fixed
- Test: `tests/unit/object_store/store_url_test.cpp::resolves_dot_segments`
- Change: Garbage is collected under a prefix with a `.` or `..` segment.

**Found by** a model-run test of the log.

**Symptom.** With `s3://bucket/./a`, dropped blocks stayed, and `verify` showed no orphan.

**Cause.** libcurl normalizes the path of a GET or PUT, but not the keys of listings and deletions.

**Fix.** The URL's parser resolves these segments. An earlier fix refused them, which locked such databases
out.

**Cost.** None.
