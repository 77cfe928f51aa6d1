// Input: an INSERT statement, and after each zero byte the text of a parameter. What the shortcut
// for literals accepts must be a statement with the same parameter types on the general path.

#include <absl/strings/str_split.h>

#include "fuzzer.h"
#include "sql/dialect/statement_translation.h"
#include "sql/engine/write/values_list.h"

namespace fenceline {
namespace {

TableDefinition make_table() {
  using enum TypeId;
  return {{{.name = "a", .type = {kInteger}},
           {.name = "b", .type = {.id = kVarchar, .max_length = 5}, .default_expression = "'none'"},
           {.name = "c", .type = {kNumeric, 12, 2}, .default_expression = "-1.5"},
           {.name = "d", .type = {kBoolean}},
           {.name = "e", .type = {kDate}},
           {.name = "f", .type = {kReal}},
           {.name = "g", .type = {kText}},
           {.name = "h", .type = {kBytea}}}};
}

void compare_with_translation(std::string_view sql, const TableDefinition& table,
                              const ValuesList& list) {
  const auto resolve = [&](const std::string&, const std::string&, RelationUse) {
    Relation relation{"t"};
    for (const ColumnDefinition& column : table.columns)
      relation.columns.push_back({column.name, column.type, column.default_expression});
    return relation;
  };
  const Result<TranslatedStatement> translated = translate_statement(sql, {resolve});
  if (!translated) fail_assertion(translated.error().message);
  FENCELINE_ASSERT(translated->parameter_types == list.get_parameter_types());
}

}  // namespace

void check_input(std::string_view input) {
  static const TableDefinition table = make_table();
  const std::vector<std::string_view> parts = absl::StrSplit(input, '\0');
  const std::string_view sql = parts.front();
  if (!validate_text(sql) || !find_insert_target(sql)) return;
  const std::optional<ValuesList> list = ValuesList::parse(sql, table, {}, {});
  if (!list) return;
  compare_with_translation(sql, table, *list);

  std::vector<Value> parameters;
  for (const DataType& type : list->get_parameter_types()) {
    const std::size_t index = parameters.size() + 1;
    parameters.push_back(index < parts.size() ? parse_text(type, parts[index], {}).value_or(Value())
                                              : Value());
  }
  if (const std::optional<RowBatch> batch = list->make_rows(table, parameters, {})) {
    for (const auto& column : batch->columns) FENCELINE_ASSERT(column->size() == batch->row_count);
  }
}

}  // namespace fenceline
