#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/column_vector.h"

struct pg_conn;

namespace fenceline::transfer {

struct TableColumn {
  std::string name;
  DataType type;
  bool is_nullable = true;

  friend bool operator==(const TableColumn&, const TableColumn&) = default;
};

using RowConsumer = std::function<Status(std::vector<ColumnVector>)>;

/// Quotes `name`, so that SQL reads it as one identifier.
std::string quote_identifier(std::string_view name);
/// Quotes `text` as an SQL string constant.
std::string quote_literal(std::string_view text);
/// Quotes each part of TABLE or SCHEMA.TABLE.
std::string quote_table_name(std::string_view name);

/// A blocking libpq connection. Destroying it rolls back the open transaction. After an error in a
/// transaction or a COPY, it may only be destroyed, or rolled back to a savepoint. Errors:
/// kConnectionFailure; kSerializationFailure if the server's error says that a retry on the primary
/// may succeed; kDataException for its other errors.
class SqlClient {
 public:
  /// libpq's environment variables supply what `dsn` omits.
  static Result<SqlClient> connect(const std::string& dsn);

  bool is_in_transaction() const;
  [[nodiscard]] Status execute(const std::string& sql);
  /// `sql` returns one row with one non-negative integer.
  Result<std::uint64_t> fetch_integer(const std::string& sql);
  /// Returns the rows of `sql` as text. `parameters` are its `$1`, `$2` and so on.
  Result<std::vector<std::vector<std::string>>> fetch_rows(
      const std::string& sql, const std::vector<std::string>& parameters);
  /// A termination signal during the commit reports that the outcome is unknown. After a successful
  /// commit the process ignores such signals, so that its exit status is the outcome.
  /// Errors: kCommitOutcomeUnknown if the transaction may have committed.
  [[nodiscard]] Status commit();
  /// Fails if the catalogs lack the table. They also lack the partition tables of a parent that has
  /// other partitions.
  [[nodiscard]] Status check_listed_table(const std::string& quoted_name);
  Result<std::vector<TableColumn>> describe_table(const std::string& quoted_name);
  /// Returns the result columns of the query `sql`. A type that is not built in is `DataType()`.
  Result<std::vector<TableColumn>> describe_query(const std::string& sql);
  /// Returns the schema of the table `quoted_name`, without quotes.
  Result<std::string> fetch_schema_name(const std::string& quoted_name);
  /// Creates a table like `quoted_source`. An identity column becomes one whose default takes the
  /// values of the source's sequence.
  [[nodiscard]] Status create_staging_table(const std::string& quoted_name,
                                            const std::string& quoted_source);

  /// Starts a binary COPY. Its data comes from `encode_copy_rows` with the same `columns`.
  [[nodiscard]] Status start_copy(const std::string& quoted_name,
                                  std::span<const TableColumn> columns);
  [[nodiscard]] Status send_copy_data(std::string_view data);
  [[nodiscard]] Status finish_copy();

  /// Runs the COPY TO STDOUT statement `sql`, and returns its row count.
  Result<std::uint64_t> receive_copy(const std::string& sql,
                                     const std::function<Status(std::string_view)>& consume_data);
  /// Streams a table, or a query in parentheses, that has `columns` in batches of bounded size, and
  /// returns its row count. The last batch, which may be empty, is always passed.
  Result<std::uint64_t> receive_rows(const std::string& source,
                                     std::span<const TableColumn> columns,
                                     const RowConsumer& consume_rows);

 private:
  explicit SqlClient(pg_conn* connection);

  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
};

/// Returns `rows` in COPY's binary format.
std::string encode_copy_rows(std::span<const TableColumn> columns,
                             std::span<const ColumnVector> rows);

/// Returns one empty vector for each of `columns`.
std::vector<ColumnVector> make_column_vectors(std::span<const TableColumn> columns);

}  // namespace fenceline::transfer
