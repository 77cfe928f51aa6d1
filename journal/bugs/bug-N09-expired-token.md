# N09: An expired token reloaded no credentials

- State: fixed
- Test: `tests/cluster/test_store_credentials.py::test_commit_succeeds_with_new_keys_after_the_store_rejects_the_old_ones`, `test_failed_source_is_not_replaced_by_the_next_one`
- Change: Rejected credentials are reloaded at once, and a failed source is never replaced by another.

**Cause.** Keys in a profile file have no expiry, so only the 5 minute timer reloaded them. Each reload
also built the AWS runtime's default chain, which asks the next source after any failure. A file that
was being rewritten could thus switch the server to the instance role, and a reload could change the region.

**Fix.** A request that gets an expired-token or unknown-key error waits up to 5 s for a reload, and is
sent once more if the keys have changed. That includes a conditional write: the store rejected it before
it evaluated the condition, and callers already treat a failed precondition as an unknown outcome.
The source is selected from the configuration, once.

| Option | Why not |
|---|---|
| Watch the files | Does nothing for a process or an endpoint |
| Keep the chain, and remember the source that answered first | A transient failure at the start would select the wrong principal for good |
| Reload after `AccessDenied` too | One denied object would call STS every second on every server. The timer replaces a revoked session |

`aws-c-auth` is linked directly, because the C++ wrapper has no provider for a container's endpoint.
