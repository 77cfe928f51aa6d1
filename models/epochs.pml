/*
 * The log with epoch markers, on a store that applies any conditional write late: of a slot, of
 * `checkpoint` and of `lease`. This design closes N01; see journal/epoch-markers.md. Each epoch has
 * at most one holder, which `election.pml` shows. `make model` checks the model, and checks that it
 * fails with each WITHOUT_* macro, which removes one rule or one assumption.
 *
 * `lease` and `checkpoint` do not appear. A reader starts from any state that any holder has had,
 * which covers each pointer that they can move back to, and the memory of a running server.
 *
 * A log is the number whose digits in base 8 are the epochs of its slots. The first digit of an epoch
 * is its fence. A slot holds the log that it ends, as its checksum does.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 5
#endif

#define EPOCH_OF(log) ((log) & 7)
#define PARENT(log) ((log) >> 3)
#define LENGTH(log) \
  (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511) + ((log) > 4095) + ((log) > 32767))
#define PREFIX(log, length) ((log) >> (3 * (LENGTH(log) - (length))))
#define IS_PREFIX(first, second) \
  (LENGTH(first) <= LENGTH(second) && PREFIX(second, LENGTH(first)) == (first))
#define IS_FENCE(log) (EPOCH_OF(log) != EPOCH_OF(PARENT(log)))
/* A seal follows a contested fence, and names the snapshot of the log up to that fence. */
#define IS_SEAL(log) (!IS_FENCE(log) && IS_FENCE(PARENT(log)) && is_contested[EPOCH_OF(log)])

int slots[SLOT_COUNT + 1];
/* For each epoch, an attempt that has passed its condition and has had no answer. */
int late_slots[EPOCH_COUNT + 1];
/* For each epoch, the log of its holder. */
int logs[EPOCH_COUNT + 1];
bool is_contested[EPOCH_COUNT + 1];
/* The markers of all epochs up to this one exist. */
byte marked_epoch = 1;
/* Bit e: the holder of epoch e has released the lease, and all of its slots are final. */
byte released_epochs;
/* Clients learn outcomes, and backups copy slots, only from this log. */
int final_log = 1;
/* Bit i: a backup can read the slot i by its key. */
byte final_slots = 1;
/* The slots below this one may be deleted. */
byte truncation_slot;

hidden int result;
hidden byte root_epoch, root_length, read_index;
hidden byte holder_has_final_log, reader_has_final_log, backup_reads_final_slot;

#define has_no_successor (marked_epoch <= epoch)

/* The assumption: `lease` and `checkpoint` do not both move back behind a truncation. */
#ifdef WITHOUT_BOUNDED_DELAY
#define IS_RETAINED(log) true
#else
#define IS_RETAINED(log) (LENGTH(log) >= truncation_slot)
#endif

#ifdef WITHOUT_SEAL_SEARCH
#define MAY_LOAD_SEAL(log, index) (IS_SEAL(slots[index]) && (index) == LENGTH(log))
#else
#define MAY_LOAD_SEAL(log, index) IS_SEAL(slots[index])
#endif

/* After a slot that does not continue `log`, `index` runs ahead in search of a seal. */
inline read_slot(log, index) {
  log = (((index == LENGTH(log) && PARENT(slots[index]) == log) || MAY_LOAD_SEAL(log, index)) ->
         slots[index] : log);
  index++
}

inline read_log() {
  atomic {
    if
    :: log = logs[1]
    :: log = logs[2]
#if EPOCH_COUNT > 2
    :: log = logs[3]
#endif
#if EPOCH_COUNT > 3
    :: log = logs[4]
#endif
    fi;
    do
    :: log > 7 -> log = PARENT(log)
    :: break
    od;
    log > 0;
    index = LENGTH(log)
  }
  do
  :: d_step {
      slots[index] != 0 && (IS_RETAINED(log) || !IS_FENCE(slots[index])) ->
      read_slot(log, index)
    }
  :: slots[index] == 0 -> break
  od;
  /* A server refuses a fork without a seal. After a truncation it reads again. */
  atomic { index == LENGTH(log) && IS_RETAINED(log) && EPOCH_OF(log) < epoch; index = 0 }
}

#define NEXT_SLOT(log) ((log) * 8 + epoch)

inline check_condition(log) {
  atomic {
    LENGTH(log) < SLOT_COUNT && slots[LENGTH(log)] == 0;
    if
    :: late_slots[epoch] == 0 -> late_slots[epoch] = NEXT_SLOT(log)
    :: skip
    fi
  }
}

/* The writer of a fence reads `checkpoint`, since the slot may have been truncated meanwhile. */
inline apply_fence(log) {
  atomic {
    slots[LENGTH(log)] = NEXT_SLOT(log);
#ifndef WITHOUT_TRUNCATION_CHECK_AFTER_FENCE
    IS_RETAINED(log);
#endif
    logs[epoch] = NEXT_SLOT(log);
    log = 0
  }
}

inline append_slot() {
  check_condition(logs[epoch]);
  d_step { logs[epoch] = NEXT_SLOT(logs[epoch]); slots[LENGTH(logs[epoch]) - 1] = logs[epoch] }
}

inline finalize_slots() {
  holder_has_final_log = IS_PREFIX(final_log, logs[epoch]);
  assert(holder_has_final_log);
  final_log = logs[epoch];
  final_slots = final_slots |
                ((!IS_FENCE(final_log) || !is_contested[epoch]) << (LENGTH(final_log) - 1))
}

inline create_markers() { marked_epoch = (marked_epoch > epoch -> marked_epoch : epoch) }

/* A stalled or crashed holder can take each step at any later time, or never. */
proctype Candidate(byte epoch) {
  int log;
  byte index;
  if
  :: epoch == 1 -> goto append
  :: else
  fi;
#ifdef WITHOUT_ADJACENT_RELEASE
  is_contested[epoch] = released_epochs == 0;
#else
  is_contested[epoch] = !((released_epochs >> (epoch - 1)) & 1);
#endif
  /* The read of the log need not wait for the election. */
  do
  :: read_log();
#ifndef WITHOUT_CHECK_BEFORE_FENCE
    has_no_successor;
#endif
#ifndef WITHOUT_MARKERS_BEFORE_FENCE
    create_markers();
#endif
    if
    :: check_condition(log)
    :: slots[LENGTH(log)] != 0 -> goto retry
    fi;
    if
    :: apply_fence(log); break
    /* The write times out, and its read-back finds another writer's bytes. */
    :: slots[LENGTH(log)] != 0 && late_slots[epoch] == NEXT_SLOT(log)
    fi;
retry:
    log = 0
  od;
  atomic {
#ifdef WITHOUT_MARKERS_BEFORE_FENCE
    create_markers();
#endif
#ifdef WITHOUT_CHECK_AFTER_FENCE
    has_no_successor || is_contested[epoch];
#else
    has_no_successor;
#endif
    if
#ifndef WITHOUT_SEAL_BEFORE_OUTCOME
    :: is_contested[epoch]
#endif
    :: else -> finalize_slots()
    fi
  }
append:
  do
  :: append_slot();
    if
#ifdef WITHOUT_CHECK_BEFORE_OUTCOME
    :: d_step { finalize_slots() }
      has_no_successor
#else
    :: d_step { has_no_successor; finalize_slots() }
#endif
#ifdef WITHOUT_CHECK_BEFORE_NEXT_SLOT
    :: skip
#endif
    fi
  :: atomic { final_log == logs[epoch] -> released_epochs = released_epochs | (1 << epoch); break }
  od
}

active proctype Store() {
  atomic {
    slots[0] = 1;
    logs[1] = 1;
    for (root_epoch : 1 .. EPOCH_COUNT) { run Candidate(root_epoch) }
  }
  do
#define LAND(epoch) \
  d_step { late_slots[epoch] != 0 -> \
    slots[LENGTH(late_slots[epoch]) - 1] = late_slots[epoch]; late_slots[epoch] = 0 }
  :: LAND(1)
  :: LAND(2)
#if EPOCH_COUNT > 2
  :: LAND(3)
#endif
#if EPOCH_COUNT > 3
  :: LAND(4)
#endif
#if defined(HAS_TRUNCATION) || defined(WITHOUT_BOUNDED_DELAY) || \
    defined(WITHOUT_TRUNCATION_CHECK_AFTER_FENCE)
  :: d_step {
      truncation_slot < LENGTH(final_log) ->
      if
      :: !IS_FENCE(PREFIX(final_log, truncation_slot + 1)) -> slots[truncation_slot] = 0
      :: else
      fi;
      truncation_slot++
    }
#endif
  /* A replica, a starting server or `verify`, from each state. Then a backup, from each lease. */
  :: d_step {
      for (root_epoch : 1 .. EPOCH_COUNT) {
        for (root_length : 1 .. LENGTH(logs[root_epoch])) {
          result = PREFIX(logs[root_epoch], root_length);
          read_index = root_length;
          if
          :: IS_RETAINED(result) ->
            do
            :: slots[read_index] != 0 -> read_slot(result, read_index)
            :: else -> break
            od;
            reader_has_final_log = IS_PREFIX(final_log, result);
            assert(reader_has_final_log)
          :: else
          fi
        }
      }
      for (read_index : truncation_slot .. SLOT_COUNT - 1) {
        backup_reads_final_slot = !((final_slots >> read_index) & 1) ||
                                  slots[read_index] == PREFIX(final_log, read_index + 1);
        assert(backup_reads_final_slot)
      }
      skip
    }
  od
}
