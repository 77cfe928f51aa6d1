/*
 * The log with takeover, truncation and garbage collection. `make model` checks it, and checks that
 * it fails with each WITHOUT_* macro, which removes one rule of the protocol.
 *
 * There is no clock and no lease: the candidate of each epoch starts at any time, and stalls or
 * crashes at any step. There is one table, and each
 * commit replaces its only object. An intent changes no table, so it is left out.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 4
#endif
#ifndef HAS_LATE_WRITES
#define HAS_LATE_WRITES true
#endif
#if defined(WITHOUT_RENEWAL_BEFORE_DELETION)
#define HAS_DAMAGED_CHECKPOINT
#endif

/* A writer has one content per slot, so the epoch and the record type identify it. */
#define ABSENT 0
#define TAKEOVER(epoch) (2 * (epoch))
#define COMMIT(epoch) (2 * (epoch) + 1)
#define EPOCH_OF(content) ((content) / 2)
#define IS_TAKEOVER(content) ((content) % 2 == 0)

/* The store. */
byte slots[SLOT_COUNT + 1];
/* The first slot that the checkpoint does not cover. */
byte checkpoint;
/*
 * read_truncation_bound. With HAS_DAMAGED_CHECKPOINT, readers and slot writers cannot decode
 * `checkpoint`, and use the `next_slot` of `lease`. Listings are left out.
 */
#ifdef HAS_DAMAGED_CHECKPOINT
byte lease_slot;
#define TRUNCATION_BOUND lease_slot
#else
#define TRUNCATION_BOUND checkpoint
#endif
/* The slot of the commit for which each epoch has uploaded an object, until that is deleted. */
byte uploaded_slot[EPOCH_COUNT + 1];
/* One write that has timed out, and can still take effect. */
byte late_index, late_content;

/*
 * The true log: the first content of each slot. Each server's state is asserted to be a prefix of
 * it, so a server looks up here what it has applied, below its own `next_slot` only.
 */
byte history[SLOT_COUNT + 1];
byte history_length;
/* The slot of the last commit, or 0. */
byte live_slot;
/* A commit that was reported as failed while its slot, the next one of the log, was still free. */
byte failed_content;

hidden byte other_epoch;

/* The assertions. */
#define is_in_log(index, content) (history[index] == (content))
#define is_uploaded(index, content) (uploaded_slot[EPOCH_OF(content)] == (index))
#define was_reported_as_failed(content) (failed_content == (content))
#define deletes_live_object \
  (live_slot >= next_slot && live_slot > 0 && EPOCH_OF(history[live_slot]) < epoch)

#ifdef WITHOUT_CONDITIONAL_CREATE
#define CAN_CREATE(index) true
#else
#define CAN_CREATE(index) (slots[index] == ABSENT)
#endif

#if defined(WITHOUT_CHECK_AFTER_MISSING_SLOT)
#define READER_CHECKS_TRUNCATION(content) (content != ABSENT && IS_TAKEOVER(content))
#elif defined(WITHOUT_CHECK_AFTER_READ_TAKEOVER)
#define READER_CHECKS_TRUNCATION(content) (content == ABSENT)
#else
#define READER_CHECKS_TRUNCATION(content) (content == ABSENT || IS_TAKEOVER(content))
#endif

#if defined(WITHOUT_CHECK_AFTER_OWN_TAKEOVER)
#define WRITER_CHECKS_TRUNCATION(content) (seen != content)
#elif defined(WITHOUT_CHECK_AFTER_FOREIGN_SLOT)
#define WRITER_CHECKS_TRUNCATION(content) (seen == content && IS_TAKEOVER(content))
#else
#define WRITER_CHECKS_TRUNCATION(content) (seen != content || IS_TAKEOVER(content))
#endif

#ifdef WITHOUT_MONOTONIC_CHECKPOINT
#define CAN_SWAP_CHECKPOINT (checkpoint != next_slot)
#else
#define CAN_SWAP_CHECKPOINT (checkpoint < next_slot)
#endif

#ifdef WITHOUT_FENCE_CHECK_BEFORE_REPAIR
#define CAN_REPLACE_CHECKPOINT (checkpoint != next_slot)
#else
#define CAN_REPLACE_CHECKPOINT (slots[next_slot] == ABSENT || !IS_TAKEOVER(slots[next_slot]))
#endif

#ifdef WITHOUT_CHECKPOINT_BEFORE_DELETION
#define TRUNCATION_LIMIT history_length
#elif defined(HAS_DAMAGED_CHECKPOINT) && !defined(WITHOUT_RENEWAL_BEFORE_DELETION)
#define TRUNCATION_LIMIT (checkpoint < lease_slot -> checkpoint : lease_slot)
#else
#define TRUNCATION_LIMIT checkpoint
#endif

#ifdef WITHOUT_PERMANENT_FENCES
#define IS_DELETABLE(index) true
#else
#define IS_DELETABLE(index) (!IS_TAKEOVER(history[index]))
#endif

inline create_slot(index, content) {
  if
  :: CAN_CREATE(index) -> slots[index] = content
  :: else
  fi;
  if
  :: index == history_length ->
    history[index] = content;
    history_length++;
    if
    :: !IS_TAKEOVER(content) ->
      live_slot = index;
      assert(!was_reported_as_failed(content));
      assert(is_uploaded(index, content));
      uploaded_slot[EPOCH_OF(content)] = 0
    :: else
    fi;
    failed_content = ABSENT
  :: else
  fi
}

mtype = { WRITTEN, REJECTED, TRUNCATED };

/* write_slot. A failed request is a read-back that is repeated, so it needs no step. */
inline write_slot(content) {
  do
  :: atomic {
      if
      :: CAN_CREATE(next_slot) -> create_slot(next_slot, content); seen = content; break
      :: create_slot(next_slot, content) /* 412, or the reply is lost. */
      :: HAS_LATE_WRITES && late_content == ABSENT ->
#ifdef WITHOUT_OUTCOME_BEFORE_COLLECTION
        uploaded_slot[epoch] = 0;
#endif
        late_index = next_slot;
        late_content = content
      fi
    }
#ifdef WITHOUT_READ_BACK
    break
#else
    atomic {
      seen = slots[next_slot];
      if
      :: seen != ABSENT -> break
#ifdef WITHOUT_RETRY_AFTER_ABSENCE
      :: else -> break
#else
      :: else
#endif
      fi
    }
#endif
  od;
  atomic {
    if
    :: TRUNCATION_BOUND > next_slot && WRITER_CHECKS_TRUNCATION(content) -> outcome = TRUNCATED
    :: else -> outcome = (seen == content -> WRITTEN : REJECTED)
    fi;
    seen = 0;
#ifdef WITHOUT_DURABILITY_BEFORE_STREAM
    /* Followers have applied the slot, whatever its outcome. */
    assert(is_in_log(next_slot, content));
#endif
    if
    :: outcome == WRITTEN ->
      /* The slot is streamed, and a commit is acknowledged. */
      assert(is_in_log(next_slot, content));
      next_slot++
    :: outcome == REJECTED && !IS_TAKEOVER(content) ->
      assert(!is_in_log(next_slot, content));
      failed_content = (next_slot == history_length -> content : failed_content)
    :: else
    fi
  }
}

/*
 * GarbageCollector: deletes each object of an earlier epoch that is not committed as far as this
 * server knows.
 */
inline collect_garbage() {
  assert(!deletes_live_object);
  for (other_epoch : 1 .. epoch - 1) { uploaded_slot[other_epoch] = 0 }
}

/* Deletes the object that the commit in slot `index` replaces. `live_slot` only increases. */
inline delete_replaced_object(index) { assert(live_slot >= index) }

active [EPOCH_COUNT] proctype Candidate() {
#define FINISH uploaded_slot[epoch] = 0; next_slot = 0; outcome = 0; goto finished
  byte epoch = _pid + 1;
  byte next_slot, seen;
  mtype outcome;

  /* ProtocolNode::take_over */
  do
  :: atomic {
      /* The result of reading the log to its end, which Reader checks. */
      next_slot = history_length;
      if
      :: next_slot == SLOT_COUNT -> FINISH
#ifndef WITHOUT_EPOCH_CHECK
      :: next_slot > 0 && EPOCH_OF(history[next_slot - 1]) >= epoch -> FINISH
#endif
      :: else
      fi
    }
#ifdef WITHOUT_TAKEOVER_BEFORE_COLLECTION
    atomic { collect_garbage() }
#endif
    write_slot(TAKEOVER(epoch));
    if
    :: atomic { outcome == WRITTEN -> outcome = 0; break }
    :: atomic { else -> outcome = 0; next_slot = 0 }
    fi
  od;

  /* The term. A stalled primary can take any of these steps long after it was fenced. */
  do
  :: atomic { CAN_SWAP_CHECKPOINT -> checkpoint = next_slot }
  :: atomic { collect_garbage() }
#ifdef HAS_DAMAGED_CHECKPOINT
  :: atomic { lease_slot < next_slot -> lease_slot = next_slot }
#endif
  /*
   * Checkpointer::replace_damaged_pointer, which cannot compare the slots. Its swap fails if
   * `checkpoint` changes after the read, and fences are permanent, so it is one step.
   */
  :: atomic { CAN_REPLACE_CHECKPOINT -> assert(checkpoint <= next_slot); checkpoint = next_slot }
  :: atomic {
      next_slot < SLOT_COUNT;
#ifndef WITHOUT_UPLOAD_BEFORE_COMMIT
      uploaded_slot[epoch] = next_slot
#endif
    }
    write_slot(COMMIT(epoch));
    atomic {
      if
      :: outcome == WRITTEN -> outcome = 0; delete_replaced_object(next_slot - 1)
      :: else ->
#ifdef WITHOUT_COMMIT_BEFORE_COLLECTION
        delete_replaced_object(next_slot);
#endif
        FINISH
      fi
    }
  od;
finished:
  skip
}

/*
 * LogReader::probe_later_slot: a pass ends after a slot that was absent, and not truncated. That is
 * wrong if the log already had the slot.
 */
inline check_probe() {
#ifdef WITHOUT_CHECK_AFTER_PROBE
  assert(seen != ABSENT)
#else
  assert(seen != ABSENT || TRUNCATION_BOUND > index)
#endif
}

/*
 * LogReader: one step of a server at any position, in which it reads a slot and then `checkpoint`.
 * If the checkpoint is past the slot, the server loads the snapshot, which is a prefix of the log.
 */
active proctype Reader() {
  byte index, seen;
  do
  :: atomic {
      select (index : 0 .. SLOT_COUNT);
      seen = slots[index];
#ifdef WITHOUT_RETRY_AFTER_FAILED_READ
      if
      :: seen = ABSENT
      :: skip
      fi;
#endif
      /* A read that agrees with the log cannot mislead. */
      if
      :: index > history_length || is_in_log(index, seen) -> index = 0; seen = 0
      :: else -> break
      fi
    }
  od;
  /* The server must now avoid applying the slot, or taking its absence as the end of the log. */
  assert(TRUNCATION_BOUND > index && READER_CHECKS_TRUNCATION(seen));
  check_probe()
}

/* Checkpointer: any primary, even a fenced one, deletes any one slot at any time. */
active proctype Truncation() {
  byte index;
  do
  :: atomic {
      select (index : 0 .. SLOT_COUNT);
      if
      :: index < TRUNCATION_LIMIT && IS_DELETABLE(index) -> slots[index] = ABSENT
      :: else
      fi;
      index = 0
    }
  od
}

active proctype LateWrite() {
  do
  :: atomic {
      late_content != ABSENT ->
      create_slot(late_index, late_content);
      late_index = 0;
      late_content = ABSENT
    }
  od
}
