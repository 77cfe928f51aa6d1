# V53: Throttling by KMS no longer lowered the read rate

- State: fixed
- Test: `tests/unit/object_store/admission_control_test.cpp::reports_throttling_with_status_400`

**Found by** a model-run review of the fix of [N10](bug-N10-transient-store-responses.md).

**Cause.** Release 2 rewrote `400 KMS.ThrottlingException` to 503 below the admission control. That fix removed the
rewrite, but the admission control still compared the status with 429 and 503, and so counted a success.

**Fix.** It uses `find_failure`, as the retries do.
