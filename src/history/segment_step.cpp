#include <algorithm>

#include "history/history_segment.h"
#include "history/history_step.h"

namespace fenceline {
namespace {

constexpr std::size_t kDueByteCount = 256 << 10;
constexpr std::size_t kMaxSegmentByteCount = 1 << 20;
constexpr int kChildCount = 32;

/// The roots count in base `kChildCount`, so their number is logarithmic in that of the segments.
void adopt_children(proto::HistoryIndex& index, proto::HistorySegment& segment) {
  auto& roots = *index.mutable_segments();
  const int first = roots.size() - kChildCount;
  if (first < 0 || roots[first].height() != roots.rbegin()->height()) return;
  segment.mutable_children()->Add(roots.begin() + first, roots.end());
  roots.DeleteSubrange(first, kChildCount);
}

proto::HistorySegmentReference make_reference(const proto::HistorySegment& segment,
                                              const ObjectReference& object) {
  proto::HistorySegmentReference reference;
  encode_reference(object, *reference.mutable_object());
  const bool is_leaf = segment.children().empty();
  reference.set_first_lsn(is_leaf ? segment.commits(0).lsn() : segment.children(0).first_lsn());
  reference.set_last_lsn(segment.commits().rbegin()->lsn());
  reference.set_height(is_leaf ? 0 : segment.children(0).height() + 1);
  std::vector<std::int64_t> times;
  for (const auto& child : segment.children())
    times.insert(times.end(), {child.min_time(), child.max_time()});
  for (const auto& commit : segment.commits()) times.push_back(commit.time());
  reference.set_min_time(std::ranges::min(times));
  reference.set_max_time(std::ranges::max(times));
  return reference;
}

}  // namespace

bool is_segment_due(const HistoryState& state, std::size_t segment_commit_count) {
  return state.recent_commits.size() >= segment_commit_count ||
         state.recent_byte_count >= kDueByteCount;
}

Task<Result<HistoryStep>> plan_segment(const HistoryReader& reader, TransactionId transaction) {
  HistoryStep step(reader.get_state());
  proto::HistorySegment segment;
  std::size_t byte_count = 0;
  for (const auto& commit : reader.get_state().recent_commits) {
    if (Lsn{commit->lsn()} > reader.get_snapshot().get_lsn() || byte_count >= kMaxSegmentByteCount)
      break;
    *segment.add_commits() = *commit;
    byte_count += segment.commits().rbegin()->ByteSizeLong();
  }
  if (segment.commits().empty()) co_return step;
  const auto add_object = [&](std::string bytes) {
    const ObjectId id{transaction, static_cast<std::uint32_t>(step.objects.size()),
                      ObjectKind::kHistory};
    return step.objects.emplace_back(make_stored_object(id, std::move(bytes))).reference;
  };
  const Lsn last_lsn{segment.commits().rbegin()->lsn()};
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, co_await reader.load_snapshot(last_lsn));
  encode_reference(add_object(encode_history_catalog(snapshot)), *segment.mutable_catalog());
  proto::HistoryIndex& index = *step.update.mutable_index();
  adopt_children(index, segment);
  *index.add_segments() = make_reference(segment, add_object(encode_history_segment(segment)));
  co_return step;
}

}  // namespace fenceline
