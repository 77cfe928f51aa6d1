/*
 * Expiry, release and purge of the history, against concurrent commits and restores. `make model`
 * checks it, and checks that it fails with each WITHOUT_* macro, which removes one rule.
 *
 * The log is one sequence here; log.pml shows that it is. A table version references one object or
 * none. A keeper plans a step from the state that it has read, and proposes it any time later, as
 * that of a replaced primary or one that timed out does. Garbage counts as deleted at once.
 */

#ifndef COMMIT_COUNT
#define COMMIT_COUNT 3
#endif
#ifndef TABLE_COUNT
#define TABLE_COUNT 2
#endif
#ifndef KEEPER_COUNT
#define KEEPER_COUNT 2
#endif

/* Sets of objects and of tables are bit masks. Each object has the number of its commit. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define VERSION(position, table) versions[(position) * TABLE_COUNT + (table)]
#define IS_PURGED(position, table) ((position) < purge_lsn[table])
#define IS_READABLE(position, table) ((position) >= horizon_lsn && !IS_PURGED(position, table))

byte versions[(COMMIT_COUNT + 1) * TABLE_COUNT];
/* For each commit. */
byte unlinked_objects[COMMIT_COUNT + 1];
byte changed_tables[COMMIT_COUNT + 1];
/* The source and the target of its exchange or restore. */
byte transfer_tables[COMMIT_COUNT + 1];
bool is_restore[COMMIT_COUNT + 1];
byte source_lsn[COMMIT_COUNT + 1];
/* The tables of the purges at its position. */
byte purged_tables[COMMIT_COUNT + 1];

/* HistoryState, with all sharing groups in one. */
byte lsn, horizon_lsn, released_lsn, sharing_group;
byte purge_lsn[TABLE_COUNT];
/* Whether the revision is still the one that each keeper has read. */
bool has_current_revision[KEEPER_COUNT];
byte garbage;
byte created_objects;

hidden byte position, table, other, pass, readable_objects, marked_objects, candidates, tables;
hidden byte table_objects, is_pending, is_shared;

#define readable_version_lacks_object ((readable_objects & garbage) != 0)
#define leaks_object (released_lsn == lsn && (readable_objects | garbage) != created_objects)

inline check_invariants() {
  readable_objects = 0;
  for (position : horizon_lsn .. lsn) {
    for (table : 0 .. TABLE_COUNT - 1) {
      readable_objects =
          readable_objects | (IS_PURGED(position, table) -> 0 : VERSION(position, table))
    }
  }
  assert(!readable_version_lacks_object);
  assert(!leaks_object)
}

inline begin_commit(changed) {
  lsn++;
  changed_tables[lsn] = changed;
  for (table : 0 .. TABLE_COUNT - 1) { VERSION(lsn, table) = VERSION(lsn - 1, table) }
}

inline extend_group(is_selected, linked_tables) {
  group = group | ((is_selected) && (linked_tables & group) -> linked_tables : 0)
}

inline mark_version(root_lsn) {
  is_shared = is_shared || (marked_objects & VERSION(root_lsn, table));
  marked_objects = marked_objects | VERSION(root_lsn, table)
}

/* plan_release, up to `end_lsn`. */
inline plan_release() {
  group = sharing_group;
  is_pending = false;
  for (position : released_lsn + 1 .. lsn) {
    if
    :: is_restore[position] && source_lsn[position] < end_lsn ->
      group = group | transfer_tables[position];
      is_pending = is_pending || position > end_lsn
    :: else
    fi
  }
  for (pass : 1 .. TABLE_COUNT) {
    for (position : released_lsn + 1 .. lsn) {
      extend_group(is_restore[position], transfer_tables[position]);
#ifndef WITHOUT_FOLLOWING_EXCHANGES
      extend_group(position <= end_lsn, transfer_tables[position]);
#endif
#ifndef WITHOUT_FOLLOWING_PURGES
      extend_group(position > end_lsn, purged_tables[position]);
#endif
    }
  }
  marked_objects = 0;
  is_shared = false;
  for (table : 0 .. TABLE_COUNT - 1) {
    if
    :: HAS(group, table) && IS_PURGED(end_lsn, table) ->
#ifndef WITHOUT_MARKING_FROM_PURGES
      mark_version(purge_lsn[table]);
#endif
      is_pending = true
    :: HAS(group, table) && !IS_PURGED(end_lsn, table) -> mark_version(end_lsn)
    :: else
    fi;
#ifndef WITHOUT_MARKING_FROM_RESTORES
    for (position : end_lsn + 1 .. lsn) {
      if
      :: is_restore[position] && HAS(group & changed_tables[position], table) &&
         !IS_PURGED(position, table) -> mark_version(position)
      :: else
      fi
    }
#endif
  }
  for (position : released_lsn + 1 .. end_lsn) {
    planned_garbage = planned_garbage | unlinked_objects[position] &
                      ~((changed_tables[position] & group) -> marked_objects : 0)
  }
#ifdef WITHOUT_KEEPING_PENDING_GROUPS
  is_pending = false;
#endif
#ifdef WITHOUT_KEEPING_SHARING_GROUPS
  is_shared = false;
#endif
  group = (is_pending || is_shared -> group : 0)
}

inline list_table_objects() {
  table_objects = 0;
  for (position : released_lsn .. lsn) {
    table_objects = table_objects | (IS_PURGED(position, table) -> 0 : VERSION(position, table))
  }
}

/* plan_purge, of the one table in `group`. Leaves there the purged tables, or none if it refuses. */
inline plan_purge() {
  tables = group;
  candidates = 0;
  is_shared = sharing_group != 0;
  for (position : released_lsn + 1 .. lsn) { is_shared = is_shared || is_restore[position] }
  for (pass : 1 .. TABLE_COUNT) {
    for (table : 0 .. TABLE_COUNT - 1) {
      list_table_objects();
      candidates = candidates | (HAS(tables, table) -> table_objects : 0)
    }
    marked_objects = 0;
    for (table : 0 .. TABLE_COUNT - 1) {
      list_table_objects();
      if
      :: pass == 1 && !HAS(tables, table) && (VERSION(lsn, table) & candidates) -> group = 0
      :: else
      fi;
      tables = tables | ((pass == 1 || is_shared) && (table_objects & candidates) -> BIT(table) : 0);
      marked_objects = marked_objects | (HAS(tables, table) -> VERSION(lsn, table) : table_objects)
    }
  }
  planned_garbage = (group == 0 -> 0 : candidates & ~marked_objects);
#ifndef WITHOUT_PURGING_OTHER_TABLES
  group = (group == 0 -> 0 : tables);
#endif
  end_lsn = lsn
}

/* Merges the states that differ only in what no step reads any more. */
inline forget_released_commits() {
  for (position : 1 .. released_lsn) {
    unlinked_objects[position] = 0; changed_tables[position] = 0; transfer_tables[position] = 0;
    is_restore[position] = false; source_lsn[position] = 0; purged_tables[position] = 0;
    for (table : 0 .. TABLE_COUNT - 1) {
      VERSION(position - 1, table) = 0;
      purge_lsn[table] = (purge_lsn[table] > released_lsn -> purge_lsn[table] : 0)
    }
  }
}

mtype = { EXPIRY, RELEASE, PURGE };

/* HistoryState::check_update and apply_update. */
inline apply_step() {
  is_pending = has_current_revision[_pid];
#ifdef WITHOUT_REVISION_CHECK
  is_pending = true;
#endif
#ifndef WITHOUT_PURGE_CHECK
  for (position : end_lsn + 1 .. lsn) {
    is_pending = is_pending && !(step == PURGE && is_restore[position])
  }
#endif
  if
  :: is_pending ->
    if
    :: step == PURGE ->
      purged_tables[end_lsn] = purged_tables[end_lsn] | group;
      for (table : 0 .. TABLE_COUNT - 1) {
        purge_lsn[table] = (HAS(group, table) -> end_lsn : purge_lsn[table])
      }
    :: step == RELEASE -> released_lsn = end_lsn; sharing_group = group; forget_released_commits()
    :: else
    fi;
    horizon_lsn = (step != PURGE && end_lsn > horizon_lsn -> end_lsn : horizon_lsn);
    garbage = garbage | planned_garbage;
    for (other : 0 .. KEEPER_COUNT - 1) { has_current_revision[other] = false }
  :: else
  fi;
  has_current_revision[_pid] = false;
  step = 0; end_lsn = 0; group = 0; planned_garbage = 0;
  check_invariants()
}

#ifdef WITHOUT_EXPIRY_BEFORE_RELEASE
#define RELEASE_LIMIT lsn
#else
#define RELEASE_LIMIT horizon_lsn
#endif

active [KEEPER_COUNT] proctype Keeper() {
  mtype step;
  byte end_lsn, group, planned_garbage;
  created_objects != 0;
  do
  :: atomic {
      if
      :: horizon_lsn < lsn -> step = EXPIRY; select (end_lsn : horizon_lsn + 1 .. lsn)
      :: released_lsn < RELEASE_LIMIT ->
        step = RELEASE;
        select (end_lsn : released_lsn + 1 .. RELEASE_LIMIT);
        skip;
        d_step { plan_release() }
      :: released_lsn < lsn ->
        step = PURGE;
        select (group : 0 .. TABLE_COUNT - 1);
        group = BIT(group);
        d_step { plan_purge() }
      fi;
      has_current_revision[_pid] = true
    }
    d_step { apply_step() }
  od
}

active proctype Writer() {
  byte first, second;
  d_step { VERSION(0, 0) = 1; created_objects = 1 }
  do
  :: atomic {
      lsn < COMMIT_COUNT;
      select (first : 0 .. TABLE_COUNT - 1);
      select (second : 0 .. TABLE_COUNT - 1);
      if
      /* A drop if `second` is 0, and otherwise a row change. */
      :: d_step {
          second == 1 || (second == 0 && VERSION(lsn, first) != 0);
          begin_commit(BIT(first));
          unlinked_objects[lsn] = VERSION(lsn, first);
          VERSION(lsn, first) = second << lsn;
          created_objects = created_objects | VERSION(lsn, first)
        }
      :: d_step {
          first < second;
          begin_commit(BIT(first) | BIT(second));
          transfer_tables[lsn] = changed_tables[lsn];
          VERSION(lsn, first) = VERSION(lsn - 1, second);
          VERSION(lsn, second) = VERSION(lsn - 1, first)
        }
      :: else
      fi;
      first = 0;
      second = 0
    }
  od
}

/* RESTORE TABLE: it has read any version that was readable then, and commits now. */
active proctype Restorer() {
  byte source, target, restored_lsn;
  created_objects != 0;
  do
  :: atomic {
      lsn < COMMIT_COUNT;
      select (source : 0 .. TABLE_COUNT - 1);
      select (target : 0 .. TABLE_COUNT - 1);
      select (restored_lsn : 0 .. lsn);
      if
      :: d_step {
#if defined(WITHOUT_RESTORE_EXPIRY_CHECK)
          !IS_PURGED(restored_lsn, source) &&
#elif defined(WITHOUT_RESTORE_PURGE_CHECK)
          restored_lsn >= horizon_lsn &&
#else
          IS_READABLE(restored_lsn, source) &&
#endif
          VERSION(restored_lsn, source) != 0 &&
          VERSION(restored_lsn, source) != VERSION(lsn, target);
          begin_commit(BIT(target));
          transfer_tables[lsn] = BIT(source) | BIT(target);
          is_restore[lsn] = true;
          source_lsn[lsn] = restored_lsn;
          unlinked_objects[lsn] = VERSION(lsn, target);
          VERSION(lsn, target) = VERSION(restored_lsn, source);
          check_invariants()
        }
      :: else
      fi;
      source = 0;
      target = 0;
      restored_lsn = 0
    }
  od
}
