# L02: A read of the log never ended under steady commits

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_reads_of_the_log_end_under_continuous_commits`
- Change: Start-up, `latest` reads and `verify` finish while the primary commits faster than they read.

**Found by** a model-run test of the log.

**Symptom.** A server with slower reads never started, `latest` always failed, and `verify` never ended.

**Cause.** A pass ended only at an absent slot.

**Fix.** A long pass probes slots at doubling distances. One that is absent and not truncated was unwritten
when the pass began, so the pass ends there. The first version let the stream reach that slot, and the
simulator showed a discarded history being accepted; the pass must read it from the store. `verify` also read
garbage manifests one at a time. The Spin model has the rule.

**Cost.** A few GETs in a pass that has read eight slots, or two that the stream overtook. Shorter passes are
unchanged.
