#include "bench/connection.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/cancel_at.hpp>

#include "common/concurrency.h"
#include "common/runtime.h"

namespace fenceline::bench {
namespace {

using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

Error convert_error(const PGresult* result) {
  const char* field = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  // An error of libpq itself has no SQLSTATE.
  const std::string_view sqlstate = field != nullptr ? field : "08006";
  ErrorCode code = ErrorCode::kInternal;
  if (sqlstate.starts_with("40")) code = ErrorCode::kSerializationFailure;
  if (sqlstate == "23505") code = ErrorCode::kUniqueViolation;
  // After 25006 the next connection finds the new primary.
  if ((sqlstate.starts_with("08") && sqlstate != "08P01") || sqlstate.starts_with("57P") ||
      sqlstate == "25006") {
    code = ErrorCode::kConnectionFailure;
  }
  return {code, fmt::format("{} (SQLSTATE {})",
                            absl::StripAsciiWhitespace(PQresultErrorMessage(result)), sqlstate)};
}

std::string format_rows(const PGresult* result) {
  const int row_count = PQntuples(result);
  const int column_count = PQnfields(result);
  std::string rows;
  rows.reserve(PQresultMemorySize(result));
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column) {
      rows.append(PQgetvalue(result, row, column), PQgetlength(result, row, column));
      rows.push_back(column + 1 < column_count ? '\t' : '\n');
    }
  }
  return rows;
}

/// SCRAM takes milliseconds. When a zone returns, its logins would delay the other replicas'
/// queries.
Executor get_login_executor() {
  static EventLoop loop("login", 4);
  return loop.get_executor();
}

void ignore_notice(void*, const PGresult*) {}

}  // namespace

bool is_retryable(const Error& error) {
  return error.code == ErrorCode::kSerializationFailure ||
         error.code == ErrorCode::kConnectionFailure;
}

Connection::Connection(const Executor& executor, std::string dsn)
    : dsn_(std::move(dsn)), socket_(executor) {}

void Connection::close() {
  socket_.close();
  connection_.reset();
  prepared_names_.clear();
}

std::unexpected<Error> Connection::fail_connection() {
  auto error = make_error(ErrorCode::kConnectionFailure, "{}",
                          absl::StripAsciiWhitespace(PQerrorMessage(connection_.get())));
  close();
  return error;
}

Task<Status> Connection::wait_for_socket(WaitType type, Deadline deadline) {
  const auto [error] =
      co_await socket_.async_wait(type, asio::cancel_at(deadline, asio::as_tuple(asio::deferred)));
  if (!error) co_return Status();
  close();
  co_return make_error(ErrorCode::kConnectionFailure,
                       "the server did not respond before the timeout");
}

Task<Status> Connection::open(Deadline deadline) {
  if (connection_) co_return Status();
  // With a fixed order of hosts, every attempt would time out on a frozen first one.
  const std::array<const char*, 3> keywords = {"load_balance_hosts", "dbname", nullptr};
  const std::array<const char*, 3> values = {"random", dsn_.c_str(), nullptr};
  connection_.reset(PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  PQsetNoticeReceiver(connection_.get(), ignore_notice, nullptr);
  const auto continue_login = [this] { return PQconnectPoll(connection_.get()); };
  for (auto state = PGRES_POLLING_WRITING; state != PGRES_POLLING_OK;
       state = co_await run_on(get_login_executor(), continue_login)) {
    if (PQstatus(connection_.get()) == CONNECTION_BAD) co_return fail_connection();
    // Each host has another descriptor.
    socket_.close();
    const int descriptor = fcntl(PQsocket(connection_.get()), F_DUPFD_CLOEXEC, 0);
    if (descriptor < 0) {
      close();
      co_return make_error(ErrorCode::kTooManyConnections, "the open file limit is reached");
    }
    socket_.assign(descriptor);
    const WaitType type =
        state == PGRES_POLLING_READING ? WaitType::wait_read : WaitType::wait_write;
    CO_RETURN_IF_ERROR(co_await wait_for_socket(type, deadline));
  }
  if (PQsetnonblocking(connection_.get(), 1) != 0) co_return fail_connection();
  co_return Status();
}

Task<Status> Connection::flush_output(Deadline deadline) {
  while (const int state = PQflush(connection_.get())) {
    if (state < 0) co_return fail_connection();
    CO_RETURN_IF_ERROR(co_await wait_for_socket(WaitType::wait_write, deadline));
  }
  co_return Status();
}

Task<Result<std::string>> Connection::receive_results(Deadline deadline,
                                                      std::size_t* successful_count) {
  CO_RETURN_IF_ERROR(co_await flush_output(deadline));
  PGconn* connection = connection_.get();
  Result<std::string> outcome;
  while (true) {
    while (PQisBusy(connection) != 0) {
      CO_RETURN_IF_ERROR(co_await wait_for_socket(WaitType::wait_read, deadline));
      if (PQconsumeInput(connection) == 0) co_return fail_connection();
    }
    if (PQstatus(connection) == CONNECTION_BAD) co_return fail_connection();
    const ResultHandle result(PQgetResult(connection), PQclear);
    if (!result) {
      // In a pipeline, a null result only ends one statement.
      if (PQpipelineStatus(connection) == PQ_PIPELINE_OFF) break;
      continue;
    }
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_PIPELINE_SYNC || status == PGRES_COPY_IN || status == PGRES_COPY_OUT) break;
    if (!outcome) continue;
    if (status == PGRES_FATAL_ERROR) {
      outcome = std::unexpected(convert_error(result.get()));
      if (outcome.error().code != ErrorCode::kConnectionFailure) continue;
      close();
      break;
    }
    outcome = format_rows(result.get());
    if (successful_count != nullptr) ++*successful_count;
  }
  co_return outcome;
}

Task<Result<std::string>> Connection::execute_statement(const Statement& statement,
                                                        Deadline deadline) {
  if (!connection_) CO_RETURN_IF_ERROR(co_await open(deadline));
  PGconn* connection = connection_.get();
  const char* name = statement.name.c_str();
  const bool has_setting = !statement.setting.empty();
  const bool needs_preparation = !prepared_names_.contains(statement.name);
  std::vector<const char*> values;
  for (const std::string& parameter : statement.parameters) values.push_back(parameter.c_str());
  const bool is_sent =
      PQenterPipelineMode(connection) &&
      (!has_setting || PQsendQueryParams(connection, statement.setting.c_str(), 0, nullptr, nullptr,
                                         nullptr, nullptr, 0)) &&
      (!needs_preparation || PQsendPrepare(connection, name, statement.text.c_str(), 0, nullptr)) &&
      PQsendQueryPrepared(connection, name, static_cast<int>(values.size()), values.data(), nullptr,
                          nullptr, 0) &&
      PQpipelineSync(connection);
  if (!is_sent) co_return fail_connection();
  std::size_t successful_count = 0;
  Result<std::string> rows = co_await receive_results(deadline, &successful_count);
  if (!connection_) co_return rows;
  if (needs_preparation && !statement.name.empty() && successful_count > (has_setting ? 1 : 0)) {
    prepared_names_.insert(statement.name);
  }
  if (PQexitPipelineMode(connection) == 0) co_return fail_connection();
  co_return rows;
}

Task<Result<std::string>> Connection::execute_script(const std::string& script, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await open(deadline));
  if (PQsendQuery(connection_.get(), script.c_str()) == 0) co_return fail_connection();
  co_return co_await receive_results(deadline);
}

Task<Status> Connection::copy_rows(const std::string& table,
                                   std::function<bool(std::string&)> append_rows,
                                   Deadline deadline) {
  constexpr std::size_t kChunkSize = 256 << 10;
  const std::string script = fmt::format("COPY {} FROM STDIN", table);
  CO_RETURN_IF_ERROR(co_await execute_script(script, deadline));
  std::string chunk;
  for (bool has_more = true; has_more; chunk.clear()) {
    while (has_more && chunk.size() < kChunkSize) has_more = append_rows(chunk);
    if (PQputCopyData(connection_.get(), chunk.data(), static_cast<int>(chunk.size())) != 1) {
      co_return fail_connection();
    }
    CO_RETURN_IF_ERROR(co_await flush_output(deadline));
  }
  if (PQputCopyEnd(connection_.get(), nullptr) != 1) co_return fail_connection();
  CO_RETURN_IF_ERROR(co_await receive_results(deadline));
  co_return Status();
}

Task<Status> Connection::export_rows(const std::string& script,
                                     std::function<void(std::string_view)> consume_row,
                                     Duration silence_timeout, Deadline deadline) {
  const auto make_wait_deadline = [&] {
    return std::min(deadline, make_deadline(silence_timeout));
  };
  CO_RETURN_IF_ERROR(co_await execute_script(script, make_wait_deadline()));
  while (true) {
    char* row = nullptr;
    const int size = PQgetCopyData(connection_.get(), &row, /*async=*/1);
    if (size == -1) break;
    if (size < 0) co_return fail_connection();
    if (size > 0) {
      consume_row(std::string_view(row, size));
      PQfreemem(row);
      continue;
    }
    CO_RETURN_IF_ERROR(co_await wait_for_socket(WaitType::wait_read, make_wait_deadline()));
    if (PQconsumeInput(connection_.get()) == 0) co_return fail_connection();
  }
  CO_RETURN_IF_ERROR(co_await receive_results(make_wait_deadline()));
  co_return Status();
}

}  // namespace fenceline::bench
