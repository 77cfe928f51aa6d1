# L10: A slot that took two lease periods to download was unreadable

- State: fixed
- Test: `tests/store_contract/amazon_behavior_test.cpp::continues_a_log_read_past_its_deadline_while_it_makes_progress`
- Change: A large log slot is read and written over a slow link.

**Found by** a model-run test of earlier leads.

**Symptom.** With slots of 20 MB and 4 MB/s, a candidate never started.

**Cause.** Slots have no size limit, but had a fixed deadline.

**Fix.** A request of the log continues past its deadline while it transfers 16 KiB every 2 s.

**Cost.** None.
