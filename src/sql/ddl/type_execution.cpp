#include <absl/random/random.h>

#include "schema/object_identifier.h"
#include "sql/ddl/expression_locks.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/ddl/type_uses.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/sequence_access.h"

namespace fenceline::ddl {
namespace {

/// Every version of a table stores the labels of its columns.
constexpr std::size_t kMaxLabelCount = 2000;
/// A domain stores the one that it is based on.
constexpr std::size_t kMaxDomainDepth = 32;

std::size_t count_domains(const ColumnDefinition& column) {
  return column.domain == nullptr ? 0 : 1 + count_domains(column.domain->base.value());
}

/// Reports a name in use as PostgreSQL does for a type.
template <typename T>
Result<T> convert_duplicate_error(Result<T> result, std::string_view name) {
  if (result || result.error().code != ErrorCode::kDuplicateTable) return result;
  return make_error(ErrorCode::kDuplicateObject, "type \"{}\" already exists", name);
}

Status check_labels(const std::vector<std::string>& labels) {
  if (labels.size() > kMaxLabelCount)
    return make_error(ErrorCode::kProgramLimitExceeded, "an enum type can have at most {} labels",
                      kMaxLabelCount);
  std::set<std::string_view> earlier_labels;
  for (const std::string& label : labels) {
    if (label.size() > kMaxNameSize)
      return make_error(ErrorCode::kProgramLimitExceeded, "enum label \"{}\" exceeds {} bytes",
                        label, kMaxNameSize);
    if (!earlier_labels.insert(label).second)
      return make_error(ErrorCode::kDuplicateObject, "enum label \"{}\" already exists", label);
  }
  return {};
}

/// Assigns the OID and the name of `type`.
Task<Status> create_type(Environment& environment, const TableName& name, UserType type) {
  CO_ASSIGN_OR_RETURN(
      auto editor,
      convert_duplicate_error(co_await start_relation(environment, name, false), name.name));
  type.name = editor->get_name();
  const RelationFilter has_same_oid = [&](const TableDefinition& relation) {
    return relation.user_type != nullptr && relation.user_type->oid == type.oid;
  };
  for (bool is_used = true; is_used;) {
    type.oid = kFirstAssignedOid + 2 * absl::Uniform(absl::BitGen(), Oid{0}, kAssignedOidCount / 2);
    CO_ASSIGN_OR_RETURN(const auto others,
                        co_await find_relations(environment.context, has_same_oid));
    is_used = !others.empty();
  }
  editor->edit_definition().user_type = intern_user_type(std::move(type));
  CO_RETURN_IF_ERROR(co_await finish_relation(environment, *editor));
  co_return Status();
}

Task<Status> add_domain_check(Environment& environment, std::string_view domain_name,
                              UserType& domain, const Constraint& constraint) {
  const TableDefinition table = define_domain_table(*intern_user_type(domain));
  CO_ASSIGN_OR_RETURN(
      const CheckDefinition check,
      co_await define_locked_check(environment.context, domain_name, table, constraint.expression));
  const auto is_used = [&](const std::string& name) {
    return std::ranges::contains(domain.checks, name, &CheckDefinition::name);
  };
  std::string name = constraint.name;
  if (is_used(name))
    co_return make_error(ErrorCode::kDuplicateObject,
                         "constraint \"{}\" for domain \"{}\" already exists", name, domain_name);
  for (int attempt = 0; name.empty() || is_used(name); ++attempt)
    name = make_object_name(domain_name, "", "check", attempt);
  domain.checks.push_back({name, check.expression});
  std::ranges::sort(domain.checks, {}, &CheckDefinition::name);
  co_return Status();
}

Status add_label(Environment& environment, UserType& type, const AddEnumLabel& action) {
  if (type.base)
    return make_error(ErrorCode::kWrongObjectType, "{} is not an enum", type.name.name);
  if (std::ranges::contains(type.labels, action.label))
    return environment.skip_if(
        action.if_not_exists,
        make_error(ErrorCode::kDuplicateObject, "enum label \"{}\" already exists", action.label));
  auto position = std::ranges::find(type.labels, action.neighbor);
  if (action.neighbor && position == type.labels.end())
    return make_error(ErrorCode::kInvalidParameterValue, "\"{}\" is not an existing enum label",
                      *action.neighbor);
  if (action.neighbor && !action.is_before) ++position;
  type.labels.insert(position, action.label);
  return check_labels(type.labels);
}

Status check_domain(const TableState& type, bool requires_domain) {
  if (!requires_domain || type.version->definition->user_type->base) return {};
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a domain", type.entry.name.name);
}

}  // namespace

Task<Status> execute(Environment& environment, const CreateEnum& statement) {
  CO_RETURN_IF_ERROR(check_labels(statement.labels));
  const UserType type{.labels = statement.labels};
  co_return co_await create_type(environment, statement.name, type);
}

Task<Status> execute(Environment& environment, const CreateDomain& statement) {
  const ColumnSpecification& base = statement.base;
  const auto is_key = [](const Constraint& constraint) {
    return constraint.kind > Constraint::Kind::kCheck;
  };
  if (!base.sequences.empty() || !base.generation_expressions.empty() ||
      std::ranges::any_of(base.constraints, is_key))
    co_return make_error(ErrorCode::kSyntaxError,
                         "a domain can have only DEFAULT, NOT NULL and CHECK");
  if (base.constraints.size() > kMaxCheckCount)
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "domains can have at most {} constraints", kMaxCheckCount);
  CO_ASSIGN_OR_RETURN(ColumnDefinition column, co_await make_column(environment, base));
  if (!is_column_type(column.type))
    co_return make_error(ErrorCode::kFeatureNotSupported, "a domain cannot have type {}",
                         column.type);
  if (count_domains(column) >= kMaxDomainDepth)
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "domains can be nested at most {} levels deep", kMaxDomainDepth);
  // It would not follow a renamed or dropped sequence.
  if (!list_sequence_names(column.default_expression).empty())
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "a sequence in the default of a domain is not supported; give each column that default");
  column.initial_value = Null();
  UserType domain{.base = std::move(column)};
  for (const Constraint& constraint : base.constraints) {
    if (constraint.kind == Constraint::Kind::kCheck)
      CO_RETURN_IF_ERROR(
          co_await add_domain_check(environment, statement.name.name, domain, constraint));
  }
  co_return co_await create_type(environment, statement.name, domain);
}

Task<Status> execute(Environment& environment, const AlterType& statement) {
  CO_ASSIGN_OR_RETURN(const auto relation, co_await lock_owned_type(environment, statement.name));
  CO_RETURN_IF_ERROR(check_domain(*relation, statement.is_domain));
  TableEditor editor = environment.make_editor(*relation);
  const UserTypePointer old_type = editor.get_definition().user_type;
  UserType type = *old_type;
  if (const auto* addition = std::get_if<AddEnumLabel>(&statement.action)) {
    CO_RETURN_IF_ERROR(add_label(environment, type, *addition));
  } else if (const auto* rename = std::get_if<RenameTable>(&statement.action)) {
    CO_RETURN_IF_ERROR(convert_duplicate_error(co_await apply_action(environment, editor, *rename),
                                               rename->new_name));
    type.name = editor.get_name();
  } else {
    CO_RETURN_IF_ERROR(
        co_await apply_action(environment, editor, std::get<SetOwner>(statement.action)));
  }
  editor.finish();
  const UserTypePointer new_type = intern_user_type(std::move(type));
  if (new_type == old_type) co_return Status();
  co_return co_await replace_type_uses(environment, *old_type, *new_type);
}

Task<Status> execute(Environment& environment, const DropType& statement) {
  std::set<TableId> types;
  for (const TableName& name : statement.names) {
    CO_ASSIGN_OR_RETURN(const auto relation,
                        co_await lock_owned_type(environment, name, statement.if_exists));
    if (!relation) continue;
    CO_RETURN_IF_ERROR(check_domain(*relation, statement.is_domain));
    types.insert(relation->entry.id);
  }
  co_return co_await drop_relations(environment, types, statement.is_cascading);
}

}  // namespace fenceline::ddl
