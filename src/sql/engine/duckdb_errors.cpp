#include "sql/engine/duckdb_errors.h"

#include <algorithm>
#include <array>
#include <duckdb/common/error_data.hpp>
#include <string_view>

#include "sql/dialect/sql_exception.h"

namespace fenceline {
namespace {

/// A failure that DuckDB identifies only by its message.
struct KnownMessage {
  std::string_view fragment;
  ErrorCode code;
  std::string_view message;
};

constexpr std::array kKnownMessages = std::to_array<KnownMessage>({
    {"More than one row returned by a subquery", ErrorCode::kCardinalityViolation,
     "more than one row returned by a subquery used as an expression"},
    {"Max expression depth limit", ErrorCode::kStatementTooComplex,
     "expression is nested too deeply"},
    {"of INT16", ErrorCode::kNumericValueOutOfRange, "smallint out of range"},
    {"of INT32", ErrorCode::kNumericValueOutOfRange, "integer out of range"},
    {"of INT64", ErrorCode::kNumericValueOutOfRange, "bigint out of range"},
    {"destination type INT16", ErrorCode::kNumericValueOutOfRange, "smallint out of range"},
    {"destination type INT32", ErrorCode::kNumericValueOutOfRange, "integer out of range"},
    {"destination type INT64", ErrorCode::kNumericValueOutOfRange, "bigint out of range"},
    {"to DECIMAL(", ErrorCode::kNumericValueOutOfRange, "numeric field overflow"},
    {"to type DECIMAL(", ErrorCode::kNumericValueOutOfRange, "numeric field overflow"},
    {"must not end with escape character", ErrorCode::kInvalidEscapeSequence,
     "LIKE pattern must not end with escape character"},
    {"Argument for ntile", ErrorCode::kInvalidArgumentForNtile,
     "argument of ntile must be greater than zero"},
    {"RANGE PRECEDING value", ErrorCode::kInvalidWindowFrameOffset,
     "invalid preceding or following size in window function"},
    {"RANGE FOLLOWING value", ErrorCode::kInvalidWindowFrameOffset,
     "invalid preceding or following size in window function"},
    {"Unsupported join type for flattening", ErrorCode::kFeatureNotSupported,
     "in a correlated subquery, a correlated or recursive input of a FULL JOIN, or of an outer "
     "join with a subquery in its condition, is not supported"},
    {"Non-inner join on correlated columns", ErrorCode::kFeatureNotSupported,
     "a column of an outer query in the condition of a FULL JOIN, or beside a subquery in that of "
     "an outer join, is not supported"},
    {"non-inner join on subquery", ErrorCode::kFeatureNotSupported,
     "this subquery in the condition of an outer join is not supported"},
    {"Subqueries are not supported in LATERAL", ErrorCode::kFeatureNotSupported,
     "this subquery in the condition of a LATERAL join is not supported"},
});

ErrorCode get_error_code(duckdb::ExceptionType type) {
  using enum duckdb::ExceptionType;
  switch (type) {
    case OUT_OF_RANGE:
    case CONVERSION:
    case DECIMAL:
      return ErrorCode::kNumericValueOutOfRange;
    case DIVIDE_BY_ZERO:
      return ErrorCode::kDivisionByZero;
    case INVALID_INPUT:
      return ErrorCode::kInvalidParameterValue;
    case OUT_OF_MEMORY:
      return ErrorCode::kOutOfMemory;
    case INTERRUPT:
      return ErrorCode::kQueryCanceled;
    case IO:
      return ErrorCode::kIoError;
    // The translation has validated the statement, so DuckDB rejects only what it cannot execute.
    case BINDER:
    case CATALOG:
    case PARSER:
    case NOT_IMPLEMENTED:
      return ErrorCode::kFeatureNotSupported;
    default:
      return ErrorCode::kInternal;
  }
}

}  // namespace

Error translate_exception(const duckdb::ErrorData& exception) {
  const std::string& message = exception.RawMessage();
  if (const auto& fields = exception.ExtraInfo(); fields.contains(SqlException::kCodeKey)) {
    return {static_cast<ErrorCode>(std::stoi(fields.at(SqlException::kCodeKey))), message,
            fields.at(SqlException::kDetailKey),
            static_cast<std::uint32_t>(std::stoul(fields.at(SqlException::kPositionKey))),
            std::make_shared<const ErrorSubject>(
                decode_error_subject(fields.at(SqlException::kSubjectKey)))};
  }
  const auto* known = std::ranges::find_if(
      kKnownMessages, [&](const KnownMessage& entry) { return message.contains(entry.fragment); });
  if (known != kKnownMessages.end() && exception.Type() != duckdb::ExceptionType::INTERNAL)
    return {known->code, std::string(known->message)};
  // Later lines quote the generated SQL or suggest settings of DuckDB.
  return {get_error_code(exception.Type()), message.substr(0, message.find('\n'))};
}

}  // namespace fenceline
