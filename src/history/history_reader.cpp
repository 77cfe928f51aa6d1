#include "history/history_reader.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "catalog/catalog.h"
#include "common/assertion.h"
#include "common/concurrency.h"
#include "history/history_segment.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

constexpr Duration kReadTimeout = std::chrono::minutes(1);
constexpr std::size_t kMaxConcurrentSegmentReads = 8;

Task<Result<SharedBytes>> read_verified_object(ObjectReader& reader, ObjectReference object) {
  const RequestOptions options{RequestClass::kCollection, make_deadline(kReadTimeout)};
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await reader.read_object(format_object_key(object.id), options));
  CO_RETURN_IF_ERROR(verify_extent(object.get_extent(), content.bytes.get_view()));
  co_return content.bytes;
}

bool visit_if_in_bounds(const CommitScan& scan, const proto::HistoryCommit& commit) {
  const Lsn lsn{commit.lsn()};
  return lsn < scan.first_lsn || lsn > scan.last_lsn || scan.visit_commit(commit);
}

Task<Status> await_segment(Task<Result<proto::HistorySegment>> load,
                           Result<proto::HistorySegment>& target) {
  target = co_await std::move(load);
  co_return Status();
}

}  // namespace

ObjectLoader make_store_loader(ObjectReader& reader) {
  return std::bind_front(read_verified_object, std::ref(reader));
}

std::vector<Garbage> decode_garbage(
    const google::protobuf::RepeatedPtrField<proto::Garbage>& messages) {
  std::vector<Garbage> objects;
  for (const proto::Garbage& unlinked : messages) {
    if (const auto object = decode_reference(unlinked.object()))
      objects.push_back({*object, unlinked.is_recursive()});
  }
  return objects;
}

std::vector<Garbage> list_unlinked_objects(const proto::HistoryCommit& commit) {
  std::vector<Garbage> objects = decode_garbage(commit.unlinked_objects());
  for (const proto::ObjectReference& message : commit.unused_trees()) {
    if (const auto root = decode_reference(message)) objects.push_back({*root, true});
  }
  return objects;
}

HistoryReader::HistoryReader(ObjectLoader load_object, const Catalog& catalog)
    : load_object_(std::move(load_object)),
      snapshot_(catalog.get_snapshot()),
      state_(catalog.get_history()) {}

Task<Result<SharedBytes>> HistoryReader::load_referenced_object(
    const proto::ObjectReference& message) const {
  CO_ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(message));
  co_return co_await load_object_(object);
}

Task<Result<proto::HistorySegment>> HistoryReader::load_segment(
    const proto::HistorySegmentReference& reference) const {
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await load_referenced_object(reference.object()));
  co_return decode_history_segment(bytes.get_view());
}

Task<Result<bool>> HistoryReader::scan_segments(const SegmentList& references,
                                                const CommitScan& scan) const {
  std::vector<const proto::HistorySegmentReference*> selected;
  for (const auto& reference : references) {
    if (reference.last_lsn() >= scan.first_lsn.value &&
        reference.first_lsn() <= scan.last_lsn.value &&
        (!scan.should_read_segment || scan.should_read_segment(reference))) {
      selected.push_back(&reference);
    }
  }
  for (std::size_t start = 0; start < selected.size(); start += kMaxConcurrentSegmentReads) {
    std::vector<Result<proto::HistorySegment>> segments(
        std::min(kMaxConcurrentSegmentReads, selected.size() - start));
    const auto load_selected_segment = [&](std::size_t index) {
      return await_segment(load_segment(*selected[start + index]), segments[index]);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(segments.size(), segments.size(), load_selected_segment));
    for (std::size_t index = 0; index < segments.size(); ++index) {
      co_await yield_executor();
      const Result<proto::HistorySegment>& segment = segments[index];
      if (!segment) {
        if (!scan.handle_damage || !is_object_damage(segment.error()))
          co_return std::unexpected(segment.error());
        scan.handle_damage(*selected[start + index], segment.error());
        continue;
      }
      if (scan.visit_segment) scan.visit_segment(*selected[start + index], *segment);
      CO_ASSIGN_OR_RETURN(const bool continues, co_await scan_segments(segment->children(), scan));
      if (!continues) co_return false;
      for (const proto::HistoryCommit& commit : segment->commits()) {
        if (!visit_if_in_bounds(scan, commit)) co_return false;
      }
    }
  }
  co_return true;
}

Task<Status> HistoryReader::scan_commits(CommitScan scan) const {
  scan.first_lsn = std::max(scan.first_lsn, state_->released_lsn.get_next());
  scan.last_lsn = std::min(scan.last_lsn, snapshot_->get_lsn());
  if (scan.first_lsn > scan.last_lsn) co_return Status();
  CO_ASSIGN_OR_RETURN(bool continues, co_await scan_segments(state_->index->segments(), scan));
  for (const auto& commit : state_->recent_commits)
    continues = continues && visit_if_in_bounds(scan, *commit);
  co_return Status();
}

Task<Result<std::optional<Lsn>>> HistoryReader::find_position(absl::Time time) const {
  // A clock that is set back leaves the times out of order, so the search starts at the end.
  const std::int64_t max_time = absl::ToUnixMicros(time);
  std::optional<Lsn> lsn;
  for (const auto& commit : state_->recent_commits) {
    if (commit->time() <= max_time) lsn = Lsn{commit->lsn()};
  }
  SegmentList references = state_->index->segments();
  while (!lsn) {
    const auto reference = std::ranges::find_if(
        references.rbegin(), references.rend(),
        [&](const auto& candidate) { return candidate.min_time() <= max_time; });
    if (reference == references.rend() || reference->last_lsn() <= state_->horizon_lsn.value) break;
    CO_ASSIGN_OR_RETURN(const proto::HistorySegment segment, co_await load_segment(*reference));
    for (const proto::HistoryCommit& commit : segment.commits()) {
      if (commit.time() <= max_time) lsn = Lsn{commit.lsn()};
    }
    references = segment.children();
  }
  if (lsn > state_->horizon_lsn) co_return std::min(*lsn, snapshot_->get_lsn());
  if (state_->horizon_time == absl::UnixEpoch() || time < state_->horizon_time)
    co_return std::nullopt;
  co_return std::min(state_->horizon_lsn, snapshot_->get_lsn());
}

Task<Result<CatalogSnapshot>> HistoryReader::load_snapshot(Lsn lsn) const {
  const Lsn last_lsn = snapshot_->get_lsn();
  FENCELINE_ASSERT(lsn == last_lsn || (lsn >= state_->released_lsn && lsn < last_lsn));
  const auto find_later_segment = [&](const SegmentList& references) {
    const auto reference = std::ranges::upper_bound(references, lsn.value, {},
                                                    &proto::HistorySegmentReference::last_lsn);
    return lsn == last_lsn || reference == references.end() ? nullptr : &*reference;
  };
  // The segment with the commit after `lsn`.
  std::optional<proto::HistorySegment> segment;
  while (const auto* reference =
             find_later_segment(segment ? segment->children() : state_->index->segments())) {
    CO_ASSIGN_OR_RETURN(segment, co_await load_segment(*reference));
  }
  std::map<TableId, TableChange> tables;
  std::vector<const proto::HistoryCommit*> commits;
  if (segment) {
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                        co_await load_referenced_object(segment->catalog()));
    CO_ASSIGN_OR_RETURN(const auto changes, decode_history_catalog(bytes.get_view()));
    for (const TableChange& change : changes) tables[change.id] = change;
    for (const proto::HistoryCommit& commit : segment->commits()) commits.push_back(&commit);
  } else {
    for (const TableEntry* entry : snapshot_->list_tables())
      tables[entry->id] = {entry->id, {}, *entry};
    for (const auto& commit : state_->recent_commits) {
      if (commit->lsn() <= last_lsn.value) commits.push_back(commit.get());
    }
  }
  for (const proto::HistoryCommit* commit : commits | std::views::reverse) {
    if (commit->lsn() <= lsn.value) break;
    for (const proto::TableChange& message : commit->undo_changes()) {
      CO_ASSIGN_OR_RETURN(tables[TableId{message.table_id()}], decode_change(message));
    }
  }
  co_return CatalogSnapshot().apply_changes(
      lsn, tables | std::views::values | std::views::as_rvalue | std::ranges::to<std::vector>());
}

}  // namespace fenceline
