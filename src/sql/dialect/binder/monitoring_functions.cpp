#include "sql/dialect/binder/monitoring_functions.h"

#include <map>

#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

struct MonitoringFunction {
  /// The only supported ones.
  std::vector<Value> arguments;
  std::string query;
};

std::map<std::string_view, MonitoringFunction> declare_functions() {
  constexpr int kProgressParameterCount = 20;
  std::string progress = "SELECT 0 AS pid, 0::oid AS datid, 0::oid AS relid";
  for (int number = 1; number <= kProgressParameterCount; ++number)
    progress += fmt::format(", 0::int8 AS param{}", number);
  // A server has no log files, and VACUUM does no work.
  return {{"pg_ls_waldir",
           {{}, "SELECT '' AS name, 0::int8 AS size, now() AS modification WHERE false"}},
          {"pg_stat_get_activity", {{Value()}, "SELECT * FROM pg_catalog.pg_stat_activity"}},
          {"pg_stat_get_progress_info", {{Value("VACUUM")}, progress + " WHERE false"}}};
}

}  // namespace

const BoundQuery* bind_monitoring_function(const Expression& call, Scope& scope) {
  static const auto functions = declare_functions();
  const auto entry = functions.find(call.text);
  if (call.kind != ExpressionKind::kFunction || entry == functions.end()) return nullptr;
  const auto& [expected_arguments, query] = entry->second;
  const auto has_value = [](Bound argument, const Value& expected) {
    return argument->value != nullptr && *argument->value == expected;
  };
  if (!std::ranges::equal(bind_expressions(call.arguments, scope), expected_arguments, has_value))
    throw_unsupported(fmt::format("{}() with these arguments", call.text), call.position);
  Binder& binder = scope.binder;
  Scope root{binder};
  return bind_query(binder.scratch.create_object(parse_statement(query, binder.scratch))->query,
                    root);
}

}  // namespace fenceline::dialect
