#include "sql/dialect/binder/monitoring_functions.h"

#include <map>

#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

struct MonitoringFunction {
  /// The only supported ones.
  std::vector<Value> arguments;
  std::string query;
  /// If set, it takes any one argument of this type, which `query` reads as `argument`.
  std::optional<DataType> argument_type;
};

std::map<std::string_view, MonitoringFunction> declare_functions() {
  constexpr int kProgressParameterCount = 20;
  std::string progress = "SELECT 0 AS pid, 0::oid AS datid, 0::oid AS relid";
  for (int number = 1; number <= kProgressParameterCount; ++number)
    progress += fmt::format(", 0::int8 AS param{}", number);
  // A server has no log files, and VACUUM does no work.
  return {{"pg_ls_waldir",
           {{}, "SELECT '' AS name, 0::int8 AS size, now() AS modification WHERE false"}},
          {"pg_get_sequence_data",
           {{},
            "SELECT max(last_value) AS last_value, bool_or(is_called) AS is_called FROM "
            "pg_catalog.pg_sequence_data WHERE seqrelid = argument",
            DataType{TypeId::kOid}}},
          {"pg_options_to_table",
           {{},
            "SELECT split_part(item, '=', 1) AS option_name, substr(item, nullif(strpos(item, "
            "'='), 0) + 1) AS option_value FROM unnest(argument) item",
            DataType{.id = TypeId::kText, .is_array = true}}},
          {"pg_stat_get_activity", {{Value()}, "SELECT * FROM pg_catalog.pg_stat_activity"}},
          {"pg_stat_get_progress_info", {{Value("VACUUM")}, progress + " WHERE false"}}};
}

}  // namespace

const BoundQuery* bind_monitoring_function(const Expression& call, Scope& scope) {
  static const auto functions = declare_functions();
  const auto entry = functions.find(call.text);
  if (call.kind != ExpressionKind::kFunction || entry == functions.end()) return nullptr;
  const auto& [expected_arguments, query, argument_type] = entry->second;
  const auto has_value = [](Bound argument, const Value& expected) {
    return argument->value != nullptr && *argument->value == expected;
  };
  Binder& binder = scope.binder;
  const BoundList arguments = bind_expressions(call.arguments, scope);
  Scope root{binder};
  if (argument_type && arguments.size() == 1) {
    const std::array columns{ScopeColumn{"argument", coerce(binder, arguments[0], *argument_type)}};
    root.query = scope.query;
    root.tables = {
        binder.scratch.create_object(ScopeTable{.columns = binder.scratch.copy_range(columns)})};
  } else if (argument_type || !std::ranges::equal(arguments, expected_arguments, has_value)) {
    throw_unsupported(fmt::format("{}() with these arguments", call.text), call.position);
  }
  // Positions in `query` mean nothing in the text of the statement.
  RecordedNames* const names = std::exchange(binder.names, nullptr);
  const BoundQuery* bound =
      bind_query(binder.scratch.create_object(parse_statement(query, binder.scratch))->query, root);
  binder.names = names;
  return bound;
}

}  // namespace fenceline::dialect
