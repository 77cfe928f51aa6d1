#include "common/cryptography.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"

namespace fenceline::ddl {
namespace {

using enum SequenceOption::Kind;

constexpr std::size_t kCounterIdSize = 16;

const SequenceOption* find_option(const SequenceOptions& options, SequenceOption::Kind kind) {
  const auto option = std::ranges::find(options, kind, &SequenceOption::kind);
  return option == options.end() ? nullptr : &*option;
}

std::int64_t get_type_maximum(TypeId type) {
  return std::numeric_limits<std::int64_t>::max() >> (64 - 8 * describe_type(type).size);
}

std::int64_t get_type_minimum(TypeId type) { return -get_type_maximum(type) - 1; }

Status check_in_range(std::string_view name, std::int64_t value, std::int64_t minimum,
                      std::int64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidParameterValue, "{} ({}) must be between {} and {}", name,
                    value, minimum, maximum);
}

/// `current_value` is absent for a new sequence.
Status apply_options(SequenceDefinition& sequence, const SequenceOptions& options,
                     std::optional<std::int64_t> current_value) {
  for (const SequenceOption& option : options) {
    if (find_option(options, option.kind) != &option || option.kind == kName)
      return make_error(ErrorCode::kSyntaxError, "conflicting or redundant sequence options");
  }
  // A limit that follows the type also does so with NO MINVALUE or NO MAXVALUE.
  bool resets_minimum = false;
  bool resets_maximum = false;
  if (const SequenceOption* option = find_option(options, kType)) {
    if (!is_integer_type(option->type.id) || option->type.is_array) {
      return make_error(
          ErrorCode::kInvalidParameterValue,
          "the type of a sequence or an identity column must be smallint, integer, or bigint");
    }
    const TypeId old_type = std::exchange(sequence.type, option->type.id);
    resets_minimum = current_value && sequence.minimum == get_type_minimum(old_type);
    resets_maximum = current_value && sequence.maximum == get_type_maximum(old_type);
  }
  const auto get_number = [&](SequenceOption::Kind kind, std::int64_t default_value) {
    const SequenceOption* option = find_option(options, kind);
    return option != nullptr ? option->number.value_or(default_value) : default_value;
  };
  const std::int64_t type_minimum = get_type_minimum(sequence.type);
  const std::int64_t type_maximum = get_type_maximum(sequence.type);
  sequence.increment = get_number(kIncrement, sequence.increment);
  const bool is_ascending = sequence.increment > 0;
  if (!current_value || resets_minimum || find_option(options, kMinimum))
    sequence.minimum = get_number(kMinimum, is_ascending && !resets_minimum ? 1 : type_minimum);
  if (!current_value || resets_maximum || find_option(options, kMaximum))
    sequence.maximum = get_number(kMaximum, is_ascending || resets_maximum ? type_maximum : -1);
  if (!current_value) sequence.start = is_ascending ? sequence.minimum : sequence.maximum;
  sequence.start = get_number(kStart, sequence.start);
  sequence.cache_size = get_number(kCache, sequence.cache_size);
  if (find_option(options, kCycle)) sequence.is_cyclic = get_number(kCycle, 0) != 0;
  if (!current_value || find_option(options, kRestart)) {
    sequence.counter_id = generate_random_bytes(kCounterIdSize);
    current_value = sequence.first_value = get_number(kRestart, sequence.start);
  }
  if (sequence.increment == 0)
    return make_error(ErrorCode::kInvalidParameterValue, "INCREMENT must not be zero");
  RETURN_IF_ERROR(check_in_range("MAXVALUE", sequence.maximum, type_minimum + 1, type_maximum));
  RETURN_IF_ERROR(check_in_range("MINVALUE", sequence.minimum, type_minimum, sequence.maximum - 1));
  RETURN_IF_ERROR(
      check_in_range("START value", sequence.start, sequence.minimum, sequence.maximum));
  RETURN_IF_ERROR(
      check_in_range("RESTART value", *current_value, sequence.minimum, sequence.maximum));
  return check_in_range("CACHE", sequence.cache_size, 1, get_type_maximum(TypeId::kBigint));
}

/// Applies `OWNED BY names` to an existing sequence.
Task<Status> set_owning_column(Environment& environment, TableEditor& editor,
                               const std::vector<std::string>& names) {
  SequenceDefinition& sequence = *editor.edit_definition().sequence;
  if (sequence.is_identity)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "cannot change ownership of identity sequence");
  sequence.owning_table = {};
  sequence.owning_column = {};
  if (names.empty()) co_return Status();
  if (names.size() != 2 && names.size() != 3)
    co_return make_error(ErrorCode::kSyntaxError,
                         "invalid OWNED BY option; specify table.column or NONE");
  const TableName table_name{names.size() == 3 ? names[0] : "", names[names.size() - 2]};
  CO_ASSIGN_OR_RETURN(const auto state, co_await environment.lock_owned_table(table_name));
  TableEditor table(environment.get_transaction(), *state);
  if (table.get_name().schema != editor.get_name().schema ||
      table.get_definition().owner != editor.get_definition().owner) {
    co_return make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        "sequence must have the same owner and schema as the table it is linked to");
  }
  CO_ASSIGN_OR_RETURN(const ColumnDefinition* column, table.find_column(names.back()));
  sequence.owning_table = table.get_id();
  sequence.owning_column = column->id;
  std::vector<TableId>& owned = table.edit_definition().owned_sequences;
  if (!std::ranges::contains(owned, editor.get_id())) owned.push_back(editor.get_id());
  table.finish();
  co_return Status();
}

/// Makes the new relation of `editor` a sequence.
Status define_sequence(TableEditor& editor, const SequenceOptions& options) {
  constexpr std::array<std::pair<const char*, TypeId>, 3> kColumns{
      {{"last_value", TypeId::kBigint},
       {"log_cnt", TypeId::kBigint},
       {"is_called", TypeId::kBoolean}}};
  for (const auto& [name, type] : kColumns)
    RETURN_IF_ERROR(editor.add_column({.name = name, .type = {type}, .is_nullable = false}));
  return apply_options(editor.edit_definition().sequence.emplace(), options, std::nullopt);
}

/// Whether no other session can use the counter of the locked sequence `relation`.
bool has_uncommitted_counter(const Transaction& transaction, const TableState& relation) {
  const auto& base = transaction.get_write_set().get_table(relation.entry.id).base;
  return !base || base->version->definition->sequence.value().counter_id !=
                      relation.version->definition->sequence.value().counter_id;
}

Task<Status> alter_sequence(Environment& environment, const TableState& relation,
                            const SequenceOptions& options) {
  TableEditor editor(environment.get_transaction(), relation);
  SequenceDefinition& sequence = *editor.edit_definition().sequence;
  const std::string former_counter_id = sequence.counter_id;
  SequencePosition position;
  // A recovery point can have lost the position, which RESTART does not need.
  if (!find_option(options, kRestart)) {
    CO_ASSIGN_OR_RETURN(position, co_await read_position(environment.context, sequence));
  }
  CO_RETURN_IF_ERROR(apply_options(sequence, options, position.value));
  if (const SequenceOption* owner = find_option(options, kOwnedBy))
    CO_RETURN_IF_ERROR(co_await set_owning_column(environment, editor, owner->names));
  // A rollback to a savepoint then returns to the present position; see `ReplacedCounters`.
  const auto counters = environment.context.sequences->get_replaced_counters();
  const bool copies_counter =
      counters->open_query_count == 0 && sequence.counter_id == former_counter_id &&
      options.size() > (find_option(options, kOwnedBy) != nullptr ? 1 : 0) &&
      has_uncommitted_counter(environment.get_transaction(), relation);
  if (copies_counter) {
    sequence.counter_id = generate_random_bytes(kCounterIdSize);
    sequence.first_value = position.value;
  }
  const NamedSequence altered{relation.entry.id, relation.entry.name.name, sequence};
  if (copies_counter && position.is_called)
    CO_RETURN_IF_ERROR(co_await store_position(environment.context, altered, position));
  editor.finish();
  if (altered.definition.counter_id != former_counter_id)
    counters->record_alteration(former_counter_id, altered, copies_counter);
  co_return Status();
}

std::unexpected<Error> make_column_state_error(const TableEditor& table, std::string_view column,
                                               std::string_view state) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "column \"{}\" of relation \"{}\" {}",
                    column, table.get_name().name, state);
}

constexpr std::string_view kNoIdentityState = "is not an identity column";

}  // namespace

Task<Status> execute(Environment& environment, const CreateSequence& statement) {
  CO_ASSIGN_OR_RETURN(
      auto editor, co_await start_relation(environment, statement.name, statement.if_not_exists));
  if (!editor) co_return Status();
  CO_RETURN_IF_ERROR(define_sequence(*editor, statement.options));
  CO_ASSIGN_OR_RETURN(const TableState relation, co_await finish_relation(environment, *editor));
  const SequenceOption* owner = find_option(statement.options, kOwnedBy);
  if (owner == nullptr) co_return Status();
  const SequenceOptions options{*owner};
  co_return co_await alter_sequence(environment, relation, options);
}

Task<Status> execute(Environment& environment, const AlterSequence& statement) {
  CO_ASSIGN_OR_RETURN(const auto relation,
                      co_await environment.lock_owned_relation(
                          statement.name, RelationKinds::kSequence, statement.if_exists));
  if (!relation) co_return Status();
  co_return co_await alter_sequence(environment, *relation, statement.options);
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AddIdentity& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  if (column->is_nullable)
    co_return make_column_state_error(editor, action.name,
                                      "must be declared NOT NULL before identity can be added");
  if (!column->default_expression.empty() || column->is_generated())
    co_return make_column_state_error(editor, action.name,
                                      "already has a default value or an identity");
  QualifiedName name{editor.get_name().schema};
  SequenceOptions options = action.identity.options;
  options.push_back({.kind = kType, .type = column->type});
  if (const auto option = std::ranges::find(options, kName, &SequenceOption::kind);
      option != options.end()) {
    if (option->names.size() > 2 || (option->names.size() == 2 && option->names[0] != name.schema))
      co_return make_error(
          ErrorCode::kFeatureNotSupported,
          "SEQUENCE NAME in another schema than that of the table is not supported");
    name.name = option->names.back();
    options.erase(option);
  }
  if (find_option(options, kOwnedBy))
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "OWNED BY is not supported for an identity column");
  CO_ASSIGN_OR_RETURN(name.name, co_await editor.reserve_name(name.name, action.name, "seq"));
  TableEditor sequence_editor(environment.get_transaction(), name, editor.get_definition().owner);
  CO_RETURN_IF_ERROR(define_sequence(sequence_editor, options));
  SequenceDefinition& sequence = *sequence_editor.edit_definition().sequence;
  sequence.owning_table = editor.get_id();
  sequence.owning_column = column->id;
  sequence.is_identity = action.identity.kind != IdentityKind::kNone;
  CO_ASSIGN_OR_RETURN(const TableState relation,
                      co_await finish_relation(environment, sequence_editor));
  editor.edit_definition().owned_sequences.push_back(relation.entry.id);
  column->default_expression = make_nextval_call(quote_qualified_name(name));
  column->identity = action.identity.kind;
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AlterIdentity& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  if (column->identity == IdentityKind::kNone)
    co_return make_column_state_error(editor, action.name, kNoIdentityState);
  column->identity = action.kind.value_or(column->identity);
  if (action.options.empty()) co_return Status();
  if (find_option(action.options, kType))
    co_return make_error(ErrorCode::kSyntaxError,
                         "the sequence of an identity column has the type of the column");
  CO_ASSIGN_OR_RETURN(const TableName name,
                      parse_relation_name(parse_nextval_call(column->default_expression).value()));
  const AlterSequence statement{name, false, action.options};
  co_return co_await execute(environment, statement);
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropIdentity& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  if (column->identity == IdentityKind::kNone)
    co_return environment.skip_if(action.if_exists,
                                  make_column_state_error(editor, action.name, kNoIdentityState));
  column->identity = IdentityKind::kNone;
  column->default_expression.clear();
  co_return co_await drop_unused_sequences(environment, editor, false);
}

Task<Result<IdentitySpecification>> copy_identity(const StatementContext& context,
                                                  const ColumnDefinition& column) {
  const std::string name = parse_nextval_call(column.default_expression).value();
  CO_ASSIGN_OR_RETURN(const AccessedSequence source, co_await resolve_sequence(context, name));
  const SequenceDefinition& sequence = source.definition;
  co_return IdentitySpecification{column.identity,
                                  {{kIncrement, sequence.increment},
                                   {kMinimum, sequence.minimum},
                                   {kMaximum, sequence.maximum},
                                   {kStart, sequence.start},
                                   {kCache, sequence.cache_size},
                                   {kCycle, sequence.is_cyclic}}};
}

Task<Status> restart_owned_sequences(Environment& environment, const TableEditor& table) {
  CO_ASSIGN_OR_RETURN(const auto sequences, co_await lock_owned_sequences(environment, table));
  const SequenceOptions options{{kRestart}};
  for (const TableState& sequence : sequences) {
    CO_RETURN_IF_ERROR(check_privileges(*environment.context.authorization,
                                        *sequence.version->definition, sequence.entry.name.name,
                                        kOwnership));
    CO_RETURN_IF_ERROR(co_await alter_sequence(environment, sequence, options));
  }
  co_return Status();
}

Status check_no_identity(const ColumnDefinition& column) {
  if (column.identity == IdentityKind::kNone) return {};
  return make_error(ErrorCode::kSyntaxError, "column \"{}\" is an identity column", column.name);
}

}  // namespace fenceline::ddl
