#include "sql/dialect/sql_exception.h"

#include <nlohmann/json.hpp>

namespace fenceline {

SqlException::SqlException(Error error) : error_(std::move(error)) {
  const nlohmann::json fields{{"exception_type", "Invalid Input"},
                              {"exception_message", error_.message},
                              {kCodeKey, std::to_string(std::to_underlying(error_.code))},
                              {kDetailKey, error_.detail},
                              {kColumnKey, error_.subject ? error_.subject->column : ""},
                              {kConstraintKey, error_.subject ? error_.subject->constraint : ""},
                              {kPositionKey, std::to_string(error_.position)}};
  json_ = fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void throw_error(const Error& error) { throw SqlException(error); }

}  // namespace fenceline
