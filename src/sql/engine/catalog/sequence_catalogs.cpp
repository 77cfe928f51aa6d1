#include "sql/engine/catalog/sequence_catalogs.h"

#include "common/concurrency.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/system_views.h"
#include "sql/query/past_tables.h"
#include "sql/query/privileges.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 16;

auto list_sequences(const ExecutionState& state) {
  return state.objects->relations | std::views::values |
         std::views::filter([](const CatalogRelation& relation) {
           return relation.kind == RelationKind::kSequence;
         });
}

void add_sequence_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_sequences(state)) {
    const SequenceDefinition& sequence = *relation.definition->sequence;
    rows.add_row({{"seqrelid", relation.oid},
                  {"seqtypid", std::to_underlying(sequence.type)},
                  {"seqstart", sequence.start},
                  {"seqincrement", sequence.increment},
                  {"seqmax", sequence.maximum},
                  {"seqmin", sequence.minimum},
                  {"seqcache", sequence.cache_size},
                  {"seqcycle", sequence.is_cyclic}});
  }
}

void add_position_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_sequences(state)) {
    const SequenceDefinition& sequence = *relation.definition->sequence;
    const SequencePosition position = state.sequence_positions.at(sequence.counter_id);
    const bool may_read = (get_privileges(*state.context.authorization, *relation.definition) &
                           (kSelectPrivilege | kUsagePrivilege)) != 0;
    const DataType type{sequence.type};
    rows.add_row(
        {{"schemaname", relation.name.schema},
         {"sequencename", relation.name.name},
         {"sequenceowner", std::string(state.objects->find_user_name(relation.owner))},
         {"data_type", make_oid_alias(get_type_oid(type), format_as(type))},
         {"start_value", sequence.start},
         {"min_value", sequence.minimum},
         {"max_value", sequence.maximum},
         {"increment_by", sequence.increment},
         {"cycle", sequence.is_cyclic},
         {"cache_size", sequence.cache_size},
         {"last_value", may_read && position.is_called ? Value(position.value) : Value()}});
  }
}

void add_data_rows(const ExecutionState& state, ViewRows& rows) {
  for (const CatalogRelation& relation : list_sequences(state)) {
    const TableDefinition& definition = *relation.definition;
    if ((get_privileges(*state.context.authorization, definition) & kSelectPrivilege) == 0)
      continue;
    const SequencePosition position = state.sequence_positions.at(definition.sequence->counter_id);
    rows.add_row({{"seqrelid", relation.oid},
                  {"last_value", position.value},
                  {"is_called", position.is_called}});
  }
}

Task<Status> load_position(ExecutionState& state, const TableDefinition& relation) {
  if (!relation.sequence) co_return Status();
  CO_ASSIGN_OR_RETURN(state.sequence_positions[relation.sequence->counter_id],
                      co_await read_position(state.context, *relation.sequence));
  co_return Status();
}

}  // namespace

Task<Status> resolve_sequences(ExecutionState& state,
                               std::span<const SequenceReference> references) {
  for (const SequenceReference& reference : references) {
    std::optional<AccessedSequence>& sequence = state.sequences.emplace_back();
    if (reference.name.empty()) continue;
    CO_ASSIGN_OR_RETURN(sequence, co_await resolve_sequence(state.context, reference.name));
    if (reference.is_identity) sequence->privileges = kUsagePrivilege;
  }
  for (const std::optional<AccessedSequence>& sequence : state.sequences)
    CO_RETURN_IF_ERROR(check_committed_direction(state.context, sequence ? &*sequence : nullptr));
  co_return Status();
}

Task<Status> load_sequence_positions(ExecutionState& state) {
  const auto& tables = state.summaries->tables;
  const auto start_load = [&](std::size_t index) {
    return load_position(state, *tables[index]->definition);
  };
  co_return co_await run_concurrently(tables.size(), kMaxConcurrentReads, start_load);
}

Task<Result<RowBatch>> read_sequence_row(const StatementContext& context, const TableName& name,
                                         const SequenceDefinition& sequence) {
  // A kept snapshot is a past position too, but sequences are outside every snapshot.
  const bool reads_past = !name.as_of.empty() || context.settings->as_of;
  const CatalogSnapshot* past =
      reads_past && context.past_tables ? context.past_tables->find_snapshot(name) : nullptr;
  Task<Result<SequencePosition>> read =
      past != nullptr ? read_counter(context, sequence, *past) : read_position(context, sequence);
  CO_ASSIGN_OR_RETURN(const SequencePosition position, co_await std::move(read));
  std::vector<ColumnVector> columns;
  for (const std::int64_t value :
       {position.value, std::int64_t{0}, std::int64_t{position.is_called}})
    columns.emplace_back(PhysicalType::kInteger).integers.push_back(value);
  co_return make_row_batch(std::move(columns));
}

std::vector<SystemView> declare_sequence_catalogs() {
  return {
      declare_view({"pg_catalog", "pg_sequence"}, 2224,
                   "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, "
                   "seqmin int8, seqcache int8, seqcycle bool",
                   add_sequence_rows),
      declare_view({"pg_catalog", "pg_sequences"}, 0,
                   "schemaname name, sequencename name, sequenceowner name, data_type regtype, "
                   "start_value int8, min_value int8, max_value int8, increment_by int8, cycle "
                   "bool, cache_size int8, last_value int8",
                   add_position_rows),
      // The rows of pg_get_sequence_data().
      declare_view({"pg_catalog", "pg_sequence_data"}, 0,
                   "seqrelid oid, last_value int8, is_called bool", add_data_rows),
  };
}

}  // namespace fenceline
