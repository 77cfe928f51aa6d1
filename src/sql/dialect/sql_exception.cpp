#include "sql/dialect/sql_exception.h"

#include <nlohmann/json.hpp>

namespace fenceline {
namespace {

/// A message can quote a whole value, and DuckDB copies its JSON many times. No client receives
/// this much of it.
constexpr std::size_t kMaxFieldSize = 64 << 10;

}  // namespace

SqlException::SqlException(Error error) : error_(std::move(error)) {
  for (std::string* field : {&error_.message, &error_.detail}) {
    if (field->size() > kMaxFieldSize) *field = field->substr(0, kMaxFieldSize);
  }
  const nlohmann::json fields{{"exception_type", "Invalid Input"},
                              {"exception_message", error_.message},
                              {kCodeKey, std::to_string(std::to_underlying(error_.code))},
                              {kDetailKey, error_.detail},
                              {kSubjectKey, encode_error_subject(error_)},
                              {kPositionKey, std::to_string(error_.position)}};
  json_ = fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string encode_error_subject(const Error& error) {
  const auto [schema, table, column, constraint, data_type] =
      error.subject ? *error.subject : ErrorSubject();
  return nlohmann::json::array({schema, table, column, constraint, data_type})
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

ErrorSubject decode_error_subject(std::string_view text) {
  const nlohmann::json names = nlohmann::json::parse(text);
  return {names.at(0), names.at(1), names.at(2), names.at(3), names.at(4)};
}

void throw_error(const Error& error) { throw SqlException(error); }

}  // namespace fenceline
