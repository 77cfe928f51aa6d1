#pragma once

#include <set>
#include <string>

#include "history/history_reader.h"

namespace fenceline {

class PartitionPage;

/// Collects the `PartitionContent::source_tables` of the table versions and map pages that are read
/// through it, so that a traversal needs no further request for them.
class SourceRecorder {
 public:
  /// Both arguments must outlive it.
  SourceRecorder(const ObjectLoader& load_object, const std::set<TableId>& purged_tables)
      : load_object_(load_object), purged_tables_(purged_tables) {}
  SourceRecorder(const SourceRecorder&) = delete;
  SourceRecorder& operator=(const SourceRecorder&) = delete;

  /// The result refers to this recorder.
  ObjectLoader make_loader() { return std::bind_front(&SourceRecorder::load_object, this); }

  const std::set<TableId>& get_source_tables() const { return source_tables_; }
  /// The names of the partitions that have one of `purged_tables` as a source.
  const std::set<std::string>& get_stale_partitions() const { return stale_partitions_; }
  /// Those of them that also have another source.
  const std::set<std::string>& get_returned_partitions() const { return returned_partitions_; }

 private:
  Task<Result<SharedBytes>> load_object(ObjectReference object);
  void record_page(const PartitionPage& page);

  const ObjectLoader& load_object_;
  const std::set<TableId>& purged_tables_;
  std::set<TableId> source_tables_;
  std::set<std::string> stale_partitions_;
  std::set<std::string> returned_partitions_;
};

}  // namespace fenceline
