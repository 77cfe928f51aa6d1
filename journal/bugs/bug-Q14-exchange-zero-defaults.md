# Q14: An exchange swaps the defaults 0 and -0

- State: fixed
- Test: `tests/cluster/test_exchanged_defaults.py::test_exchange_keeps_the_sign_of_a_zero_default`
- Change: `EXCHANGE PARTITION` keeps the sign of a zero that `ADD COLUMN` gave to existing rows.

**Found by** a model-run test of leads from a review.

**Symptom.** Rows that had 0 or -0 from ADD COLUMN changed their sign.

**Cause.** The exchange kept the blocks' metadata if the initial values of both tables were equal by `==`.

**Fix.** It compares their bits, with the function that the binder uses for constants.

**Cost.** None.
