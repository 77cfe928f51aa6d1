#include "sql/ddl/ddl_execution.h"

#include <absl/functional/overload.h>

#include "common/assertion.h"
#include "common/time_slice.h"
#include "sql/ddl/foreign_key_dependencies.h"
#include "sql/ddl/view_dependencies.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

Task<Status> execute_restore(Environment& environment, const RestoreTable& statement) {
  Transaction& transaction = environment.get_transaction();
  const std::set<std::string> earlier_ids = list_counter_ids(transaction);
  SequenceAllocator& allocator = *environment.context.sequences->find_allocator();
  const auto counters = environment.context.sequences->get_replaced_counters();
  counters->restored_counters.begin_restore(allocator);
  CO_RETURN_IF_ERROR(co_await execute(environment, statement));
  co_return counters->restored_counters.record_restore(transaction, allocator,
                                                       *environment.context.catalog, earlier_ids);
}

}  // namespace

Status Environment::skip_if(bool is_skipped, std::unexpected<Error> error) {
  if (!is_skipped) return error;
  notices.push_back({.message = error.error().message + ", skipping"});
  return {};
}

Task<Status> Environment::begin_step() const {
  if (is_time_slice_over()) co_await yield_time_slice();
  co_return context.check_interrupts();
}

Task<Result<std::optional<TableState>>> Environment::lock_owned_table(const TableName& name,
                                                                      bool if_exists) {
  return lock_owned_relation(name, RelationKinds::kTable, if_exists);
}

Task<Result<std::optional<TableState>>> Environment::lock_owned_relation(const TableName& name,
                                                                         RelationKinds kinds,
                                                                         bool if_exists) {
  return lock_permitted_relation(name, kinds, kOwnership, if_exists);
}

Task<Result<std::optional<TableState>>> Environment::lock_permitted_relation(
    const TableName& name, RelationKinds kinds, std::uint8_t privileges, bool if_exists) {
  CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, name));
  if (parent) co_return make_partition_change_error(parent->name);
  CO_ASSIGN_OR_RETURN(std::optional<TableState> relation,
                      co_await lock_relation(context, name, privileges));
  if (!relation || relation->version->definition->user_type != nullptr) {
    CO_RETURN_IF_ERROR(skip_if(if_exists, make_undefined_table_error(name)));
    co_return std::nullopt;
  }
  using enum RelationKinds;
  RelationKinds kind = relation->version->definition->sequence ? kSequence : kTable;
  if (relation->version->definition->view) kind = kView;
  if (relation->entry.name.name != name.name) kind = kIndex;
  if (kinds == kind || (kinds == kTableViewOrSequence && kind != kIndex) ||
      (kinds == kTableOrView && (kind == kTable || kind == kView)))
    co_return relation;
  constexpr std::array kDescriptions{"a table", "a sequence", "an index",
                                     "a view",  "a table",    "a table"};
  co_return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not {}", name,
                       kDescriptions[std::to_underlying(kinds)]);
}

TableEditor Environment::make_editor(const TableState& table) const {
  TableEditor editor(get_transaction(), table);
  editor.set_check_validator(std::bind_front(validate_check, std::cref(context)));
  return editor;
}

Task<Status> execute_statement(Environment& environment, const Statement& statement) {
  StatementContext& context = environment.context;
  const bool was_superuser = context.authorization->is_superuser;
  const auto start_execution = absl::Overload{
      [](const CreateTableAs&) -> Task<Status> { fail_assertion("CreateTableAs is bound"); },
      [&](const RestoreTable& restore) { return execute_restore(environment, restore); },
      [&](const auto& alternative) { return execute(environment, alternative); }};
  environment.get_transaction().take_replaced_tables();
  CO_RETURN_IF_ERROR(co_await std::visit(start_execution, statement));
  CO_RETURN_IF_ERROR(co_await enforce_view_dependencies(environment, statement));
  CO_RETURN_IF_ERROR(co_await enforce_foreign_key_dependencies(environment, statement));
  // A statement with several locks has checked some privileges before its last wait.
  CO_RETURN_IF_ERROR(co_await renew_context(context));
  if (was_superuser && !context.authorization->is_superuser) {
    co_return make_error(ErrorCode::kSerializationFailure,
                         "role \"{}\" lost SUPERUSER during the statement; retry the transaction",
                         context.authorization->identity.user);
  }
  co_return context.check_interrupts();
}

}  // namespace fenceline::ddl
