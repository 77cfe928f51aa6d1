#include "transfer/sql_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>
#include <libpq-fe.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "common/byte_order.h"
#include "schema/binary_format.h"
#include "schema/table_definition.h"
#include "transfer/termination_guard.h"

namespace fenceline::transfer {
namespace {

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// The signature, the flags and the size of the header extension.
constexpr std::string_view kBinaryCopyHeader{"PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19};
constexpr std::string_view kBinaryCopyTrailer = "\377\377";
constexpr std::size_t kBatchSize = 8 << 20;

std::unexpected<Error> make_connection_error(const PGconn* connection) {
  return make_error(ErrorCode::kConnectionFailure, "{}",
                    absl::StripAsciiWhitespace(PQerrorMessage(connection)));
}

ErrorCode classify_sqlstate(std::string_view sqlstate) {
  if (sqlstate.starts_with("08")) return ErrorCode::kConnectionFailure;
  constexpr auto kTransientStates =
      std::to_array<std::string_view>({"25006", "40001", "40P01", "53200", "57P01"});
  return std::ranges::contains(kTransientStates, sqlstate) ? ErrorCode::kSerializationFailure
                                                           : ErrorCode::kDataException;
}

/// Takes ownership of `pointer`.
Result<QueryResult> check_result(const PGconn* connection, PGresult* pointer) {
  QueryResult result(pointer, PQclear);
  if (PQresultStatus(pointer) != PGRES_FATAL_ERROR) return result;
  const char* sqlstate = PQresultErrorField(pointer, PG_DIAG_SQLSTATE);
  if (sqlstate == nullptr) return make_connection_error(connection);
  const char* detail = PQresultErrorField(pointer, PG_DIAG_MESSAGE_DETAIL);
  return std::unexpected(
      Error{classify_sqlstate(sqlstate),
            fmt::format("{} (SQLSTATE {})", PQresultErrorField(pointer, PG_DIAG_MESSAGE_PRIMARY),
                        sqlstate),
            detail == nullptr ? "" : detail});
}

Result<QueryResult> run_query(PGconn* connection, const char* sql, const std::string& parameter) {
  const char* value = parameter.c_str();
  return check_result(connection,
                      PQexecParams(connection, sql, 1, nullptr, &value, nullptr, nullptr, 0));
}

/// Returns the base type of a domain.
Result<DataType> fetch_type(PGconn* connection, Oid oid, int modifier) {
  if (const std::optional<DataType> type = find_type_by_oid(oid))
    return apply_type_modifier(*type, modifier);
  const char* sql =
      "SELECT typbasetype, typtypmod, typelem, typname, enumlabel FROM pg_catalog.pg_type t LEFT "
      "JOIN "
      "pg_catalog.pg_enum ON enumtypid = t.oid WHERE t.oid = $1 AND (typtype IN ('d', 'e') OR "
      "typelem <> 0) ORDER BY enumsortorder";
  ASSIGN_OR_RETURN(const QueryResult result, run_query(connection, sql, std::to_string(oid)));
  if (PQntuples(result.get()) == 0) return DataType();
  const auto get_number = [&](int index) { return std::stoi(PQgetvalue(result.get(), 0, index)); };
  if (get_number(0) != 0) return fetch_type(connection, get_number(0), get_number(1));
  if (get_number(2) != 0) {
    ASSIGN_OR_RETURN(DataType type, fetch_type(connection, get_number(2), -1));
    type.is_array = true;
    return type;
  }
  UserType type{oid, {"", PQgetvalue(result.get(), 0, 3)}};
  for (int row = 0; row < PQntuples(result.get()); ++row)
    type.labels.emplace_back(PQgetvalue(result.get(), row, 4));
  return DataType{.id = TypeId::kEnum, .enum_type = intern_user_type(std::move(type))};
}

/// Appends the row of a binary COPY that `message` holds, unless it is the trailer.
Status append_row(std::string_view message, std::span<const TableColumn> columns,
                  std::span<ColumnVector> rows) {
  if (message == kBinaryCopyTrailer) return {};
  const auto make_format_error = [] {
    return make_error(ErrorCode::kBadCopyFileFormat, "the server sent a malformed COPY row");
  };
  message.remove_prefix(std::min(message.size(), sizeof(std::int16_t)));
  for (const auto& [column, values] : std::views::zip(columns, rows)) {
    if (message.size() < sizeof(std::int32_t)) return make_format_error();
    const auto size = load_big_endian<std::int32_t>(message.data());
    message.remove_prefix(sizeof(size));
    if (size < 0) {
      values.append_null();
      continue;
    }
    if (std::cmp_less(message.size(), size)) return make_format_error();
    RETURN_IF_ERROR(append_parsed_binary(values, column.type, message.substr(0, size)));
    message.remove_prefix(size);
  }
  if (!message.empty()) return make_format_error();
  return {};
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

std::string quote_literal(std::string_view text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

std::string quote_table_name(std::string_view name) {
  const std::size_t dot = name.find('.');
  if (dot == std::string_view::npos) return quote_identifier(name);
  return quote_identifier(name.substr(0, dot)) + '.' + quote_identifier(name.substr(dot + 1));
}

std::vector<ColumnVector> make_column_vectors(std::span<const TableColumn> columns) {
  std::vector<ColumnVector> vectors;
  for (const TableColumn& column : columns) vectors.emplace_back(column.type.get_physical_type());
  return vectors;
}

SqlClient::SqlClient(PGconn* connection) : connection_(connection, PQfinish) {}

Result<SqlClient> SqlClient::connect(const std::string& dsn) {
  const std::array<const char*, 4> keywords = {"dbname", "client_encoding",
                                               "fallback_application_name"};
  const std::array<const char*, 4> values = {dsn.c_str(), "UTF8", "fenceline"};
  SqlClient client(PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  if (PQstatus(client.connection_.get()) != CONNECTION_OK)
    return make_connection_error(client.connection_.get());
  return client;
}

bool SqlClient::is_in_transaction() const {
  return PQtransactionStatus(connection_.get()) != PQTRANS_IDLE;
}

Status SqlClient::execute(const std::string& sql) {
  RETURN_IF_ERROR(check_result(connection_.get(), PQexec(connection_.get(), sql.c_str())));
  return {};
}

Result<std::uint64_t> SqlClient::fetch_integer(const std::string& sql) {
  PGconn* connection = connection_.get();
  ASSIGN_OR_RETURN(const QueryResult result,
                   check_result(connection, PQexec(connection, sql.c_str())));
  std::uint64_t value = 0;
  if (PQntuples(result.get()) == 1 && absl::SimpleAtoi(PQgetvalue(result.get(), 0, 0), &value))
    return value;
  return make_error(ErrorCode::kDataException, "{:?} did not return one integer", sql);
}

Result<std::vector<std::vector<std::string>>> SqlClient::fetch_rows(
    const std::string& sql, const std::vector<std::string>& parameters) {
  const auto values =
      parameters | std::views::transform(&std::string::c_str) | std::ranges::to<std::vector>();
  PGconn* connection = connection_.get();
  ASSIGN_OR_RETURN(const QueryResult result,
                   check_result(connection, PQexecParams(connection, sql.c_str(),
                                                         static_cast<int>(values.size()), nullptr,
                                                         values.data(), nullptr, nullptr, 0)));
  std::vector<std::vector<std::string>> rows(PQntuples(result.get()));
  for (int row = 0; row < PQntuples(result.get()); ++row) {
    for (int column = 0; column < PQnfields(result.get()); ++column)
      rows[row].emplace_back(PQgetvalue(result.get(), row, column));
  }
  return rows;
}

Status SqlClient::commit() {
  constexpr std::string_view kUnknownOutcome =
      "the outcome of the commit is unknown, and the rows may still appear; run LOCK TABLE and "
      "commit a change to the "
      "table, then query it on that connection, and retry only if the rows are absent";
  const TerminationGuard guard(
      {.message = fmt::format("fenceline: interrupted: {}\n", kUnknownOutcome)});
  Status status = execute("COMMIT");
  if (status) {
    ignore_termination_signals();
  } else if (status.error().code == ErrorCode::kConnectionFailure ||
             PQstatus(connection_.get()) != CONNECTION_OK) {
    return make_error(ErrorCode::kCommitOutcomeUnknown, "{}: {}", kUnknownOutcome,
                      status.error().message);
  }
  return status;
}

Result<std::string> SqlClient::fetch_schema_name(const std::string& quoted_name) {
  const char* sql =
      "SELECT nspname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n "
      "ON n.oid = c.relnamespace WHERE c.oid = $1::text::regclass";
  ASSIGN_OR_RETURN(const QueryResult result, run_query(connection_.get(), sql, quoted_name));
  if (PQntuples(result.get()) == 1) return PQgetvalue(result.get(), 0, 0);
  return make_error(ErrorCode::kUndefinedTable, "table {} does not exist", quoted_name);
}

Status SqlClient::create_staging_table(const std::string& quoted_name,
                                       const std::string& quoted_source) {
  RETURN_IF_ERROR(execute(fmt::format("CREATE TABLE {} (LIKE {} INCLUDING ALL EXCLUDING IDENTITY)",
                                      quoted_name, quoted_source)));
  const char* sql =
      "SELECT attname, quote_literal(pg_get_serial_sequence($1::text, attname::text)) FROM "
      "pg_catalog.pg_attribute WHERE attrelid = $1::text::regclass AND attidentity <> ''";
  ASSIGN_OR_RETURN(const QueryResult result, run_query(connection_.get(), sql, quoted_source));
  for (int row = 0; row < PQntuples(result.get()); ++row) {
    RETURN_IF_ERROR(execute(fmt::format(
        "ALTER TABLE {} ALTER {} SET DEFAULT nextval({})", quoted_name,
        quote_identifier(PQgetvalue(result.get(), row, 0)), PQgetvalue(result.get(), row, 1))));
  }
  return {};
}

Status SqlClient::check_listed_table(const std::string& quoted_name) {
  ASSIGN_OR_RETURN(const auto rows, fetch_rows("SELECT to_regclass($1::text)", {quoted_name}));
  if (!rows.at(0).at(0).empty()) return {};
  RETURN_IF_ERROR(describe_query("SELECT 1 FROM " + quoted_name));
  return make_error(ErrorCode::kFeatureNotSupported,
                    "{} is a partition of a table that also has partitions of ADD PARTITION; pass "
                    "that table as --table",
                    quoted_name);
}

Result<std::vector<TableColumn>> SqlClient::describe_table(const std::string& quoted_name) {
  const char* sql =
      "SELECT attname, atttypid, atttypmod, attnotnull FROM pg_catalog.pg_attribute "
      "WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = "
      "'' ORDER BY attnum";
  ASSIGN_OR_RETURN(const QueryResult result, run_query(connection_.get(), sql, quoted_name));
  std::vector<TableColumn> columns;
  for (int row = 0; row < PQntuples(result.get()); ++row) {
    const auto get_field = [&](int index) {
      return std::string(PQgetvalue(result.get(), row, index));
    };
    ASSIGN_OR_RETURN(const DataType type, fetch_type(connection_.get(), std::stoi(get_field(1)),
                                                     std::stoi(get_field(2))));
    if (!is_column_type(type))
      return make_error(ErrorCode::kFeatureNotSupported,
                        "column \"{}\" has the unsupported type OID {}", get_field(0),
                        get_field(1));
    columns.push_back({get_field(0), type, get_field(3) == "f"});
  }
  return columns;
}

Result<std::vector<TableColumn>> SqlClient::describe_query(const std::string& sql) {
  PGconn* connection = connection_.get();
  ASSIGN_OR_RETURN(const QueryResult result,
                   check_result(connection, PQexec(connection, (sql + " LIMIT 0").c_str())));
  std::vector<TableColumn> columns;
  for (int index = 0; index < PQnfields(result.get()); ++index) {
    TableColumn& column = columns.emplace_back(PQfname(result.get(), index));
    if (const std::optional<DataType> type = find_type_by_oid(PQftype(result.get(), index)))
      column.type = apply_type_modifier(*type, PQfmod(result.get(), index));
  }
  return columns;
}

Status SqlClient::start_copy(const std::string& quoted_name, std::span<const TableColumn> columns) {
  const auto names =
      columns | std::views::transform(&TableColumn::name) | std::views::transform(quote_identifier);
  RETURN_IF_ERROR(execute(
      fmt::format("COPY {} ({}) FROM STDIN (FORMAT binary)", quoted_name, fmt::join(names, ", "))));
  return send_copy_data(kBinaryCopyHeader);
}

std::string encode_copy_rows(std::span<const TableColumn> columns,
                             std::span<const ColumnVector> rows) {
  std::string data;
  for (std::size_t row = 0; row < rows.front().size(); ++row) {
    append_big_endian(data, static_cast<std::int16_t>(columns.size()));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      append_binary_field(data, columns[index].type, rows[index], row);
    }
  }
  return data;
}

Status SqlClient::send_copy_data(std::string_view data) {
  constexpr std::size_t kMessageSize = 256 << 10;
  for (std::size_t offset = 0; offset < data.size(); offset += kMessageSize) {
    const std::string_view message = data.substr(offset, kMessageSize);
    if (PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) != 1)
      return make_connection_error(connection_.get());
  }
  return {};
}

Status SqlClient::finish_copy() {
  RETURN_IF_ERROR(send_copy_data(kBinaryCopyTrailer));
  if (PQputCopyEnd(connection_.get(), nullptr) != 1)
    return make_connection_error(connection_.get());
  while (PGresult* result = PQgetResult(connection_.get()))
    RETURN_IF_ERROR(check_result(connection_.get(), result));
  return {};
}

Result<std::uint64_t> SqlClient::receive_copy(
    const std::string& sql, const std::function<Status(std::string_view)>& consume_data) {
  RETURN_IF_ERROR(execute(sql));
  char* data = nullptr;
  for (int size = 0; (size = PQgetCopyData(connection_.get(), &data, /*async=*/0)) > 0;) {
    const std::unique_ptr<char, decltype(&PQfreemem)> owner(data, PQfreemem);
    RETURN_IF_ERROR(consume_data(std::string_view(data, size)));
  }
  ASSIGN_OR_RETURN(const QueryResult result,
                   check_result(connection_.get(), PQgetResult(connection_.get())));
  if (PQresultStatus(result.get()) != PGRES_COMMAND_OK)
    return make_connection_error(connection_.get());
  return std::stoull(PQcmdTuples(result.get()));
}

Result<std::uint64_t> SqlClient::receive_rows(const std::string& source,
                                              std::span<const TableColumn> columns,
                                              const RowConsumer& consume_rows) {
  std::vector<ColumnVector> rows = make_column_vectors(columns);
  std::size_t size = 0;
  const auto add_message = [&](std::string_view message) -> Status {
    absl::ConsumePrefix(&message, kBinaryCopyHeader);
    if (std::exchange(size, size + message.size()) >= kBatchSize) {
      size = message.size();
      RETURN_IF_ERROR(consume_rows(std::exchange(rows, make_column_vectors(columns))));
    }
    return append_row(message, columns, rows);
  };
  ASSIGN_OR_RETURN(
      const std::uint64_t row_count,
      receive_copy(fmt::format("COPY {} TO STDOUT (FORMAT binary)", source), add_message));
  RETURN_IF_ERROR(consume_rows(std::move(rows)));
  return row_count;
}

}  // namespace fenceline::transfer
