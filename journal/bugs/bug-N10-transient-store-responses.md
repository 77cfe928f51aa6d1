# N10: One 409 or 408 on an upload failed the transaction

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::repeats_each_request_except_a_conditional_write`, `tests/faults/test_store_behavior.py::test_commit_succeeds_once_after_a_transient_refusal`
- Change: 408, 409 and the throttling codes with a status of 400 or 403 are retried.

**Cause.** Three places interpreted a response. One rewrote some statuses to 500 or 503, the retry
loop tested for those, and a third chose the error code. None knew 408 or 409, and a message showed
the rewritten status.

**Fix.** `find_failure` is the one interpretation. Its codes come from the error list of S3's service
model and from the standard retry mode of botocore. Every 409 but `InvalidBucketState` is transient,
since the other documented ones belong to operations that the client never sends. `NotImplemented` is
no longer repeated.

| Option for a conditional write that gets 409 | Decision |
|---|---|
| Report a failed precondition | Wrong: the conflicting write can fail too, and leave the key absent |
| Repeat it in the client, as S3's documentation suggests | Needless: the protocol repeats every write whose outcome is unknown, and the simulator covers that path |
| Report an unknown outcome | Kept |
