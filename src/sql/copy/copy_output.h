#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/event.h"
#include "common/runtime.h"
#include "sql/copy/copy_format.h"
#include "sql/query/query_plan.h"

namespace fenceline {

/// COPY TO: encodes the rows of a stream on the compute pool, a bounded distance ahead of the
/// client.
class CopyOutput {
 public:
  /// `rows` must outlive this object.
  CopyOutput(CopyFormat format, RowStream& rows, const Runtime& runtime);

  /// Appends CopyData messages. Returns false, and appends nothing, at the end.
  Task<Result<bool>> read_messages(std::string& output);

  const CopyFormat& get_format() const { return *format_; }
  std::uint64_t get_row_count() const { return row_count_; }

 private:
  Task<Status> start_chunk();

  std::shared_ptr<const CopyFormat> format_;
  RowStream& rows_;
  const Runtime& runtime_;
  /// In the order of the output.
  std::deque<AsyncValue<SharedBytes>> pending_chunks_;
  bool has_started_ = false;
  bool has_read_all_rows_ = false;
  std::uint64_t row_count_ = 0;
};

}  // namespace fenceline
