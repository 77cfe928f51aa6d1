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

Task<Result<CheckDefinition>> define_named_check(Environment& environment,
                                                 const TableEditor& parent, std::string name,
                                                 std::string text) {
  CO_ASSIGN_OR_RETURN(CheckDefinition check,
                      co_await define_locked_check(environment.context, parent.get_name().name,
                                                   parent.get_definition(), text));
  check.name = std::move(name);
  co_return check;
}

/// Returns the branch of the partition `index`, as a stored constraint has it.
Task<Result<std::string>> format_branch(Environment& environment, const TableEditor& parent,
                                        std::size_t index) {
  constexpr std::string_view kEnd = "END";
  const TableDefinition& table = parent.get_definition();
  const CheckDefinition bounds{"",
                               make_bounds_condition(parent.get_partitions(), index,
                                                     table.get_column(table.partition_column).type),
                               {table.partition_column}};
  std::string text =
      fmt::format("{}WHEN {} THEN false {}", kPrefix, format_check(table, bounds), kEnd);
  CO_ASSIGN_OR_RETURN(const CheckDefinition check,
                      co_await define_named_check(environment, parent, "", text));
  text = format_check(table, check);
  co_return text.substr(kPrefix.size(), text.size() - kPrefix.size() - kEnd.size());
}

}  // namespace

Task<Status> add_bounded_checks(Environment& environment, TableEditor& parent, std::size_t index,
                                const TableDefinition& table,
                                std::vector<CheckDefinition>& checks) {
  if (parent.get_partitions().get_view(index).is_default()) co_return Status();
  const TableDefinition& definition = parent.get_definition();
  const std::vector<CheckDefinition> candidates = std::exchange(checks, {});
  for (const CheckDefinition& check : candidates) {
    const std::string suffix = format_suffix(table, check);
    const bool is_new = is_restore_session(*environment.context.settings) &&
                        !find_constraint(parent.get_name().name, definition, check.name);
    const std::string branches = is_new ? suffix : find_branches(definition, check.name);
    if (!check.is_validated || !branches.ends_with(suffix)) {
      checks.push_back(check);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::string branch,
                        co_await format_branch(environment, parent, index));
    if (branches.contains(branch)) continue;
    const std::string text = fmt::format("{}{}{}", kPrefix, branch, branches);
    CO_ASSIGN_OR_RETURN(CheckDefinition bounded,
                        co_await define_named_check(environment, parent, check.name, text));
    std::erase_if(parent.edit_definition().checks,
                  [&](const CheckDefinition& other) { return other.name == check.name; });
    CO_RETURN_IF_ERROR(add_check(parent, std::move(bounded)));
    if (!is_new) continue;
    environment.notices.push_back(
        {.severity = NoticeSeverity::kWarning,
         .message = fmt::format("constraint \"{}\" now belongs to table \"{}\", within the bounds "
                                "of the partitions that had it",
                                check.name, parent.get_name().name)});
  }
  co_return Status();
}

Task<Result<std::vector<CheckDefinition>>> list_detached_checks(Environment& environment,
                                                                const TableEditor& parent,
                                                                std::size_t index) {
  const TableDefinition& table = parent.get_definition();
  const std::string first_words =
      format_check(table, {"", "WHEN $1 IS NOT NULL", {table.partition_column}});
  std::vector<CheckDefinition> checks;
  for (const CheckDefinition& check : table.checks) {
    const std::string branches = find_branches(table, check.name);
    if (!check.is_validated || !branches.starts_with(first_words) || !branches.ends_with(')')) {
      checks.push_back(check);
      continue;
    }
    if (parent.get_partitions().get_view(index).is_default()) continue;
    CO_ASSIGN_OR_RETURN(const std::string branch,
                        co_await format_branch(environment, parent, index));
    if (!branches.contains(branch)) continue;
    // Without the parentheses of `format_suffix`.
    const std::size_t offset = branches.find(kSeparator) + kSeparator.size() + 1;
    const std::string condition = branches.substr(offset, branches.size() - offset - 1);
    CO_ASSIGN_OR_RETURN(checks.emplace_back(),
                        co_await define_named_check(environment, parent, check.name, condition));
  }
  co_return checks;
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
