# W05: An error in a parallel window left threads spinning

- State: fixed
- Test: `tests/cluster/test_memory_release.py::test_error_in_a_parallel_window_ends_all_its_threads`
- Change: An error in a window aggregate is reported at once, and no longer leaves threads spinning.

**Found by** a model-run stress test.

**Symptom.** No answer until the timeout, and then a busy core and reserved memory until a restart.

**Cause.** The threads that build a segment tree waited for the node of a thread that had thrown.

**Fix.** Patch 33 checks for interruption in that wait, and in those of the merge sort tree and the
inequality join. It also keeps a window's thread from blocking after another has made a task
available. We found that race by reading, and 2,900 parallel windows did not show it.

**Cost.** None.
