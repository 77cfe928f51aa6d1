# C06: Object Lock, encryption policies and versioning caused endless retries

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::satisfies_a_policy_that_requires_encryption_headers_or_names_the_option`

**Found by** a model-run test after release 1.

**Symptom.** A candidate retried a permanent error without naming it.

**Cause.** Writes had no checksum or encryption header, and status 400 counted as transient.

**Fix.** Writes carry a checksum and, with `--store-encryption`, that header. A permanent error ends the start
with its cause, and versioning gives a warning that names the lifecycle rule. The tests use a mock, not Amazon
S3.

**Cost.** None.
