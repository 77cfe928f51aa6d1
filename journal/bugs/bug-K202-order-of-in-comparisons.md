# K202: IN compared a volatile operand in another order than PostgreSQL

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_volatile_operand_of_in_is_compared_in_the_order_of_postgresql`

**Found by** a model-run test.

**Symptom.** `nextval('s') IN (1, n)` was false where PostgreSQL has true. It was first seen with a `jsonb` operand, but
no type matters: 16 forms with a volatile `jsonb` operand equal PostgreSQL.

**Cause.** Both systems evaluate the operand for each item that reads a column. The binder put those items first.
PostgreSQL begins with the array of the constants, or else keeps the order of the list.

**Fix.** The comparisons have PostgreSQL's order.

**Cost.** With several rows, each comparison still runs for a whole chunk before the next, as two calls in one select
list do.
