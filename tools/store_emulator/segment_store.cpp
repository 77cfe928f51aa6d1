#include "store_emulator/segment_store.h"

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/checksum.h"

namespace fenceline::emulator {

std::string format_etag(const ObjectMetadata& metadata) {
  return fmt::format("\"{}\"", absl::BytesToHexString({metadata.md5.data(), metadata.md5.size()}));
}

ObjectMetadata make_metadata(std::string_view value) {
  return {value.size(), compute_checksum(value).value, absl::ToUnixSeconds(absl::Now()),
          compute_md5_digest(value)};
}

WriteOutcome check_precondition(const Precondition& precondition,
                                const std::optional<ObjectHandle>& current) {
  if (precondition.requires_absence && current) return WriteOutcome::kPreconditionFailed;
  if (!precondition.required_etag) return WriteOutcome::kApplied;
  if (!current) return WriteOutcome::kNotFound;
  return format_etag(current->record.metadata) == *precondition.required_etag
             ? WriteOutcome::kApplied
             : WriteOutcome::kPreconditionFailed;
}

SegmentStore::SegmentStore(std::filesystem::path directory, std::uint64_t segment_size)
    : directory_(std::move(directory)), segment_size_(segment_size) {
  recover_index();
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

void SegmentStore::recover_index() {
  std::set<std::uint64_t> numbers;
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    if (file.path().extension() == ".segment") numbers.insert(std::stoull(file.path().stem()));
  }
  if (numbers.empty()) numbers.insert(1);
  for (const std::uint64_t number : numbers) {
    open_segment(number);
    for (auto& [key, record] : segments_.back()->scan_records(number == *numbers.rbegin())) {
      // A crash between an append and the deletion of its predecessor leaves both.
      ObjectHandle& object = index_[std::move(key)].object;
      if (object.segment) object.segment->delete_record(object.record);
      object = {segments_.back(), record};
    }
  }
  sync_segments();
}

std::optional<ObjectHandle> SegmentStore::find_object(std::string_view key) const {
  const std::shared_lock lock(index_mutex_);
  const auto entry = index_.find(key);
  if (entry == index_.end() || !entry->second.object.segment) return std::nullopt;
  return entry->second.object;
}

void SegmentStore::visit_objects(
    std::string_view first_key, Duration listing_delay,
    absl::FunctionRef<bool(std::string_view, const ObjectMetadata&)> visit) const {
  const std::shared_lock lock(index_mutex_);
  const TimePoint listing_time = Clock::now() - listing_delay;
  for (const auto& [key, entry] :
       std::ranges::subrange(index_.lower_bound(first_key), index_.end())) {
    if (entry.created_at > listing_time || entry.deleted_at <= listing_time) continue;
    if (!visit(key, entry.object.record.metadata)) return;
  }
}

Task<WriteOutcome> SegmentStore::apply_mutations(std::vector<Mutation> mutations) {
  const AsyncValue<WriteOutcome> result;
  {
    const std::lock_guard lock(queue_mutex_);
    queue_.push_back({.mutations = std::move(mutations), .result = result});
  }
  queue_condition_.notify_one();
  co_return co_await result.wait();
}

void SegmentStore::run_writer(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const bool has_compacted = compact_segment();
    std::vector<PendingWrite> batch;
    {
      std::unique_lock lock(queue_mutex_);
      queue_condition_.wait(lock, stop_token, [&] { return has_compacted || !queue_.empty(); });
      batch.swap(queue_);
    }
    write_batch(batch);
  }
}

void SegmentStore::write_batch(std::vector<PendingWrite>& batch) {
  IndexChanges changes;
  std::vector<ObjectHandle> replaced_objects;
  for (PendingWrite& write : batch) {
    for (const Mutation& mutation : write.mutations) {
      const auto change = changes.find(mutation.key);
      const auto current = change != changes.end() ? change->second : find_object(mutation.key);
      write.outcome = check_precondition(mutation.precondition, current);
      if (write.outcome != WriteOutcome::kApplied) continue;
      if (current) replaced_objects.push_back(*current);
      changes[mutation.key] = mutation.value.transform([&](const std::string& value) {
        return append_object(mutation.key, value, mutation.metadata);
      });
    }
  }
  // A record is deleted only when its replacement is durable.
  sync_segments();
  for (const ObjectHandle& object : replaced_objects) object.segment->delete_record(object.record);
  sync_segments();
  publish_changes(changes);
  for (const PendingWrite& write : batch) write.result.set(write.outcome);
}

ObjectHandle SegmentStore::append_object(std::string_view key, std::string_view value,
                                         ObjectMetadata metadata) {
  if (segments_.back()->get_size() >= segment_size_) {
    // Recovery expects torn records in the last segment only.
    segments_.back()->sync_file();
    open_segment(last_segment_number_ + 1);
  }
  return {segments_.back(), segments_.back()->append_record(key, value, metadata)};
}

void SegmentStore::publish_changes(const IndexChanges& changes) {
  const std::lock_guard lock(index_mutex_);
  const TimePoint now = Clock::now();
  for (const auto& [key, object] : changes) {
    if (object) {
      IndexEntry& entry = index_[key];
      entry = {*object, entry.object.segment ? entry.created_at : now};
    } else if (const auto entry = index_.find(key);
               entry != index_.end() && entry->second.object.segment) {
      entry->second.object.segment = nullptr;
      entry->second.deleted_at = now;
      recent_deletions_.emplace_back(now, key);
    }
  }
  while (!recent_deletions_.empty() &&
         recent_deletions_.front().first + kMaximumListingDelay < now) {
    const auto& [deleted_at, key] = recent_deletions_.front();
    const auto entry = index_.find(key);
    if (entry != index_.end() && entry->second.deleted_at == deleted_at) index_.erase(entry);
    recent_deletions_.pop_front();
  }
}

bool SegmentStore::compact_segment() {
  const auto position = std::find_if(
      segments_.begin(), segments_.end() - 1,
      [](const auto& segment) { return segment->get_live_size() < segment->get_size() / 2; });
  if (position == segments_.end() - 1) return false;
  const std::shared_ptr<Segment> segment = std::move(*position);
  segments_.erase(position);
  IndexChanges changes;
  for (const auto& [key, record] : segment->scan_records()) {
    changes[key] =
        append_object(key, segment->read_value(record, 0, record.metadata.size), record.metadata);
  }
  sync_segments();
  publish_changes(changes);
  segment->unlink_file();
  return true;
}

void SegmentStore::open_segment(std::uint64_t number) {
  segments_.push_back(
      std::make_shared<Segment>(directory_ / fmt::format("{:010}.segment", number)));
  last_segment_number_ = number;
}

void SegmentStore::sync_segments() {
  for (const auto& segment : segments_) segment->sync_file();
}

}  // namespace fenceline::emulator
