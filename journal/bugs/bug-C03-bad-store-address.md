# C03: One bad address of the store stopped writes

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::avoids_a_failing_address_for_conditional_writes_too`

**Found by** a model-run test after release 1.

**Symptom.** 207 of 208 connections used the address that answered 500, for 51 s.

**Cause.** libcurl used the first address of the name.

**Fix.** Requests are spread over all addresses and avoid those that fail, and a retry uses a new connection.

**Cost.** None.
