#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sql/query/sequence_allocator.h"

namespace fenceline {

/// The counters that the RESTOREs of one transaction have created. Each continues a committed
/// counter, from which other sessions take values until the commit, and running statements even
/// longer. The commit therefore moves the new counter past those values, and limits the former one.
class RestoredCounters {
 public:
  /// Precedes a RESTORE, whose scan of the history misses each later setval().
  void begin_restore(SequenceAllocator& allocator);
  /// Follows a RESTORE. `earlier_ids` is the result of `list_counter_ids` before it.
  /// Errors: kSequenceLimitExceeded.
  [[nodiscard]] Status record_restore(Transaction& transaction, SequenceAllocator& allocator,
                                      const Catalog& catalog,
                                      const std::set<std::string>& earlier_ids);
  /// For ALTER SEQUENCE, which has copied the position of `former_id`.
  void record_copy(const std::string& former_id, const std::string& copy_id);

  /// Precedes the commit. Errors: kSerializationFailure if both `transaction` and another session
  /// have taken the same values; kSequenceLimitExceeded.
  [[nodiscard]] Status limit_former_counters(Transaction& transaction,
                                             SequenceAllocator& allocator);
  /// Follows a failure of that function or of the commit.
  void remove_limits(SequenceAllocator& allocator);

 private:
  /// The first value after the restore, by the ID of the counter or of a copy of it.
  std::map<std::string, std::int64_t> first_values_;
  std::vector<SequenceDefinition> limited_sequences_;
  /// Since the first RESTORE.
  std::shared_ptr<const SequenceAllocator::Rewinds> rewinds_;
};

/// The present counters of the sequences that `transaction` has opened.
std::set<std::string> list_counter_ids(const Transaction& transaction);

}  // namespace fenceline
