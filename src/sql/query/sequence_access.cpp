#include "sql/query/sequence_access.h"

#include <absl/strings/str_replace.h>

#include "common/interruptible_wait.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/query/regclass_literals.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

/// Sequences are outside the snapshot of REPEATABLE READ.
StatementContext make_newest_context(StatementContext context) {
  if (context.latest_snapshot) context.snapshot = context.latest_snapshot;
  return context;
}

}  // namespace

void SessionSequences::record_value(TableId sequence, std::int64_t value, bool is_generated) {
  const std::scoped_lock lock(values_->mutex);
  if (run_ && run_->is_discarded) return;
  const auto [entry, is_new] = values_->by_sequence.try_emplace(sequence);
  if (run_) {
    run_->values.try_emplace(sequence, is_new ? std::nullopt : std::optional(entry->second));
    if (!run_->last_sequence) run_->last_sequence = values_->last_sequence;
  }
  entry->second = value;
  if (is_generated) values_->last_sequence = sequence;
}

std::map<TableId, std::int64_t> SessionSequences::list_values() const {
  const std::scoped_lock lock(values_->mutex);
  return values_->by_sequence;
}

TableId SessionSequences::get_last_sequence() const {
  const std::scoped_lock lock(values_->mutex);
  return values_->last_sequence;
}

std::optional<std::int64_t> SessionSequences::find_value(TableId sequence) const {
  const std::scoped_lock lock(values_->mutex);
  const auto entry = values_->by_sequence.find(sequence);
  return entry == values_->by_sequence.end() ? std::nullopt : std::optional(entry->second);
}

void SessionSequences::discard_values() {
  const std::scoped_lock lock(values_->mutex);
  values_->by_sequence.clear();
}

std::shared_ptr<ReplacedCounters> SessionSequences::get_replaced_counters() const {
  const std::scoped_lock lock(values_->mutex);
  if (!values_->replaced_counters)
    values_->replaced_counters = std::make_shared<ReplacedCounters>();
  return values_->replaced_counters;
}

void SessionSequences::reset_replaced_counters() {
  const std::scoped_lock lock(values_->mutex);
  values_->replaced_counters.reset();
}

std::shared_ptr<SessionSequences> SessionSequences::begin_run() const {
  auto handle = std::make_shared<SessionSequences>(allocator_);
  handle->values_ = values_;
  handle->run_.emplace(Run{});
  return handle;
}

void SessionSequences::discard_run() {
  const std::scoped_lock lock(values_->mutex);
  if (!run_ || std::exchange(run_->is_discarded, true)) return;
  for (const auto& [sequence, value] : run_->values) {
    values_->by_sequence.erase(sequence);
    if (value) values_->by_sequence.emplace(sequence, *value);
  }
  values_->last_sequence = run_->last_sequence.value_or(values_->last_sequence);
}

Result<SequenceAllocator*> get_allocator(const StatementContext& context,
                                         std::string_view function) {
  SequenceAllocator* allocator = context.sequences->find_allocator();
  const SessionSettings& settings = *context.settings;
  if (allocator != nullptr && !settings.is_transaction_read_only() && !settings.as_of)
    return allocator;
  return make_error(ErrorCode::kReadOnlyTransaction,
                    "cannot execute {}() in a read-only transaction", function);
}

Status AccessedSequence::check_any_privilege(std::uint8_t accepted) const {
  if ((privileges & accepted) != 0) return {};
  return make_error(ErrorCode::kInsufficientPrivilege, "permission denied for sequence {}", name);
}

Result<AccessedSequence> access_sequence(const StatementContext& context, TableId id,
                                         const std::string& name,
                                         const TableDefinition* definition) {
  if (definition == nullptr || !definition->sequence)
    return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a sequence", name);
  return AccessedSequence{{id, name, *definition->sequence},
                          get_privileges(*context.authorization, *definition)};
}

Task<Result<AccessedSequence>> resolve_sequence(const StatementContext& context,
                                                std::string_view text) {
  CO_ASSIGN_OR_RETURN(const TableName name, parse_relation_name(text));
  const StatementContext newest = make_newest_context(context);
  const TableEntry* entry = find_relation(newest, name);
  if (entry == nullptr) co_return make_undefined_table_error(name);
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(newest, *entry));
  co_return access_sequence(context, entry->id, name.name, version->definition.get());
}

Task<Status> check_last_sequence(const StatementContext& context, TableId id) {
  const StatementContext newest = make_newest_context(context);
  const TableEntry* entry = find_table_by_id(newest, id);
  if (entry == nullptr) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "lastval is not yet defined in this session");
  }
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(newest, *entry));
  CO_ASSIGN_OR_RETURN(const AccessedSequence sequence,
                      access_sequence(context, id, entry->name.name, version->definition.get()));
  co_return sequence.check_any_privilege(kUsagePrivilege | kSelectPrivilege);
}

Status check_committed_direction(const StatementContext& context, const NamedSequence* sequence) {
  if (context.transaction == nullptr) return {};
  for (const auto& [id, table] : context.transaction->get_write_set().get_tables()) {
    if ((sequence != nullptr && sequence->id != id) || !table.base || !table.current) continue;
    const auto& committed = table.base->version->definition->sequence;
    const auto& altered = table.current->version->definition->sequence;
    if (!committed || !altered || committed->counter_id != altered->counter_id) continue;
    if ((altered->increment > 0) != (committed->increment > 0) ||
        (altered->is_cyclic && !committed->is_cyclic)) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          "cannot use sequence \"{}\" in the transaction that has reversed it or made "
          "it cycle; commit first, or add RESTART",
          table.current->entry.name.name);
    }
  }
  return {};
}

Task<Result<SequencePosition>> read_position(const StatementContext& context,
                                             const SequenceDefinition& sequence) {
  if (SequenceAllocator* allocator = context.sequences->find_allocator()) {
    if (const auto position = allocator->find_position(sequence)) co_return *position;
  }
  co_return co_await read_counter(context, sequence);
}

Task<Status> store_position(const StatementContext& context, const NamedSequence& sequence,
                            SequencePosition position) {
  CO_ASSIGN_OR_RETURN(SequenceAllocator* const allocator, get_allocator(context, "setval"));
  while (true) {
    const auto [write, stores_position] = allocator->set_position(sequence, position);
    CO_ASSIGN_OR_RETURN(Status status, co_await wait_interruptibly(write, *context.interruption));
    // The error of an earlier write, such as a reservation beyond the maximum, is not that of this
    // one.
    if (stores_position) co_return status;
  }
}

Task<Result<ColumnVector>> generate_values(const StatementContext& context,
                                           const NamedSequence& sequence, std::size_t row_count) {
  CO_ASSIGN_OR_RETURN(SequenceAllocator* const allocator, get_allocator(context, "nextval"));
  CO_RETURN_IF_ERROR(check_committed_direction(context, &sequence));
  ColumnVector values(PhysicalType::kInteger);
  while (values.integers.size() < row_count) {
    const auto result = allocator->take_value(sequence);
    if (const auto* value = std::get_if<std::int64_t>(&result)) {
      values.integers.push_back(*value);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Status status, co_await wait_interruptibly(
                                                 std::get<SequenceAllocator::PendingWrite>(result),
                                                 *context.interruption));
    CO_RETURN_IF_ERROR(status);
  }
  if (row_count > 0) context.sequences->record_value(sequence.id, values.integers.back(), true);
  co_return values;
}

Result<TableName> parse_relation_name(std::string_view text) {
  const auto parse = [&]() -> Result<TableName> {
    ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(text));
    TokenCursor cursor(text, tokens);
    const std::optional<TableName> name = cursor.consume_table_name();
    RETURN_IF_ERROR(cursor.finish(name.has_value()));
    return name.value();
  };
  Result<TableName> name = parse();
  if (!name) name.error().position = 0;
  return name;
}

std::string quote_qualified_name(const QualifiedName& name) {
  return quote_identifier(name.schema) + "." + quote_identifier(name.name);
}

std::string make_nextval_call(std::string_view name) {
  return replace_sequence_names("nextval('')",
                                [&](const std::string&) { return std::string(name); });
}

std::optional<std::string> parse_nextval_call(std::string_view expression) {
  const std::vector<std::string> names = list_sequence_names(expression);
  if (names.size() != 1 || make_nextval_call(names[0]) != expression) return std::nullopt;
  return names[0];
}

std::string replace_sequence_names(std::string_view expression,
                                   absl::FunctionRef<std::string(const std::string&)> replace) {
  const std::vector<Token> tokens = read_tokens(expression).value_or(std::vector<Token>());
  std::string text;
  const char* copied_end = expression.begin();
  for (const Token& token : tokens) {
    TokenCursor cursor(expression, tokens);
    cursor.position = &token;
    const std::optional<std::string> function = cursor.consume_identifier();
    if ((function != "nextval" && function != "currval" && function != "setval") ||
        !cursor.accept("("))
      continue;
    const Token& argument = cursor.peek();
    const std::optional<std::string> name = consume_regclass_literal(cursor);
    if (!name || !cursor.matches_any({")", ","})) continue;
    text.append(copied_end, argument.text.begin());
    text += fmt::format("'{}'::regclass", absl::StrReplaceAll(replace(*name), {{"'", "''"}}));
    copied_end = cursor.peek().text.begin();
  }
  return text.append(copied_end, expression.end());
}

std::vector<std::string> list_sequence_names(std::string_view expression) {
  std::vector<std::string> names;
  replace_sequence_names(expression,
                         [&](const std::string& name) { return names.emplace_back(name); });
  return names;
}

}  // namespace fenceline
