// Input: queries on the tables of tests/cluster/sql/schema.sql.

#include "fuzzer.h"
#include "sql/dialect/statement_translation.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

Result<Relation> resolve_relation(const std::string&, const std::string& name, RelationUse) {
  using enum TypeId;
  if (name == "accounts") {
    return Relation{name,
                    {{"id", {kInteger}, "", true},
                     {"name", {.id = kVarchar, .max_length = 20}, "'none'"},
                     {"region", {kText}},
                     {"parent_id", {kInteger}},
                     {"credit", {kNumeric, 12, 2}},
                     {"is_active", {kBoolean}},
                     {"opened_on", {kDate}, "current_date"},
                     {"token", {kUuid}}}};
  }
  if (name != "lines") return make_error(ErrorCode::kUndefinedTable, "no table {}", name);
  return Relation{name,
                  {{"id", {kBigint}, "", true},
                   {"account_id", {kInteger}},
                   {"billed_on", {kDate}},
                   {"quantity", {kSmallint}},
                   {"amount", {kNumeric, 18, 4}},
                   {"rate", {kNumeric, 5, 4}},
                   {"discount", {kNumeric, 7, 2}},
                   {"total", {kNumeric, 30, 6}},
                   {"weight", {kReal}},
                   {"score", {kDouble}},
                   {"note", {kText}},
                   {"created_at", {kTimestamp}},
                   {"paid_at", {kTimestampTz}},
                   {"payload", {kBytea}}}};
}

}  // namespace

void check_input(std::string_view input) {
  const auto statements = split_statements(input);
  if (!statements) return;
  for (const std::string_view sql : *statements) {
    const auto translated = translate_statement(sql, {resolve_relation});
    FENCELINE_ASSERT(translated || translated.error().code != ErrorCode::kInternal);
  }
}

}  // namespace fenceline
