/*
 * Takeovers on a store that checks the condition of a write, and applies the write later without a
 * second check. That affects slots and `checkpoint`. `make model` checks the model, and checks that
 * it fails with each WITHOUT_* macro, which removes one rule.
 *
 * HAS_LATE_LEASE adds `lease` to the fault, and is expected to fail: it is the open bug N01.
 *
 * A log is the number whose digits in base 4 are the epochs of its slots. The first digit of an epoch
 * is its fence. A slot and a pointer each hold the log that they end, as their checksums do.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#define SLOT_COUNT 4

#define EPOCH_OF(log) ((log) % 4)
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define PREFIX(log, length) ((log) >> (2 * (LENGTH(log) - (length))))
#define IS_PREFIX(first, second) \
  (LENGTH(first) <= LENGTH(second) && PREFIX(second, LENGTH(first)) == (first))
#define IS_FENCE(log) (EPOCH_OF(log) != EPOCH_OF((log) / 4))
#define IS_OLDER(first, second) \
  (EPOCH_OF(first) * 8 + LENGTH(first) < EPOCH_OF(second) * 8 + LENGTH(second))

byte slots[SLOT_COUNT + 1];
byte checkpoint = 1;
/* A pointer whose write has passed its condition and timed out. */
byte late_pointer;
/* The slots and snapshots below this one may be deleted. */
byte truncation_slot;
/* Clients learn outcomes only from `lease_log`, the log up to the lease's `next_slot`. */
byte lease_epoch = 1, lease_log = 1, lease_checkpoint = 1;
byte backup_log;

hidden byte pointer, result, slot_index;

#ifdef WITHOUT_POINTER_IN_LEASE
#define SELECTED_POINTER checkpoint
#else
#define SELECTED_POINTER (IS_OLDER(checkpoint, lease_checkpoint) -> lease_checkpoint : checkpoint)
#endif

#define lacks_snapshot (LENGTH(pointer) < truncation_slot)
#define lacks_recorded_slot (!IS_PREFIX(lease_log, result))
#define has_fork (slots[LENGTH(result)] != 0)
#define backup_has_discarded_slot \
  (!IS_PREFIX(backup_log, lease_log) && !IS_PREFIX(lease_log, backup_log))

inline replay_slots(end_slot) {
  assert(!lacks_snapshot);
  result = pointer;
  do
  :: LENGTH(result) < end_slot && slots[LENGTH(result)] / 4 == result ->
    result = slots[LENGTH(result)]
  :: else -> break
  od;
  assert(!lacks_recorded_slot)
}

inline read_log() {
  pointer = SELECTED_POINTER;
  replay_slots(SLOT_COUNT)
}

inline renew_lease() {
#ifdef HAS_LATE_LEASE
  lease_epoch == epoch;
  atomic {
    lease_epoch = epoch;
#else
  atomic {
    lease_epoch == epoch;
#endif
    lease_log = log;
    lease_checkpoint = own_checkpoint
  }
}

inline write_checkpoint() {
  do
  :: atomic { !IS_OLDER(log, checkpoint) && late_pointer == 0 -> late_pointer = log }
  :: !IS_OLDER(log, checkpoint) -> break
  od;
  atomic { checkpoint = log; own_checkpoint = log }
}

/* A stalled or crashed primary can take each step at any later time, or never. */
proctype Candidate(byte epoch) {
  byte log = 1, own_checkpoint = 1;
  bool is_contested;
  if
  :: epoch == 1
  :: atomic { lease_epoch == epoch - 1 -> lease_epoch = epoch; own_checkpoint = lease_checkpoint }
    d_step {
#ifndef WITHOUT_VALID_LEASE_BEFORE_FENCE
      lease_epoch == epoch;
#endif
      read_log();
      log = (EPOCH_OF(result) < epoch -> result : 0)
    }
    log > 0
  fi;
  do
  :: LENGTH(log) < SLOT_COUNT && slots[LENGTH(log)] == 0 ->
    atomic {
      slots[LENGTH(log)] = log * 4 + epoch;
      log = log * 4 + epoch;
      /* The holder's clock tells it that the lease may have passed on. */
      is_contested = IS_FENCE(log) || lease_epoch != epoch
    }
#ifdef WITHOUT_CHECKPOINT_AFTER_CONTESTED_SLOT
    is_contested = false;
#endif
    if
    :: is_contested ->
      /* The renewal need not wait for the write of `checkpoint`. */
      if
      :: write_checkpoint()
      :: own_checkpoint = log
      fi;
#ifndef WITHOUT_RENEWAL_BEFORE_APPEND
      renew_lease()
#endif
    :: else
    fi;
    is_contested = false
  :: EPOCH_OF(log) == epoch -> renew_lease()
  :: EPOCH_OF(log) == epoch && checkpoint != log -> write_checkpoint()
  od
}

active proctype Store() {
  atomic {
    slots[0] = 1;
    for (slot_index : 1 .. EPOCH_COUNT) { run Candidate(slot_index) }
  }
  do
  :: atomic { late_pointer != 0 -> checkpoint = late_pointer; late_pointer = 0 }
  :: d_step {
      truncation_slot < LENGTH(lease_checkpoint) ->
      if
      :: !IS_FENCE(PREFIX(lease_checkpoint, truncation_slot + 1)) -> slots[truncation_slot] = 0
      :: else
      fi;
      truncation_slot++
    }
  od
}

#ifdef WITHOUT_LATE_WRITE_AS_FENCE
#define IS_INTACT_FENCE(slot, fence) ((slot) == (fence))
#else
#define IS_INTACT_FENCE(slot, fence) \
  ((slot) == (fence) || ((slot) != 0 && EPOCH_OF(slot) < EPOCH_OF(fence)))
#endif
#define verify_fails (!IS_INTACT_FENCE(slots[slot_index], PREFIX(lease_log, slot_index + 1)))

active proctype Commands() {
  slots[0] != 0;
  do
  /* A starting server. Only a second takeover can fork the log, and only after `lease_log`. */
  :: d_step { read_log(); assert(!has_fork || lease_epoch > 2) }
  /* A running server without a reply from `lease` takes no deleted slot for the end of the log. */
  :: d_step {
#ifndef WITHOUT_SNAPSHOT_PROBE
      LENGTH(checkpoint) >= truncation_slot;
#endif
      for (slot_index : LENGTH(checkpoint) .. LENGTH(lease_log) - 1) { assert(slots[slot_index] != 0) }
      skip
    }
  /* Verifier::verify_fence */
  :: d_step {
      for (slot_index : 0 .. LENGTH(lease_log) - 1) {
        assert(!IS_FENCE(PREFIX(lease_log, slot_index + 1)) || !verify_fails)
      }
      skip
    }
  /* fetch_log */
  :: d_step {
      assert(!backup_has_discarded_slot);
      pointer = SELECTED_POINTER;
#ifndef WITHOUT_RECORDED_POINTER_IN_BACKUP
      pointer = (LENGTH(pointer) > LENGTH(lease_log) -> lease_checkpoint : pointer);
#endif
      replay_slots(LENGTH(lease_log));
      backup_log = result
    }
  od
}
