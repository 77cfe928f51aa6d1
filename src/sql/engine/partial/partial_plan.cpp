#include "sql/engine/partial/partial_plan.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <ranges>

#include "common/cryptography.h"
#include "schema/time_zone_digest.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/engine/expression_search.h"
#include "sql/engine/partial/partial_messages.pb.h"
#include "sql/engine/scan/group_key_dictionary.h"
#include "sql/engine/session_functions.h"

namespace fenceline {
namespace {

using duckdb::Expression;
using EncodedExpressions = google::protobuf::RepeatedPtrField<std::string>;

/// The names of the kernels are numbered, so another build may give a name to another function.
const std::string& get_engine_fingerprint() {
  static const std::string kFingerprint = [] {
    std::string description = fmt::format("{} {}", FENCELINE_VERSION, duckdb::DuckDB::SourceID());
    std::set<std::string> overloads;
    for (const auto& [name, signatures] : dialect::get_function_registry().signatures) {
      for (const FunctionSignature& signature : signatures) {
        overloads.insert(fmt::format("{}({}) {}", name, fmt::join(signature.argument_types, ","),
                                     signature.duckdb_sql));
      }
    }
    return compute_sha256(fmt::format("{} {}", description, fmt::join(overloads, " ")));
  }();
  return kFingerprint;
}

bool reads_clock(const std::string& function_name) {
  static const auto kNames = [] {
    absl::flat_hash_set<std::string> names;
    for (const dialect::ScalarKernel& kernel : dialect::get_function_registry().kernels) {
      if (kernel.reads_clock) names.insert(kernel.duckdb_name);
    }
    return names;
  }();
  return kNames.contains(function_name);
}

bool is_stable_call(const Expression& expression) {
  const auto* call = get_function_call(expression);
  return call != nullptr && call->function.stability != duckdb::FunctionStability::CONSISTENT;
}

/// A function gets the name of a zone from a text, as in AT TIME ZONE or a cast to timestamptz.
bool may_name_time_zone(const Expression& expression) {
  const auto may_hold_text = [](const auto& argument) {
    const duckdb::LogicalType& type = argument->return_type;
    return type.IsNested() || type.InternalType() == duckdb::PhysicalType::VARCHAR;
  };
  if (!is_stable_call(expression)) return false;
  const duckdb::BoundFunctionExpression& call = *get_function_call(expression);
  // The usual functions of a report take a pattern, or a unit as their first argument.
  const std::string& name = call.function.name;
  if (name.starts_with("pg_to_char_")) return false;
  const bool has_unit = name.starts_with("pg_date_trunc_") || name.starts_with("pg_date_part_") ||
                        name.starts_with("pg_extract_");
  return std::ranges::any_of(call.children | std::views::drop(has_unit ? 1 : 0), may_hold_text);
}

/// What the functions of a plan read, apart from their arguments.
struct PlanDependencies {
  bool reads_settings = false;
  bool reads_time_zone_database = false;
};

/// Whether the node `expression` reads a value that an encoded plan does not have.
bool needs_local_state(const Expression& expression) {
  const auto* call = get_function_call(expression);
  if (call == nullptr)
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_PARAMETER;
  return call->function.stability == duckdb::FunctionStability::VOLATILE ||
         reads_clock(call->function.name) || is_session_function(call->function.name);
}

void encode_expressions(const Expressions& expressions, EncodedExpressions& encoded,
                        PlanDependencies& dependencies) {
  for (const auto& expression : expressions) {
    dependencies.reads_settings |= contains_expression(*expression, is_stable_call);
    dependencies.reads_time_zone_database |= contains_expression(*expression, may_name_time_zone);
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer::Serialize(*expression, stream);
    encoded.Add({reinterpret_cast<const char*>(stream.GetData()), stream.GetPosition()});
  }
}

Expressions decode_expressions(EncodedExpressions& encoded, duckdb::ClientContext& context) {
  Expressions expressions;
  duckdb::bound_parameter_map_t parameters;
  for (std::string& bytes : encoded) {
    duckdb::MemoryStream stream(reinterpret_cast<duckdb::data_ptr_t>(bytes.data()), bytes.size());
    expressions.push_back(
        duckdb::BinaryDeserializer::Deserialize<Expression>(stream, context, parameters));
  }
  return expressions;
}

}  // namespace

duckdb::vector<duckdb::LogicalType> PartialPlan::get_result_types() const {
  duckdb::vector<duckdb::LogicalType> types;
  for (const auto& key : groups) types.push_back(key->return_type);
  for (const auto& call : aggregates) types.push_back(call->return_type);
  return types;
}

bool can_run_in_partial_plan(const Expression& expression) {
  return !contains_expression(expression, needs_local_state);
}

std::string encode_partial_plan(const PartialPlan& plan) {
  proto::PartialPlan message;
  message.set_engine_fingerprint(get_engine_fingerprint());
  for (const DataType& type : plan.column_types)
    message.add_column_types(dialect::encode_type(type));
  PlanDependencies dependencies;
  for (const PartialPlan::Step& step : plan.steps) {
    proto::PartialStep& encoded = *message.add_steps();
    encoded.set_is_filter(step.is_filter);
    encode_expressions(step.expressions, *encoded.mutable_expressions(), dependencies);
  }
  encode_expressions(plan.groups, *message.mutable_groups(), dependencies);
  encode_expressions(plan.aggregates, *message.mutable_aggregates(), dependencies);
  if (dependencies.reads_time_zone_database)
    message.set_time_zone_database_digest(get_time_zone_database_digest());
  if (dependencies.reads_settings) {
    message.set_time_zone_digest(get_time_zone_digest(plan.settings.format_options.time_zone));
    message.set_time_zone(plan.settings.format_options.time_zone.name());
    message.set_posix_abbreviation(plan.settings.format_options.posix_abbreviation);
    message.set_date_order(std::to_underlying(plan.settings.format_options.date_order));
    message.set_has_iso_intervals(plan.settings.format_options.interval_style ==
                                  IntervalStyle::kIso8601);
    message.set_time_zone_name(plan.settings.time_zone_name);
  }
  return message.SerializeAsString();
}

PartialPlan decode_partial_plan(std::string_view bytes, duckdb::ClientContext& context) {
  proto::PartialPlan message;
  if (!message.ParseFromString(bytes) || message.engine_fingerprint() != get_engine_fingerprint())
    throw_error(ErrorCode::kCorruptData, "the partial plan is malformed, or of another version");
  PartialPlan plan;
  for (const std::int64_t code : message.column_types())
    plan.column_types.push_back(dialect::decode_type(code));
  for (proto::PartialStep& step : *message.mutable_steps())
    plan.steps.push_back(
        {step.is_filter(), decode_expressions(*step.mutable_expressions(), context)});
  plan.groups = decode_expressions(*message.mutable_groups(), context);
  std::ranges::for_each(plan.groups, encode_group_key);
  plan.aggregates = decode_expressions(*message.mutable_aggregates(), context);
  if (message.time_zone().empty()) return plan;
  plan.settings.format_options.posix_abbreviation = message.posix_abbreviation();
  plan.settings.format_options.date_order = static_cast<DateFieldOrder>(message.date_order());
  if (message.has_iso_intervals())
    plan.settings.format_options.interval_style = IntervalStyle::kIso8601;
  plan.settings.time_zone_name = message.time_zone_name();
  if (!absl::LoadTimeZone(message.time_zone(), &plan.settings.format_options.time_zone)) {
    throw_error(ErrorCode::kInvalidParameterValue, "time zone \"{}\" is not recognized",
                message.time_zone());
  }
  const std::string& database_digest = message.time_zone_database_digest();
  if (message.time_zone_digest() != get_time_zone_digest(plan.settings.format_options.time_zone) ||
      (!database_digest.empty() && database_digest != get_time_zone_database_digest())) {
    throw_error(ErrorCode::kObjectNotInPrerequisiteState,
                "the partial plan needs other time zone rules than this server has");
  }
  return plan;
}

}  // namespace fenceline
