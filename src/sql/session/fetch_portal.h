#pragma once

#include <memory>

#include "sql/session/session_portal.h"
#include "sql/session/utility_statement.h"

namespace fenceline {

/// Executes FETCH or MOVE.
class FetchPortal final : public SessionPortal {
 public:
  FetchPortal(std::shared_ptr<SessionPortal> cursor, const utility::Fetch& fetch)
      : cursor_(std::move(cursor)),
        returns_rows_(fetch.returns_rows),
        row_limit_(fetch.row_count.value_or(kAllRows)) {}

  const std::vector<ResultColumn>& get_result_columns() const override {
    return returns_rows_ ? cursor_->get_result_columns() : kNoColumns;
  }

  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t max_row_count) override {
    while (row_count_ < row_limit_) {
      CO_RETURN_IF_ERROR(cursor_->begin_run());
      CO_ASSIGN_OR_RETURN(
          std::optional<RowBatch> batch,
          co_await cursor_->fetch_batch(std::min(max_row_count, row_limit_ - row_count_)));
      cursor_->allow_next_run();
      if (!batch) break;
      row_count_ += batch->row_count;
      if (returns_rows_) co_return batch;
    }
    release_sent_rows();
    co_return std::nullopt;
  }

  StatementMemory* find_statement_memory() override { return cursor_->find_statement_memory(); }
  void release_sent_rows() override { cursor_->release_sent_rows(); }

  std::string get_command_tag(std::uint64_t sent_row_count) const override {
    return returns_rows_ ? fmt::format("FETCH {}", sent_row_count)
                         : fmt::format("MOVE {}", row_count_);
  }

 private:
  std::shared_ptr<SessionPortal> cursor_;
  const bool returns_rows_;
  const std::size_t row_limit_;
  std::size_t row_count_ = 0;
};

}  // namespace fenceline
