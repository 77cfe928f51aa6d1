# L04: A deletion of over 60 s stopped collection

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::gives_each_batch_of_a_deletion_its_own_timeout`
- Change: Garbage collection finishes a deletion that takes over 60 s.

**Found by** a model-run test of the log.

**Symptom.** Each attempt deleted the same first 30,000 keys.

**Cause.** All requests of a deletion shared one deadline.

**Fix.** Each batch of 1,000 keys has its own.

**Cost.** None.
