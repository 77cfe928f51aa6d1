#include "sql/dialect/foreign_keys/key_set.h"

#include <algorithm>
#include <ranges>

#include "block_storage/sorted_rows.h"

namespace fenceline {
namespace {

/// A run is written and merged in pages. A merge holds one page of each input.
constexpr std::size_t kPageSize = 64 << 10;
constexpr std::size_t kPagesPerChunk = 32;
constexpr std::size_t kChunkSize = kPageSize * kPagesPerChunk;
constexpr std::size_t kMaxMergeWidth = 64;

std::size_t get_key_memory_size(std::string_view key) { return sizeof(EncodedKey) + key.size(); }

class RunWriter {
 public:
  explicit RunWriter(SpillFile& file) : file_(file) {}

  /// `keys` are in any order, and greater than those of earlier calls.
  Status append_keys(const ColumnVector& keys) {
    std::optional<std::string_view> previous_key;
    for (const std::uint32_t row : sort_keys(keys)) {
      const std::string_view key = keys.get_bytes(row);
      if (std::exchange(previous_key, key) == key) continue;
      if (page_size_ >= kPageSize) RETURN_IF_ERROR(write_page());
      page_.append_bytes(key);
      page_size_ += get_key_memory_size(key);
    }
    return {};
  }

  /// The run has at least one key.
  Result<SortedRun> finish_run() {
    RETURN_IF_ERROR(write_page());
    return std::move(run_);
  }

 private:
  Status write_page() {
    ASSIGN_OR_RETURN(const SpilledChunk page, file_.write_chunk({&page_, 1}));
    run_.push_back({.spilled = page});
    page_ = ColumnVector(PhysicalType::kBytes);
    page_size_ = 0;
    return {};
  }

  SpillFile& file_;
  SortedRun run_;
  ColumnVector page_{PhysicalType::kBytes};
  std::size_t page_size_ = 0;
};

}  // namespace

void KeySet::add_key(const EncodedKey& key) {
  if (keys_.insert(key).second) memory_size_ += get_key_memory_size(key);
}

Task<Status> KeySet::spill_keys(Transaction& transaction) {
  const auto write_run = [&]() -> Result<SortedRun> {
    if (!file_) {
      ASSIGN_OR_RETURN(file_, SpillFile::create(transaction.get_spill_directory()));
    }
    ColumnVector column(PhysicalType::kBytes);
    for (const EncodedKey& key : std::exchange(keys_, {})) column.append_bytes(key);
    RunWriter writer(*file_);
    RETURN_IF_ERROR(writer.append_keys(column));
    return writer.finish_run();
  };
  const WriterServices services = transaction.get_writer_services();
  CO_ASSIGN_OR_RETURN(SortedRun run, co_await services.compute(kChunkSize, write_run));
  runs_.push_back(std::move(run));
  memory_size_ = 0;
  co_return Status();
}

Task<Status> KeySet::spill_if_full(Transaction& transaction) {
  if (memory_size_ < kChunkSize) co_return Status();
  co_return co_await spill_keys(transaction);
}

Task<Status> KeySet::merge_runs(Transaction& transaction) {
  auto inputs = runs_ | std::views::take(kMaxMergeWidth) | std::views::as_rvalue |
                std::ranges::to<std::vector>();
  runs_.erase(runs_.begin(), runs_.begin() + std::ssize(inputs));
  RunMerger merger(file_.get(), std::move(inputs));
  RunWriter writer(*file_);
  bool is_finished = false;
  const auto merge_chunk = [&]() -> Status {
    for (std::size_t index = 0; index < kPagesPerChunk; ++index) {
      ASSIGN_OR_RETURN(const std::vector<ColumnVector> columns, merger.read_key_range());
      is_finished = columns.empty();
      if (is_finished) {
        ASSIGN_OR_RETURN(runs_.emplace_back(), writer.finish_run());
        break;
      }
      RETURN_IF_ERROR(writer.append_keys(columns[0]));
    }
    return {};
  };
  const WriterServices services = transaction.get_writer_services();
  while (!is_finished) {
    CO_RETURN_IF_ERROR(transaction.check_interrupts());
    CO_RETURN_IF_ERROR(co_await services.compute(kChunkSize, merge_chunk));
  }
  co_return Status();
}

Task<Status> KeySet::finish_input(Transaction& transaction) {
  if (!runs_.empty() && !keys_.empty()) CO_RETURN_IF_ERROR(co_await spill_keys(transaction));
  while (runs_.size() > 1) CO_RETURN_IF_ERROR(co_await merge_runs(transaction));
  co_return Status();
}

std::size_t KeySet::get_chunk_count() const {
  if (runs_.empty()) return keys_.empty() ? 0 : 1;
  FENCELINE_ASSERT(runs_.size() == 1 && keys_.empty());
  return (runs_[0].size() + kPagesPerChunk - 1) / kPagesPerChunk;
}

Task<Result<std::vector<EncodedKey>>> KeySet::read_chunk(Transaction& transaction,
                                                         std::size_t index) const {
  CO_RETURN_IF_ERROR(transaction.check_interrupts());
  const auto read_keys = [&]() -> Result<std::vector<EncodedKey>> {
    std::vector keys(keys_.begin(), keys_.end());
    std::ranges::sort(keys);
    if (runs_.empty()) return keys;
    for (const RunChunk& page :
         runs_[0] | std::views::drop(index * kPagesPerChunk) | std::views::take(kPagesPerChunk)) {
      ASSIGN_OR_RETURN(const std::vector<ColumnVector> columns, file_->read_chunk(page.spilled));
      for (std::size_t row = 0; row < columns[0].size(); ++row)
        keys.emplace_back(columns[0].get_bytes(row));
    }
    return keys;
  };
  const WriterServices services = transaction.get_writer_services();
  co_return co_await services.compute(runs_.empty() ? memory_size_ : kChunkSize, read_keys);
}

}  // namespace fenceline
