// Input: an INSERT statement, and after each zero byte the text of a parameter. What the shortcut
// for literals accepts must also be a statement of the general path, which it falls back to.

#include <absl/strings/str_split.h>

#include "fuzzer.h"
#include "sql/dialect/statement_translation.h"
#include "sql/engine/write/values_list.h"

namespace fenceline {
namespace {

Result<Relation> resolve_relation(std::string_view, std::string_view, RelationUse) {
  using enum TypeId;
  return Relation{"t",
                  {{"a", {kInteger}},
                   {"b", {.id = kVarchar, .max_length = 5}, "'none'"},
                   {"c", {kNumeric, 12, 2}, "-1.5"},
                   {"d", {kBoolean}},
                   {"e", {kDate}},
                   {"f", {kReal}},
                   {"g", {kText}},
                   {"h", {kBytea}}}};
}

}  // namespace

void check_input(std::string_view input) {
  const std::vector<std::string_view> parts = absl::StrSplit(input, '\0');
  const std::string_view sql = parts.front();
  if (!validate_text(sql)) return;
  const auto statement = dialect::bind_statement(sql, {resolve_relation});
  if (!statement || !is_values_insert(**statement)) return;
  const Result<TranslatedStatement> translated = translate_statement(**statement);
  if (!translated) fail_assertion(translated.error().message);

  std::vector<Value> parameters;
  for (const DataType& type : (*statement)->parameter_types) {
    const std::size_t index = parameters.size() + 1;
    parameters.push_back(index < parts.size() ? parse_text(type, parts[index], {}).value_or(Value())
                                              : Value());
  }
  if (const std::optional<RowBatch> batch = make_inserted_rows(**statement, parameters, {})) {
    for (const auto& column : batch->columns) FENCELINE_ASSERT(column->size() == batch->row_count);
  }
}

}  // namespace fenceline
