# R18: An unknown record type aborted `serve` and `verify`

- State: fixed
- Test: `tests/unit/log/log_reader_test.cpp::refuses_slot_with_unknown_record_type`
- Change: A log record of an unknown type gives an error instead of an abort.

**Found by** a model-run test of earlier leads.

**Symptom.** SIGABRT.

**Cause.** Every error in applying a slot was an assertion.

**Fix.** Such a slot is refused before it is applied, like an unknown format version. Any other inconsistent
slot ends a server with status 3, and `verify` with 1.

**Cost.** None.
