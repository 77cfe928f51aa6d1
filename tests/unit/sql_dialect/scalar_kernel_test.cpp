#include "sql/dialect/functions/scalar_kernel.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline::dialect {
namespace {

/// Evaluates the overload `declaration` on the texts of its arguments, in which "NULL" is NULL.
std::string evaluate_overload(std::string_view declaration, std::vector<std::string_view> texts) {
  const FunctionSignature expected = parse_declaration(declaration, "");
  const auto overloads = find_builtin_functions(expected.name);
  const auto overload =
      std::ranges::find(overloads, expected.argument_types, &FunctionSignature::argument_types);
  if (overload == overloads.end() || overload->kernel == nullptr) return "no kernel";
  std::vector<Value> arguments;
  for (const std::string_view text : texts) {
    const DataType& type = expected.argument_types[arguments.size()];
    arguments.push_back(text == "NULL" ? Value() : parse_text(type, text, {}).value());
  }
  const Value result = overload->kernel->evaluate({.transaction_time = 1'000'000}, arguments);
  return is_null(result) ? "NULL" : format_text(expected.result_type, result, {});
}

TEST(ScalarKernel, evaluates_values_of_every_representation) {
  EXPECT_EQ(evaluate_overload("/(int2, int2) int2", {"-7", "2"}), "-3");
  EXPECT_EQ(evaluate_overload("/(int4, int4) int4", {"-70000", "2"}), "-35000");
  EXPECT_EQ(evaluate_overload("/(int8, int8) int8", {"-9000000000", "2"}), "-4500000000");
  EXPECT_EQ(evaluate_overload("/(float4, float4) float4", {"1", "3"}), "0.33333334");
  EXPECT_EQ(evaluate_overload("/(float8, float8) float8", {"1", "4"}), "0.25");
  EXPECT_EQ(evaluate_overload("*(numeric, numeric) numeric", {"1.50", "-2"}), "-3.00");
  EXPECT_EQ(evaluate_overload("-(date, int4) date", {"1970-01-01", "1"}), "1969-12-31");
  EXPECT_EQ(evaluate_overload("-(interval) interval", {"1 mon 2 days"}), "-1 mons -2 days");
  EXPECT_EQ(evaluate_overload("isfinite(date) bool", {"2026-01-01"}), "t");
  EXPECT_EQ(evaluate_overload("repeat(text, int4) text", {"ab", "2"}), "abab");
  EXPECT_EQ(evaluate_overload("repeat(text, int4) text", {"NULL", "2"}), "NULL");
  EXPECT_EQ(evaluate_overload("now() timestamptz", {}), "1970-01-01 00:00:01+00");
}

TEST(ScalarKernel, throws_the_error_of_its_function) {
  try {
    evaluate_overload("/(int4, int4) int4", {"1", "0"});
    FAIL();
  } catch (const SqlException& exception) {
    EXPECT_EQ(exception.get_error().code, ErrorCode::kDivisionByZero);
  }
}

}  // namespace
}  // namespace fenceline::dialect
