#include "sql/session/held_cursor.h"

#include <deque>

#include "common/concurrency.h"
#include "common/exceptions.h"
#include "common/runtime.h"
#include "common/statement_memory.h"
#include "sql/session/session_state.h"
#include "transaction/spill_file.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxResidentSize = 1 << 20;

/// Omits the other rows of the columns that `batch` shares.
std::vector<ColumnVector> copy_rows(const RowBatch& batch) {
  std::vector<ColumnVector> columns;
  for (const auto& source : batch.columns)
    columns.emplace_back(source->physical_type)
        .append_range(*source, batch.offset, batch.row_count);
  return columns;
}

class HeldCursor final : public SessionPortal {
 public:
  HeldCursor(SessionState& session, std::shared_ptr<SessionPortal> query)
      : session_(session), query_(std::move(query)) {
    is_holdable = true;
    label = query_->label;
    memory_size = query_->memory_size;
    memory_.set_account(session.memory);
  }

  ~HeldCursor() override {
    // Otherwise closing the file frees them.
    if (file_.use_count() > 1) {
      for (const SpilledBatch& spilled : spilled_batches_) file_->discard_chunk(spilled.chunk);
    }
  }

  const std::vector<ResultColumn>& get_result_columns() const override {
    return query_->get_result_columns();
  }
  std::string get_command_tag(std::uint64_t sent_row_count) const override {
    return query_->get_command_tag(sent_row_count);
  }
  bool is_read() const override { return true; }
  StatementMemory* find_statement_memory() override {
    return is_stored_ ? nullptr : query_->find_statement_memory();
  }
  void release_sent_rows() override {
    query_->release_sent_rows();
    if (!pending_rows_) memory_.shrink(get_stored_size());
  }

  Task<Status> buffer_rows() override { return await_without_exceptions(store_rows()); }

  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t max_row_count) override {
    return is_stored_ ? fetch_stored_batch(max_row_count) : query_->fetch_batch(max_row_count);
  }

 private:
  struct SpilledBatch {
    SpilledChunk chunk;
    std::size_t row_count = 0;
  };

  std::size_t get_stored_size() const {
    return resident_size_ + spilled_batches_.size() * sizeof(SpilledBatch);
  }

  Task<Status> store_rows() {
    CO_RETURN_IF_ERROR(co_await query_->buffer_rows());
    // The grant of the query can be all that its user may hold.
    MemoryReservation query_memory("the rows of a cursor");
    query_memory.set_account(query_->find_statement_memory()->get_account());
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await query_->fetch_batch(kAllRows));
      if (!batch) break;
      const std::size_t size = sizeof(RowBatch) + batch->get_memory_size();
      const bool is_resident = !file_ && resident_size_ + size <= kMaxResidentSize;
      // Spilling copies the rows, and encodes the copy.
      CO_RETURN_IF_ERROR(query_memory.resize(get_stored_size() + (is_resident ? 1 : 2) * size));
      if (is_resident) {
        resident_size_ += size;
        resident_batches_.push_back(*std::move(batch));
      } else {
        const auto spill = [&] { return spill_batch(*batch); };
        CO_RETURN_IF_ERROR(
            co_await run_on(session_.services.runtime.get_compute_executor(), spill));
      }
    }
    is_stored_ = true;
    query_memory.set_account(nullptr);
    co_return memory_.resize(get_stored_size());
  }

  Status spill_batch(const RowBatch& batch) {
    if (!file_) file_ = session_.cursor_file.lock();
    if (!file_) {
      ASSIGN_OR_RETURN(file_, SpillFile::create(session_.services.spill_directory));
      session_.cursor_file = file_;
    }
    ASSIGN_OR_RETURN(const SpilledChunk chunk, file_->write_chunk(copy_rows(batch)));
    spilled_batches_.push_back({chunk, batch.row_count});
    return {};
  }

  Task<Result<std::optional<RowBatch>>> fetch_stored_batch(std::size_t max_row_count) {
    CO_RETURN_IF_ERROR(session_.transaction.check_not_failed());
    session_.resume_statement();
    CO_RETURN_IF_ERROR(session_.activity.get_interruption()->check());
    if (!pending_rows_ && !resident_batches_.empty()) {
      pending_rows_ = std::move(resident_batches_.front());
      resident_batches_.pop_front();
      resident_size_ -= sizeof(RowBatch) + pending_rows_->get_memory_size();
    } else if (!pending_rows_ && !spilled_batches_.empty()) {
      CO_ASSIGN_OR_RETURN(pending_rows_, co_await take_spilled_batch());
    }
    co_return take_rows(pending_rows_, max_row_count);
  }

  Task<Result<RowBatch>> take_spilled_batch() {
    const SpilledBatch spilled = spilled_batches_.front();
    CO_RETURN_IF_ERROR(memory_.resize(get_stored_size() + 2 * spilled.chunk.size));
    const auto read = [&] { return file_->take_chunk(spilled.chunk); };
    CO_ASSIGN_OR_RETURN(std::vector<ColumnVector> columns,
                        co_await run_on(session_.services.runtime.get_compute_executor(), read));
    spilled_batches_.pop_front();
    memory_.shrink(get_stored_size() + spilled.chunk.size);
    co_return columns.empty() ? RowBatch{.row_count = spilled.row_count}
                              : make_row_batch(std::move(columns));
  }

  SessionState& session_;
  const std::shared_ptr<SessionPortal> query_;
  bool is_stored_ = false;
  /// The remaining rows are those of these three, in order.
  std::optional<RowBatch> pending_rows_;
  std::deque<RowBatch> resident_batches_;
  std::deque<SpilledBatch> spilled_batches_;
  std::size_t resident_size_ = 0;
  std::shared_ptr<SpillFile> file_;
  MemoryReservation memory_{"the rows of a cursor"};
};

}  // namespace

std::shared_ptr<SessionPortal> make_held_cursor(SessionState& session,
                                                std::shared_ptr<SessionPortal> query) {
  FENCELINE_ASSERT(query->is_read() && query->find_statement_memory() != nullptr);
  return std::make_shared<HeldCursor>(session, std::move(query));
}

}  // namespace fenceline
