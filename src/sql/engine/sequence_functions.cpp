#include "common/concurrency.h"
#include "common/interruptible_wait.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/catalog/catalog_objects.h"
#include "sql/engine/lifo_thread_pool.h"
#include "sql/engine/session_functions.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

using Call = const FunctionCall&;

/// The first two arguments are the name, and the index in `call.sequences`.
AccessedSequence get_sequence(Call call, std::uint8_t accepted_privileges) {
  std::optional<AccessedSequence> sequence = call.sequences->at(call.get_integer(1));
  if (!sequence) {
    // The text of a regclass is a number if no relation has that OID.
    const TableName name =
        parse_relation_name(call.get_text(0)).value_or(TableName{"", call.get_text(0)});
    const CatalogRelation* relation = call.objects->find_relation(name);
    if (relation == nullptr) throw_error(make_undefined_table_error(name).error());
    const TableId id =
        relation->definition ? call.summaries->get_summary(*relation).entry.id : TableId();
    sequence =
        get_or_throw(access_sequence(call.context, id, name.name, relation->definition.get()));
  }
  get_or_throw(sequence->check_any_privilege(accepted_privileges));
  call.sequence_calls->replaced_counters->apply_replacements(*sequence);
  return *std::move(sequence);
}

/// Blocks the query thread, which its pool replaces. The write needs none.
Status wait_for_write(Call call, const SequenceAllocator::PendingWrite& write) {
  const LifoThreadPool::BlockingScope scope;
  return get_or_throw(run_to_completion(wait_interruptibly(write, *call.context.interruption)));
}

void record_value(Call call, TableId sequence, std::int64_t value, bool is_generated) {
  call.sequence_calls->values.record_value(*call.context.sequences, call.get_integer(1), sequence,
                                           value, is_generated);
}

std::optional<std::int64_t> find_value(Call call, TableId sequence, std::int64_t call_index) {
  get_or_throw(call.sequence_calls->record_read(sequence, call_index));
  return call.sequence_calls->values.find_value(*call.context.sequences, sequence);
}

/// Throws, unless the call belongs to a subquery whose result no row has used yet.
Value report_undefined_value(Call call, std::int64_t call_index, std::string_view subject) {
  get_or_throw(call.sequence_calls->record_error(
      call_index, make_error(ErrorCode::kObjectNotInPrerequisiteState,
                             "{} is not yet defined in this session", subject)));
  return Null();
}

Value generate_value(Call call) {
  const AccessedSequence sequence = get_sequence(call, kUsagePrivilege | kUpdatePrivilege);
  SequenceAllocator& allocator = *get_or_throw(get_allocator(call.context, "nextval"));
  get_or_throw(call.sequence_calls->record_write(sequence.id, call.get_integer(1)));
  while (true) {
    const auto result = allocator.take_value(sequence);
    if (const auto* value = std::get_if<std::int64_t>(&result)) {
      record_value(call, sequence.id, *value, true);
      return *value;
    }
    get_or_throw(wait_for_write(call, std::get<SequenceAllocator::PendingWrite>(result)));
  }
}

/// For setval() on a sequence with uncommitted options, whose committed counter other sessions use.
/// A `position` beyond their reach needs a new counter. On the shared counter, an earlier position
/// would repeat values after a rollback. On a new one, a position within their reach would repeat
/// those that they take before the commit.
void protect_shared_values(Call call, NamedSequence& sequence, SequencePosition position) {
  ReplacedCounters& counters = *call.sequence_calls->replaced_counters;
  const auto shared = call.sequence_calls->shared_counters.find(sequence.definition.counter_id);
  const bool is_shared = shared != call.sequence_calls->shared_counters.end();
  const std::optional<SequenceDefinition> committed =
      is_shared ? shared->second : counters.find_origin(sequence);
  if (!committed) return;
  if (committed->increment > 0 ? position.value > committed->maximum
                               : position.value < committed->minimum) {
    if (is_shared) counters.replace_counter(sequence, position.value, *committed);
    return;
  }
  const SequencePosition current =
      get_or_throw(run_to_completion(read_position(call.context, sequence.definition)));
  const bool is_backward =
      position.value == current.value
          ? current.is_called && !position.is_called
          : (position.value < current.value) == (sequence.definition.increment > 0);
  if (is_shared && !is_backward) return;
  throw_error(
      ErrorCode::kFeatureNotSupported,
      "setval cannot move sequence \"{}\" back from {} to {} in the transaction that has changed "
      "its options; commit first, or use ALTER SEQUENCE ... RESTART",
      sequence.name, current.value, position.value);
}

Value set_value(Call call) {
  AccessedSequence sequence = get_sequence(call, kUpdatePrivilege);
  get_or_throw(get_allocator(call.context, "setval"));
  get_or_throw(call.sequence_calls->record_write(sequence.id, call.get_integer(1)));
  const SequencePosition position{call.get_integer(2),
                                  call.arguments.size() == 3 || call.get_integer(3) != 0};
  const SequenceDefinition& definition = sequence.definition;
  if (position.value < definition.minimum || position.value > definition.maximum) {
    throw_error(ErrorCode::kNumericValueOutOfRange,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", position.value,
                sequence.name, definition.minimum, definition.maximum);
  }
  const LifoThreadPool::BlockingScope scope;
  protect_shared_values(call, sequence, position);
  get_or_throw(run_to_completion(store_position(call.context, sequence, position)));
  if (position.is_called) record_value(call, sequence.id, position.value, false);
  return position.value;
}

Value get_current_value(Call call) {
  const AccessedSequence sequence = get_sequence(call, kUsagePrivilege | kSelectPrivilege);
  if (const auto value = find_value(call, sequence.id, call.get_integer(1))) return *value;
  return report_undefined_value(call, call.get_integer(1),
                                fmt::format("currval of sequence \"{}\"", sequence.name));
}

Value get_last_value(Call call) {
  const TableId sequence = call.sequence_calls->values.get_last_sequence(*call.context.sequences);
  if (sequence == call.sequence_calls->last_sequence)
    get_or_throw(call.sequence_calls->last_sequence_status);
  if (const auto value = find_value(call, sequence, kLastvalIndex)) return *value;
  return report_undefined_value(call, kLastvalIndex, "lastval");
}

}  // namespace

std::vector<SessionFunction> declare_sequence_functions() {
  std::vector<SessionFunction> functions{{"nextval(text, int4) int8", generate_value},
                                         {"currval(text, int4) int8", get_current_value},
                                         {"setval(text, int4, int8) int8", set_value},
                                         {"setval(text, int4, int8, bool) int8", set_value},
                                         {"lastval() int8", get_last_value}};
  for (SessionFunction& function : functions) function.is_volatile = true;
  return functions;
}

}  // namespace fenceline
