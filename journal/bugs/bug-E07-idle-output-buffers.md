# E07: Idle connections kept their output buffers

- State: fixed
- Test: `tests/cluster/test_memory_queue.py::test_releases_buffers_of_idle_connections`

**Found by** a model-run test of release 1.

**Symptom.** With 1,000 idle connections, other statements failed with 53200.

**Cause.** Each connection kept and reserved up to 256 KiB.

**Fix.** A connection releases large buffers before it waits for a request.

**Cost.** One allocation for each large result.
