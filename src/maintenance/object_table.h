#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "common/object_reference.h"

namespace fenceline {

/// What is known about each object of a bucket, in about 9 bytes for each.
class ObjectTable {
 public:
  static constexpr int kSizeBitCount = 24;
  /// The `listed_size` of an object of at least this size.
  static constexpr std::uint32_t kUnknownSize = (1U << kSizeBitCount) - 1;

  struct Entry {
    bool has_listed_size(std::uint64_t size) const {
      return is_listed && listed_size == size && size != kUnknownSize;
    }

    std::uint32_t counter;
    std::uint32_t listed_size : kSizeBitCount;
    ObjectKind kind : 4;
    bool is_listed : 1;
    bool is_referenced : 1;
    /// Whether a block or an index has matched its checksum.
    bool is_verified : 1;
    bool is_garbage : 1;
  };
  static_assert(sizeof(Entry) == 8);

  /// Adds the entry if it is absent. The reference is valid until the next call.
  Entry& get_entry(const ObjectId& id);
  void add_listed_object(const ObjectId& id, std::uint64_t size);
  /// In the order of the IDs. `visit` must add no entry.
  void visit_entries(absl::FunctionRef<void(const ObjectId&, Entry&)> visit);

  std::uint64_t get_listed_count() const { return listed_count_; }
  std::uint64_t get_listed_size() const { return listed_size_; }

 private:
  /// By transaction and by the high bits of the counter. Each chunk is sorted.
  absl::btree_map<std::pair<TransactionId, std::uint32_t>, std::vector<Entry>> chunks_;
  std::uint64_t listed_count_ = 0;
  std::uint64_t listed_size_ = 0;
};

}  // namespace fenceline
