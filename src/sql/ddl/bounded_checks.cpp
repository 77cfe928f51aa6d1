#include "sql/ddl/bounded_checks.h"

#include "sql/ddl/expression_locks.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/partition_tables.h"
#include "sql/query/restore_session.h"
#include "sql/query/table_constraints.h"

namespace fenceline::ddl {
namespace {

constexpr std::string_view kPrefix = "CASE ";
constexpr std::string_view kSeparator = "ELSE true END OR ";

std::string format_suffix(const TableDefinition& table, const CheckDefinition& check) {
  return fmt::format("{}({})", kSeparator, format_check(table, check));
}

/// Returns the text of the bounded constraint `name` without `kPrefix`, or an empty string.
std::string find_branches(const TableDefinition& table, std::string_view name) {
  const auto check = std::ranges::find(table.checks, name, &CheckDefinition::name);
  const std::string text = check == table.checks.end() ? "" : format_check(table, *check);
  return text.starts_with(kPrefix) && text.contains(kSeparator) ? text.substr(kPrefix.size()) : "";
}

/// Sets the constraint `name` to `branches`, after a branch for the partition `index`.
Task<Status> add_branch(Environment& environment, TableEditor& parent, std::size_t index,
                        bool is_exempt, std::string name, std::string branches) {
  const TableDefinition& table = parent.get_definition();
  const CheckDefinition bounds{"",
                               make_bounds_condition(parent.get_partitions(), index,
                                                     table.get_column(table.partition_column).type),
                               {table.partition_column}};
  const std::string text = fmt::format("{}WHEN {} THEN {} {}", kPrefix, format_check(table, bounds),
                                       is_exempt, branches);
  CO_ASSIGN_OR_RETURN(
      CheckDefinition check,
      co_await define_locked_check(environment.context, parent.get_name().name, table, text));
  check.name = std::move(name);
  std::erase_if(parent.edit_definition().checks,
                [&](const CheckDefinition& other) { return other.name == check.name; });
  co_return add_check(parent, std::move(check));
}

}  // namespace

Task<Status> add_bounded_checks(Environment& environment, TableEditor& parent, std::size_t index,
                                const TableDefinition& table,
                                std::vector<CheckDefinition>& checks) {
  if (!is_restore_session(*environment.context.settings)) co_return Status();
  const TableDefinition& definition = parent.get_definition();
  // The bounds of the default partition have included those of this one.
  const std::vector<CheckDefinition> wide_checks =
      definition.has_default_partition ? definition.checks : std::vector<CheckDefinition>();
  for (const CheckDefinition& check : wide_checks) {
    const std::string branches = find_branches(definition, check.name);
    if (branches.empty() || std::ranges::contains(table.checks, check.name, &CheckDefinition::name))
      continue;
    CO_RETURN_IF_ERROR(
        co_await add_branch(environment, parent, index, /*is_exempt=*/true, check.name, branches));
  }
  const std::vector<CheckDefinition> candidates = std::exchange(checks, {});
  for (const CheckDefinition& check : candidates) {
    const std::string suffix = format_suffix(table, check);
    const bool is_new = !find_constraint(parent.get_name().name, definition, check.name);
    const std::string branches = is_new ? suffix : find_branches(definition, check.name);
    if (!check.is_validated || !branches.ends_with(suffix)) {
      checks.push_back(check);
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await add_branch(environment, parent, index, /*is_exempt=*/false, check.name, branches));
    if (!is_new) continue;
    environment.notices.push_back(
        {.severity = NoticeSeverity::kWarning,
         .message = fmt::format("constraint \"{}\" now belongs to table \"{}\", within the bounds "
                                "of the partitions that had it",
                                check.name, parent.get_name().name)});
  }
  co_return Status();
}

void drop_bounded_check(const Environment& environment, TableEditor& table,
                        const CheckDefinition& check) {
  const TableDefinition& definition = table.get_definition();
  if (!is_restore_session(*environment.context.settings) ||
      !find_branches(definition, check.name).ends_with(format_suffix(definition, check)))
    return;
  std::erase_if(table.edit_definition().checks,
                [&](const CheckDefinition& other) { return other.name == check.name; });
}

}  // namespace fenceline::ddl
