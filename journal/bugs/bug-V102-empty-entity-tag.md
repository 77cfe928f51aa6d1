# V102: A read without an ETag made the next compare-and-swap unconditional

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::sends_no_unconditional_write_after_a_read_without_an_entity_tag`

**Found by** a model-run test of the proxy settings.

**Cause.** A proxy's own page has no ETag, so the next write had the header `If-Match: `. libcurl omits a header without a
value. That affects the residency plan and the format upgrade. It does not affect `lease` and `checkpoint`, for which
`make_swap_condition` takes an empty ETag for an absent object.

**Fix.** No object has an empty ETag, so such a write fails its precondition without a request, and the caller reads again.
