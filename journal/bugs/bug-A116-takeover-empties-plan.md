# A116: a slow takeover emptied the residency plan

- State: fixed
- Test: `tests/faults/test_plan_faults.py::test_new_primary_keeps_the_plan_of_a_table_that_it_cannot_read`
- Change: A table without a measurement keeps its plan and its space, and standbys measure the tables in advance.

**Found by** a model-run test.

**Symptom.** A new primary that needed over 60 s for the tables' versions published and saved an empty plan, and the pool started cold.
At 250 TB, a mean GET latency of 67 ms was enough.

**Cause.** After `kLayoutTimeout`, `PlanController` planned the tables that had a layout, and `LayoutTracker` installed none before its last read.
The planner took a table without a layout for a dropped one.

**Fix.** The first plan waits, without a timeout, until every table has been tried. See [the plan's loop](../plan-control.md#the-saved-plan).

**Cost.** A standby reads each table version once, with spare quota, and keeps the layouts in memory.
