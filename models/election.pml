/*
 * The election of an epoch's holder on a store that checks the condition of a write, and applies
 * the write later without a second check. It is Lamport's splitter, with `lease` as the register
 * and the epoch's marker as the flag. See journal/epoch-markers.md; `epochs.pml` relies on the two
 * assertions. `make model` checks the model, and checks that it fails with each WITHOUT_* macro,
 * which removes one rule.
 *
 * No write of `lease` has a condition here, and a candidate claims any epoch. That covers a lease
 * that has moved back. Each write has unique bytes, so a write that failed is never read back.
 */

#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 3
#endif
#define EPOCH_COUNT 3

/* The candidate whose current write `lease` holds, or 0 for any other write. */
byte lease;
bool has_marker[EPOCH_COUNT + 1];
bool has_holder[EPOCH_COUNT + 1];
/* The candidate of a second attempt of a write that succeeded. */
byte late_attempt;

hidden byte checked_epoch;

#define epoch_has_two_holders (has_holder[epoch])
#define earlier_holder_sees_no_marker (!has_marker[checked_epoch])

active [CANDIDATE_COUNT] proctype Candidate() {
  byte epoch, marked_epoch;
  atomic {
    select (epoch : 1 .. EPOCH_COUNT);
    /* The epoch of the candidate's log. */
    select (marked_epoch : 0 .. epoch - 1);
    marked_epoch == 0 || has_holder[marked_epoch]
  }
  atomic {
    lease = _pid + 1;
#ifdef WITHOUT_SINGLE_ATTEMPT
    late_attempt = (late_attempt == 0 -> _pid + 1 : late_attempt)
#endif
  }
#ifndef WITHOUT_MARKERS_OF_SKIPPED_EPOCHS
  do
  :: atomic { marked_epoch + 1 < epoch -> marked_epoch++; has_marker[marked_epoch] = true }
  :: else -> break
  od;
#endif
  /* The two halves of one write with `If-None-Match: *`. */
#ifndef WITHOUT_MARKER_CONDITION
  !has_marker[epoch];
#endif
  has_marker[epoch] = true;
#ifndef WITHOUT_LEASE_READ_BACK
  lease == _pid + 1;
#endif
  d_step {
    assert(!epoch_has_two_holders);
    for (checked_epoch : 1 .. epoch) { assert(!earlier_holder_sees_no_marker) }
    has_holder[epoch] = true
  }
}

active proctype Store() {
  do
  :: lease = 0
  :: atomic { late_attempt != 0 -> lease = late_attempt }
  od
}
