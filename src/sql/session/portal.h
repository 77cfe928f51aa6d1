#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "common/task.h"
#include "schema/column_vector.h"
#include "schema/result_column.h"

namespace fenceline {

class StatementMemory;
struct StatementLabel;

enum class CopyDirection : std::uint8_t { kIn, kOut };

/// The data transfer of a COPY statement. One call is in progress at a time.
class CopyTransfer {
 public:
  virtual ~CopyTransfer() = default;

  virtual CopyDirection get_direction() const = 0;
  virtual bool is_binary() const = 0;
  virtual std::size_t get_column_count() const = 0;

  /// kIn: takes the payload of a CopyData message, which may end anywhere.
  virtual Task<Status> write_data(std::string_view data) = 0;
  /// kIn: completes the statement after CopyDone.
  virtual Task<Status> finish_input() = 0;

  /// kOut: appends complete CopyData messages. Returns false, and appends nothing, at the end.
  virtual Task<Result<bool>> read_messages(std::string& output) = 0;
};

/// A statement with its parameter values, ready to execute. It must not outlive its session.
class Portal {
 public:
  static constexpr std::size_t kAllRows = std::numeric_limits<std::size_t>::max();

  virtual ~Portal() = default;

  /// Empty if the statement returns no rows.
  virtual const std::vector<ResultColumn>& get_result_columns() const = 0;

  /// Executes the statement and returns between 1 and `max_row_count` rows, or nothing once it is
  /// complete. For COPY it returns nothing once the transfer can begin.
  virtual Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t max_row_count) = 0;
  /// Returns true in place of a `fetch_batch` that would return nothing. False tells nothing.
  virtual bool try_finish() { return false; }

  /// See `QueryPlan`.
  virtual bool has_set_returning_call() const { return false; }

  /// The memory in which to encode the long rows of the last batch. Null for that of the session.
  virtual StatementMemory* find_statement_memory() { return nullptr; }

  /// Call this when a row limit suspends the portal, after sending the fetched rows.
  virtual void release_sent_rows() {}

  /// Null unless the statement is a COPY for which `fetch_batch` has returned.
  virtual CopyTransfer* get_copy_transfer() { return nullptr; }

  /// Valid once the statement, with its transfer, is complete. `sent_row_count` counts the rows of
  /// the last Execute message. Empty for an empty statement.
  virtual std::string get_command_tag(std::uint64_t sent_row_count) const = 0;

  /// Precedes each Execute or FETCH. Errors: kObjectNotInPrerequisiteState unless `allow_next_run`
  /// has followed the previous call. So a portal that has failed, and lost rows, cannot resume.
  [[nodiscard]] Status begin_run() {
    if (std::exchange(is_runnable_, false)) return {};
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the portal cannot be run: it has failed or is complete");
  }
  void allow_next_run() { is_runnable_ = true; }

  /// The format codes of the Bind message. The session does not read them.
  std::vector<std::int16_t> result_formats;
  /// The error of Execute while the client knows other result columns. The session does not read
  /// it.
  Status description_status;
  /// That of its statement, or of the one that its EXECUTE names.
  std::shared_ptr<const StatementLabel> label;
  /// Whether pg_stat_statements has counted its call.
  bool is_counted = false;

 private:
  bool is_runnable_ = true;
};

}  // namespace fenceline
