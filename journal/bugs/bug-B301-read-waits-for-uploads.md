# B301: A `SELECT` on the primary waited for other transactions' uploads

- State: fixed
- Test: `tests/unit/object_store/admission_control_test.cpp`
- Change: The read of a writer, which a lookup can join, does not queue behind uploads.

**Found by** a model-run test.

**Symptom.** Beside six loads at `--store-request-limit=100`, a lookup took 12 s if an `INSERT` was checking a key in the same row group. No release had this.

**Cause.** A writer reads with the class of uploads, whose requests had begun to wait for their quota.
