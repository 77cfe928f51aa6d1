# Q80: A shortage of descriptors made time zones unknown until a restart

- State: fixed
- Test: `tests/faults/test_degraded_resources.py::test_time_zone_is_found_without_a_free_descriptor`

**Found by** a model-run test of client histories.

**Symptom.** `SET TimeZone = 'Europe/Berlin'` gave 22023 long after a burst of connections had
reached the limit.

**Cause.** The failed listing of the zones was kept, and Abseil keeps the failed load of one zone.

**Fix.** A server loads the zones at start-up. Repeating a load needs another spelling of its path,
which would then appear as the zone's name.

**Cost.** About 10 MB, and 0.1 s of CPU time at start-up.
