#include "sql/ddl/sequence_restore.h"

#include <variant>

#include "catalog/catalog.h"
#include "common/cryptography.h"
#include "sql/ddl/sequence_history.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/system_definition.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

const SequenceDefinition& get_sequence(const TableState& relation) {
  return relation.version->definition->sequence.value();
}

/// Equal for a sequence and the copies that restores have made of it.
TableId get_original_id(const TableState& relation) {
  const TableId original_id = get_sequence(relation).original_id;
  return original_id != TableId() ? original_id : relation.entry.id;
}

/// Returns the column of `table` that stands for `column` of another version, or null. Column IDs
/// have a meaning only within one table.
const ColumnDefinition* find_counterpart(const TableDefinition& table,
                                         const ColumnDefinition& column, bool is_same_table) {
  auto other = std::ranges::find(table.columns, column.id, &ColumnDefinition::id);
  if (!is_same_table || other == table.columns.end())
    other = std::ranges::find(table.columns, column.name, &ColumnDefinition::name);
  return other == table.columns.end() ? nullptr : &*other;
}

/// The next value of a sequence, or the lost counter whose unknown values it has to follow.
using RestartPosition = std::variant<Int128, std::string>;

/// Gives `sequence` a counter of its own, so that a rollback returns to the former one.
Status restart_counter(SequenceDefinition& sequence, const RestartPosition& position,
                       std::string_view name) {
  if (const auto* lost_id = std::get_if<std::string>(&position)) {
    sequence.counter_id = make_lost_counter_id(*lost_id);
    return {};
  }
  const Int128 value = std::get<Int128>(position);
  if (value != static_cast<std::int64_t>(value)) {
    return make_error(ErrorCode::kSequenceLimitExceeded,
                      "cannot restore sequence \"{}\": it has reached the limit of bigint", name);
  }
  sequence.first_value = static_cast<std::int64_t>(value);
  sequence.counter_id = generate_random_bytes(sequence.counter_id.size());
  return {};
}

/// Returns nothing if `relation` is past the values of `sources`, the last of which is itself. For
/// a sequence that `table` does not own, the user needs the privilege of setval(), or that of
/// nextval() to skip only its own former values. Errors: kInsufficientPrivilege if it would repeat
/// those, and the user has neither.
Task<Result<std::optional<RestartPosition>>> find_restart_value(
    const StatementContext& context, const SequenceHistory& history, TableId table,
    const TableDefinition& relation, std::span<const TableEntry> sources) {
  if (!relation.sequence) co_return std::nullopt;
  const SequenceDefinition& sequence = *relation.sequence;
  const std::uint8_t privileges = get_privileges(*context.authorization, relation);
  const bool can_set = sequence.owning_table == table || (privileges & kUpdatePrivilege) != 0;
  if (!can_set) sources = sources.last(1);
  CO_ASSIGN_OR_RETURN(auto lost_id, co_await history.find_lost_past_counter(context, sources));
  if (!lost_id) {
    std::vector<TableEntry> others(sources.begin(), sources.end());
    std::erase_if(others, [&](const TableEntry& entry) { return entry.id == sources.back().id; });
    CO_ASSIGN_OR_RETURN(lost_id, co_await history.find_lost_counter(context, others));
  }
  if (lost_id && can_set) co_return *lost_id;
  if (lost_id) {
    co_return make_error(
        ErrorCode::kInsufficientPrivilege,
        "cannot restore: a recovery point has lost the former position of sequence "
        "\"{}\", and discarding its present one requires UPDATE",
        sources.back().name.name);
  }
  CO_ASSIGN_OR_RETURN(const auto value,
                      co_await history.find_unused_value(context, sequence, sources,
                                                         SequenceHistory::TargetCounter::kKept));
  if (!value) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const auto position,
                      accept_lost_position(co_await read_position(context, sequence)));
  if (!position || !precedes_value(sequence, get_next_value(sequence, *position), *value))
    co_return std::nullopt;
  if (can_set || (privileges & kUsagePrivilege) != 0) co_return *value;
  co_return make_error(
      ErrorCode::kInsufficientPrivilege,
      "cannot restore: sequence \"{}\" would repeat its former values, and advancing "
      "it requires USAGE",
      sources.back().name.name);
}

/// Advances today's sequence `id` past the values that it and `sources` have returned.
Task<Status> skip_used_values(Environment& environment, const SequenceHistory& history,
                              TableId table, TableId id, std::vector<TableEntry> sources) {
  StatementContext& context = environment.context;
  const TableEntry* entry = find_table_by_id(context, id);
  if (entry == nullptr) co_return Status();
  sources.push_back(*entry);
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, sources.back()));
  // Other tables can use the sequence, so only a change takes its lock.
  CO_ASSIGN_OR_RETURN(auto value, co_await find_restart_value(context, history, table,
                                                              *version->definition, sources));
  if (!value) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_relation_by_id(context, id));
  if (!relation) co_return Status();
  TableEditor editor(environment.get_transaction(), *relation);
  CO_ASSIGN_OR_RETURN(value, co_await find_restart_value(context, history, table,
                                                         editor.get_definition(), sources));
  if (!value) co_return Status();
  CO_RETURN_IF_ERROR(
      restart_counter(editor.edit_definition().sequence.value(), *value, editor.get_name().name));
  editor.finish();
  co_return Status();
}

class SequenceRestore {
 public:
  SequenceRestore(Environment& environment, TableEditor& table, const TableDefinition& replaced,
                  const TableState& past, const CatalogSnapshot& past_snapshot)
      : environment_(environment),
        context_(environment.context),
        table_(table),
        replaced_(replaced),
        past_(past),
        past_snapshot_(past_snapshot),
        is_same_table_(table.get_id() == past.entry.id),
        is_clone_(!is_same_table_ && table.get_name() != past.entry.name) {}

  Task<Status> restore_sequences() {
    CO_ASSIGN_OR_RETURN(unassigned_, co_await lock_owned_sequences(environment_, table_));
    std::vector<TableState> kept_sequences;
    CO_ASSIGN_OR_RETURN(const std::vector<PastSequence> sequences, co_await load_past_sequences());
    std::vector<TableEntry> entries;
    for (const TableState& relation : unassigned_) entries.push_back(relation.entry);
    for (const PastSequence& sequence : sequences) {
      std::ranges::copy(list_sources(sequence), std::back_inserter(entries));
      // No other sequence may take one that still exists.
      const auto same = std::ranges::find(unassigned_, sequence.relation.entry.id,
                                          [](const TableState& state) { return state.entry.id; });
      if (same == unassigned_.end()) continue;
      if (!sequence.is_owned) kept_sequences.push_back(*same);
      unassigned_.erase(same);
    }
    CO_ASSIGN_OR_RETURN(
        const SequenceHistory history,
        co_await SequenceHistory::load_changes(context_, past_, past_snapshot_, entries));
    std::map<std::string, std::string> new_names;
    for (const PastSequence& sequence : sequences) {
      CO_ASSIGN_OR_RETURN(const auto name, co_await restore_sequence(sequence, history));
      new_names[quote_qualified_name(sequence.relation.entry.name)] =
          name.transform(quote_qualified_name).value_or("");
    }
    const auto is_omitted = [&](const std::string& name) {
      return new_names.contains(name) && new_names.at(name).empty();
    };
    for (ColumnDefinition& column : table_.edit_definition().columns) {
      if (std::ranges::any_of(list_sequence_names(column.default_expression), is_omitted)) {
        environment_.notices.push_back(
            {.message =
                 fmt::format("the default of column \"{}\" is not restored, because you had no "
                             "privilege on its dropped sequence",
                             column.name)});
        column.default_expression.clear();
      }
      column.default_expression =
          replace_sequence_names(column.default_expression, [&](const std::string& name) {
            return new_names.contains(name) ? new_names.at(name) : name;
          });
    }
    std::ranges::copy(kept_sequences, std::back_inserter(unassigned_));
    CO_ASSIGN_OR_RETURN(const std::set<TableId> unused, co_await reassign_other_sequences());
    co_return co_await drop_unused_sequences(environment_, table_, false, unused);
  }

 private:
  struct PastSequence {
    TableState relation;
    /// The one that owned it, or else the first whose default named it.
    const ColumnDefinition* column = nullptr;
    bool is_owned = false;
  };

  Task<Result<std::vector<PastSequence>>> load_past_sequences() const {
    const TableDefinition& definition = *past_.version->definition;
    std::map<TableId, const ColumnDefinition*> columns;
    for (const ColumnDefinition& column : definition.columns) {
      for (const TableEntry& entry : list_default_sequences(context_, &column, &past_snapshot_))
        columns.emplace(entry.id, &column);
    }
    for (const TableId id : definition.owned_sequences) columns.emplace(id, nullptr);
    std::vector<PastSequence> sequences;
    for (const auto& [id, column] : columns) {
      const TableEntry* entry = past_snapshot_.find_table(id);
      if (entry == nullptr) continue;
      CO_ASSIGN_OR_RETURN(const auto version, co_await context_.catalog->load_table(
                                                  *entry, context_.interruption.get()));
      const std::optional<SequenceDefinition>& sequence = version->definition->sequence;
      if (!sequence) continue;
      const auto owner =
          std::ranges::find(definition.columns, sequence->owning_column, &ColumnDefinition::id);
      if (sequence->owning_table == past_.entry.id && owner != definition.columns.end()) {
        sequences.push_back({{*entry, version}, &*owner, true});
      } else if (column != nullptr) {
        sequences.push_back({{*entry, version}, column, false});
      }
    }
    co_return sequences;
  }

  /// Returns `sequence`, and those from which its column has taken values until the restore.
  std::vector<TableEntry> list_sources(const PastSequence& sequence) const {
    std::vector<TableEntry> sources = list_default_sequences(
        context_, find_counterpart(replaced_, *sequence.column, is_same_table_));
    sources.push_back(sequence.relation.entry);
    return sources;
  }

  /// Returns the name of the sequence that stands for `sequence` from now on. Returns nothing if it
  /// needs a copy, which would reveal its position to a user without a privilege on it.
  Task<Result<std::optional<QualifiedName>>> restore_sequence(const PastSequence& sequence,
                                                              const SequenceHistory& history) {
    CO_ASSIGN_OR_RETURN(const auto successor, co_await lock_successor(sequence));
    if (!successor) {
      if (!sequence.is_owned &&
          get_privileges(*context_.authorization, *sequence.relation.version->definition) == 0)
        co_return std::nullopt;
      CO_ASSIGN_OR_RETURN(QualifiedName name, co_await copy_sequence(sequence, history));
      co_return name;
    }
    std::vector<TableEntry> sources{sequence.relation.entry};
    if (sequence.is_owned) {
      CO_RETURN_IF_ERROR(co_await adopt_sequence(*successor, sequence));
    } else if (successor->entry.id != sequence.relation.entry.id) {
      CO_RETURN_IF_ERROR(co_await mark_as_copy(*successor, sequence));
      sources = list_sources(sequence);
    }
    CO_RETURN_IF_ERROR(co_await skip_used_values(environment_, history, table_.get_id(),
                                                 successor->entry.id, sources));
    co_return successor->entry.name;
  }

  /// Lets the other tables that shared `sequence` find `successor`.
  Task<Status> mark_as_copy(const TableState& successor, const PastSequence& sequence) {
    const auto can_mark = [&](const TableState& relation) {
      return get_sequence(relation).original_id == TableId() &&
             check_privileges(*context_.authorization, *relation.version->definition, "",
                              kOwnership);
    };
    if (!can_mark(successor)) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto locked,
                        co_await lock_relation_by_id(context_, successor.entry.id));
    if (!locked || !can_mark(*locked)) co_return Status();
    TableEditor editor(environment_.get_transaction(), *locked);
    editor.edit_definition().sequence.value().original_id = get_original_id(sequence.relation);
    editor.finish();
    co_return Status();
  }

  /// Whether the table can become the owner of `copy`.
  bool can_adopt_copy(const TableEntry& entry, const TableDefinition& copy) const {
    return copy.sequence.value().owning_table == TableId() &&
           entry.name.schema == table_.get_name().schema &&
           check_privileges(*context_.authorization, copy, "", kOwnership);
  }

  /// Returns nothing if the table needs a copy. The lock keeps the name until the commit.
  Task<Result<std::optional<TableState>>> lock_successor(const PastSequence& sequence) {
    // After OWNED BY NONE, a copy would repeat the values that other tables still take.
    if (is_same_table_ || !sequence.is_owned ||
        std::ranges::contains(replaced_.owned_sequences, sequence.relation.entry.id)) {
      CO_ASSIGN_OR_RETURN(auto same, co_await lock_relation_by_id(
                                         context_, sequence.relation.entry.id, kRowChangeLock));
      if (same) co_return same;
    }
    if (auto owned = take_owned_successor(sequence)) co_return owned;
    if (sequence.is_owned && is_clone_) co_return std::nullopt;
    // The tables that shared a dropped sequence share its copy, whichever is restored first.
    const TableId original_id = get_original_id(sequence.relation);
    const RelationFilter is_copy = [&](const TableDefinition& relation) {
      return relation.sequence && relation.sequence->original_id == original_id &&
             (relation.owner == table_.get_definition().owner ||
              is_trusted_copy(context_, relation, *sequence.relation.version->definition));
    };
    CO_ASSIGN_OR_RETURN(std::set<TableId> candidates, co_await find_relations(context_, is_copy));
    if (!sequence.is_owned) {
      if (const auto copy = find_unrecorded_copy(sequence); copy && candidates.empty())
        candidates = {*copy};
      // The column may have got a new sequence in its place.
      const std::vector<TableEntry> sources = list_sources(sequence);
      if (sources.size() == 2 && can_replace(sources.front(), sequence) &&
          (candidates.empty() || candidates.contains(sources.front().id))) {
        candidates = {sources.front().id};
      }
    }
    for (const TableId id : candidates) {
      CO_ASSIGN_OR_RETURN(auto copy, co_await lock_relation_by_id(context_, id, kRowChangeLock));
      if (copy && (!sequence.is_owned || can_adopt_copy(copy->entry, *copy->version->definition)))
        co_return copy;
    }
    co_return std::nullopt;
  }

  /// Whether `entry` is newer than the restored position, and has no other owner than `sequence`.
  bool can_replace(const TableEntry& entry, const PastSequence& sequence) const {
    // `find_relations` has loaded it.
    const auto version = find_loaded_version(context_, entry);
    if (past_snapshot_.find_table(entry.id) != nullptr || !version ||
        !version->definition->sequence)
      return false;
    const TableEntry* owner =
        find_table_by_id(context_, version->definition->sequence->owning_table);
    const TableEntry* former_owner =
        past_snapshot_.find_table(get_sequence(sequence.relation).owning_table);
    return owner == nullptr || (former_owner != nullptr && owner->name == former_owner->name);
  }

  /// A copy by release 3 has only the names of the sequence and of its owning table.
  std::optional<TableId> find_unrecorded_copy(const PastSequence& sequence) const {
    const TableEntry* owner =
        past_snapshot_.find_table(get_sequence(sequence.relation).owning_table);
    if (owner == nullptr) return std::nullopt;
    const QualifiedName& name = sequence.relation.entry.name;
    const TableEntry* copy = find_table(context_, {name.schema, name.name});
    const TableEntry* table = find_table(context_, {owner->name.schema, owner->name.name});
    if (copy == nullptr || table == nullptr) return std::nullopt;
    // `find_relations` has loaded it.
    const auto version = find_loaded_version(context_, *copy);
    if (!version || !version->definition->sequence ||
        version->definition->sequence->owning_table != table->id ||
        !is_trusted_copy(context_, *version->definition, *sequence.relation.version->definition)) {
      return std::nullopt;
    }
    return copy->id;
  }

  std::optional<TableState> take_owned_successor(const PastSequence& sequence) {
    auto successor =
        std::ranges::find(unassigned_, get_original_id(sequence.relation), get_original_id);
    const ColumnDefinition* column = find_counterpart(replaced_, *sequence.column, is_same_table_);
    if (successor == unassigned_.end() && column != nullptr && sequence.is_owned) {
      successor = std::ranges::find(unassigned_, column->id, [](const TableState& relation) {
        return get_sequence(relation).owning_column;
      });
    }
    if (successor == unassigned_.end()) return std::nullopt;
    TableState relation = std::move(*successor);
    unassigned_.erase(successor);
    return relation;
  }

  /// Gives `successor` the role of `sequence`, if the table owns it, or can own that copy.
  Task<Status> adopt_sequence(const TableState& successor, const PastSequence& sequence) {
    const bool is_copy = successor.entry.id != sequence.relation.entry.id;
    const auto can_adopt = [&](const TableState& relation) {
      return get_sequence(relation).owning_table == table_.get_id() ||
             (is_copy && can_adopt_copy(relation.entry, *relation.version->definition));
    };
    if (!can_adopt(successor)) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto locked,
                        co_await lock_relation_by_id(context_, successor.entry.id));
    if (!locked || !can_adopt(*locked)) co_return Status();
    const SequenceDefinition& former = get_sequence(sequence.relation);
    TableEditor editor(environment_.get_transaction(), *locked);
    SequenceDefinition& adopted = editor.edit_definition().sequence.value();
    if (std::exchange(adopted.owning_table, table_.get_id()) == TableId())
      table_.edit_definition().owned_sequences.push_back(successor.entry.id);
    if (const UserId owner = editor.get_definition().owner;
        owner != table_.get_definition().owner) {
      transfer_ownership(editor.edit_definition(), table_.get_definition().owner);
      // Its tables still use the copy.
      update_grants(editor.edit_definition(), owner, kUsagePrivilege, true);
    }
    adopted.owning_column = former.owning_column;
    adopted.is_identity = former.is_identity;
    const bool is_reversed = (adopted.increment > 0) != (former.increment > 0);
    if (is_copy && is_reversed) {
      adopted.increment = former.increment;
      adopted.start = former.start;
      CO_RETURN_IF_ERROR(restart_counter(adopted, Int128{former.start}, editor.get_name().name));
    }
    const bool is_narrower = describe_type(adopted.type).size < describe_type(former.type).size;
    // The sequence of an identity column follows the type of that column.
    if ((is_copy && is_reversed) || (is_narrower && (is_copy || former.is_identity))) {
      if (is_narrower) adopted.type = former.type;
      adopted.minimum = std::min(adopted.minimum, former.minimum);
      adopted.maximum = std::max(adopted.maximum, former.maximum);
    }
    if (adopted != get_sequence(*locked)) editor.finish();
    co_return Status();
  }

  /// The copy has its own counter, so that setval() on a clone cannot rewind the source.
  Task<Result<QualifiedName>> copy_sequence(const PastSequence& sequence,
                                            const SequenceHistory& history) {
    const auto& [entry, version] = sequence.relation;
    QualifiedName name{table_.get_name().schema, entry.name.name};
    // The table that owned the sequence can adopt the copy only in its own schema.
    if (!sequence.is_owned && can_create_in(*context_.authorization, entry.name.schema)) {
      CO_RETURN_IF_ERROR(co_await lock_schema(context_, entry.name.schema, LockMode::kShared));
      if (can_create_in(*context_.authorization, entry.name.schema)) {
        CO_ASSIGN_OR_RETURN(const bool is_unused, co_await lock_unused_name(context_, entry.name));
        if (is_unused) name = entry.name;
      }
    }
    bool keeps_name = !sequence.is_owned || table_.get_name() == past_.entry.name;
    if (keeps_name) {
      CO_ASSIGN_OR_RETURN(keeps_name, co_await lock_unused_name(context_, name));
    }
    if (!keeps_name) {
      CO_ASSIGN_OR_RETURN(name.name,
                          co_await table_.reserve_name("", sequence.column->name, "seq"));
    }
    SequenceDefinition copy = get_sequence(sequence.relation);
    const std::vector<TableEntry> sources = list_sources(sequence);
    CO_ASSIGN_OR_RETURN(const auto unused_value,
                        co_await history.find_unused_value(
                            context_, copy, sources, SequenceHistory::TargetCounter::kCopied));
    const Int128 value = unused_value.value_or(copy.first_value);
    CO_ASSIGN_OR_RETURN(auto lost_id, co_await history.find_lost_past_counter(context_, sources));
    if (!lost_id) {
      CO_ASSIGN_OR_RETURN(lost_id, co_await history.find_lost_counter(context_, sources));
    }
    CO_RETURN_IF_ERROR(
        restart_counter(copy, lost_id ? RestartPosition(*lost_id) : value, entry.name.name));
    // No other table may take the sequence of a clone for the original.
    copy.original_id =
        sequence.is_owned && is_clone_ ? TableId() : get_original_id(sequence.relation);
    copy.owning_table = sequence.is_owned ? table_.get_id() : TableId();
    copy.owning_column = sequence.is_owned ? copy.owning_column : ColumnId();
    copy.is_identity &= sequence.is_owned;
    // The owner of the table gets no control over a sequence that it had only used.
    const UserId table_owner = table_.get_definition().owner;
    UserId owner = table_owner;
    if (!sequence.is_owned && context_.authorization->is_superuser &&
        version->definition->owner != table_owner) {
      CO_ASSIGN_OR_RETURN(owner, co_await lock_referenced_user(environment_, ""));
    }
    TableEditor editor(environment_.get_transaction(), name, owner);
    if (owner != table_owner)
      update_grants(editor.edit_definition(), table_owner, kUsagePrivilege, true);
    for (const ColumnDefinition& column : version->definition->columns)
      CO_RETURN_IF_ERROR(editor.add_column(column));
    editor.edit_definition().sequence = std::move(copy);
    CO_ASSIGN_OR_RETURN(const TableState relation, co_await finish_relation(environment_, editor));
    if (sequence.is_owned) table_.edit_definition().owned_sequences.push_back(relation.entry.id);
    co_return name;
  }

  /// Lets each of `unassigned_` follow its column. Returns those that have none, and are newer than
  /// the restored version.
  Task<Result<std::set<TableId>>> reassign_other_sequences() {
    std::set<TableId> unused_sequences;
    for (const TableState& relation : unassigned_) {
      const ColumnId id = get_sequence(relation).owning_column;
      const auto owner = std::ranges::find(replaced_.columns, id, &ColumnDefinition::id);
      const ColumnDefinition* column =
          owner == replaced_.columns.end()
              ? nullptr
              : find_counterpart(table_.get_definition(), *owner, is_same_table_);
      if (column != nullptr && column->id == id) continue;
      if (column == nullptr && (past_snapshot_.find_table(relation.entry.id) == nullptr ||
                                get_sequence(relation).is_identity)) {
        unused_sequences.insert(relation.entry.id);
        continue;
      }
      // `skip_used_values` may have changed it.
      CO_ASSIGN_OR_RETURN(const auto current,
                          co_await lock_relation_by_id(context_, relation.entry.id));
      TableEditor editor(environment_.get_transaction(), current.value());
      SequenceDefinition& sequence = editor.edit_definition().sequence.value();
      sequence.owning_column = column != nullptr ? column->id : ColumnId();
      if (column == nullptr) sequence.owning_table = {};
      editor.finish();
    }
    co_return unused_sequences;
  }

  Environment& environment_;
  StatementContext& context_;
  TableEditor& table_;
  const TableDefinition& replaced_;
  const TableState& past_;
  const CatalogSnapshot& past_snapshot_;
  const bool is_same_table_;
  const bool is_clone_;
  /// The sequences that the table owns, and that stand for no former one yet.
  std::vector<TableState> unassigned_;
};

}  // namespace

Task<Status> restore_table_sequences(Environment& environment, TableEditor& table,
                                     const TableDefinition& replaced, const TableState& past,
                                     const CatalogSnapshot& past_snapshot) {
  SequenceRestore restore(environment, table, replaced, past, past_snapshot);
  co_return co_await restore.restore_sequences();
}

Task<Status> restore_partition_sequences(Environment& environment, const TableEditor& table,
                                         const TableState& past,
                                         const CatalogSnapshot& past_snapshot) {
  const StatementContext& context = environment.context;
  std::map<TableId, std::vector<TableEntry>> sources;
  std::vector<TableEntry> entries;
  for (const ColumnDefinition& column : table.get_definition().columns) {
    const ColumnDefinition* past_column =
        find_counterpart(*past.version->definition, column, table.get_id() == past.entry.id);
    const auto past_entries = list_default_sequences(context, past_column, &past_snapshot);
    for (const TableEntry& entry : list_default_sequences(context, &column)) {
      entries.push_back(entry);
      std::ranges::copy(past_entries, std::back_inserter(entries));
      // A default can name several sequences, of which none stands for another.
      const bool is_kept = std::ranges::contains(past_entries, entry.id, &TableEntry::id);
      std::vector<TableEntry>& replaced_entries = sources[entry.id];
      if (!is_kept) std::ranges::copy(past_entries, std::back_inserter(replaced_entries));
    }
  }
  // An application can call nextval() itself.
  for (const TableId id : table.get_definition().owned_sequences) {
    const TableEntry* entry = find_table_by_id(context, id);
    if (entry != nullptr && sources.try_emplace(id).second) entries.push_back(*entry);
  }
  CO_ASSIGN_OR_RETURN(const SequenceHistory history, co_await SequenceHistory::load_changes(
                                                         context, past, past_snapshot, entries));
  for (const auto& [id, replaced_entries] : sources)
    CO_RETURN_IF_ERROR(
        co_await skip_used_values(environment, history, table.get_id(), id, replaced_entries));
  co_return Status();
}

}  // namespace fenceline::ddl
