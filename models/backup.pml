/*
 * A backup, against the commits and the collection of its source, its own crashes, and a promotion.
 * `make model` checks it, and checks that it fails with each WITHOUT_* macro, which removes one rule.
 *
 * The source's log is one sequence here; log.pml shows that it is. Each slot replaces the only object
 * by a new one, which has the number of the position, and can record the collection of older ones.
 */

#ifndef SLOT_COUNT
#define SLOT_COUNT 5
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
/* The objects from `first` to before `end`. */
#define RANGE(first, end) ((BIT(end) - 1) & ~(BIT(first) - 1))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) < (right) -> (right) : (left))

byte source_position = 1;
/* The source has deleted the objects below this one, and each position records such a bound. */
byte deleted_end = 1;
byte collected_end[SLOT_COUNT + 1] = 1;

/* The target. A slot has the number of the position to which it leads, and 0 is no position. */
byte objects, slots, fence, pointer;
bool has_lease, needs_sweep, is_promoted;
byte promoted_position;

hidden byte position;

#define position_lacks_object (position > 0 && !HAS(objects, position))
#define hides_garbage (!needs_sweep && (objects & RANGE(0, collected_end[position])) != 0)
#define moves_after_promotion (is_promoted && position != promoted_position)

inline find_position() {
  position = pointer;
  do
  :: position > 0 && HAS(slots, position + 1) -> position++
  :: else -> break
  od;
  skip
}

inline check_invariants() {
  find_position();
  assert(!position_lacks_object);
  assert(!hides_garbage);
  assert(!moves_after_promotion)
}

active proctype source() {
  do
  :: d_step {
      source_position < SLOT_COUNT -> source_position++;
      collected_end[source_position] = deleted_end
    }
  :: d_step { deleted_end < source_position -> deleted_end++ }
  od
}

active proctype backup() {
  byte base, goal, slot;
  bool has_missed_garbage;
start:
  skip;
  d_step {
    !is_promoted -> find_position();
    base = position;
    goal = 0;
    slot = 0;
    has_missed_garbage = base == 0 && has_lease;
#ifdef WITHOUT_SWEEP_AFTER_INTERRUPTED_FIRST_COPY
    has_missed_garbage = false;
#endif
    has_lease = true
  }
  if
  :: d_step {
      needs_sweep -> objects = objects & ~RANGE(0, MIN(base, deleted_end));
      needs_sweep = is_promoted;
      check_invariants()
    }
  :: skip
  fi;
  d_step { source_position > base -> goal = source_position }
  if
  :: goal >= deleted_end -> objects = objects | BIT(goal)
#ifdef WITHOUT_OBJECTS_BEFORE_LOG
  :: skip
#endif
  :: goto start
  fi;
  if
  :: d_step {
      base > 0 ->
#ifdef WITHOUT_GARBAGE_AT_OWN_POSITION
      objects = objects & ~RANGE(collected_end[base], collected_end[goal]);
#else
      objects = objects & ~RANGE(collected_end[base], MIN(collected_end[goal], base));
#endif
#ifndef WITHOUT_SWEEP_AFTER_MISSED_GARBAGE
      has_missed_garbage = collected_end[goal] > base;
#endif
      check_invariants()
    }
  :: base == 0
  :: goto start
  fi;
  if
  :: base > 0 && (needs_sweep || !has_missed_garbage) ->
    do
    :: d_step {
#ifdef WITHOUT_FIRST_SLOT_LAST
        slot != goal -> slot = MAX(slot, base) + 1
#else
        slot != base + 1 -> slot = (slot == 0 -> goal : slot - 1)
#endif
      }
      if
      :: d_step {
#ifndef WITHOUT_PROMOTION_FENCE
          slot != fence ->
#endif
          slots = slots | BIT(slot);
          check_invariants()
        }
      :: goto start
      fi
    :: goto start
    od
  :: d_step {
#ifndef WITHOUT_POINTER_SWAP
      !is_promoted ->
#endif
      pointer = goal;
      needs_sweep = needs_sweep || has_missed_garbage;
      check_invariants()
    }
  :: skip
  fi;
  goto start
}

active proctype promotion() {
  byte read_pointer, read_position;
  d_step { pointer > 0 -> find_position(); read_pointer = pointer; read_position = position }
  d_step { !HAS(slots, read_position + 1) -> fence = read_position + 1 }
  d_step {
    pointer == read_pointer -> pointer = read_position;
    promoted_position = read_position;
    is_promoted = true;
    check_invariants()
  }
}
