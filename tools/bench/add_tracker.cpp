#include "bench/add_tracker.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "bench/primary_client.h"

namespace fenceline::bench {

void AddTracker::track_job(std::uint32_t job, std::span<const ChangeSequence> sequences) {
  for (const Change& change : std::views::join(sequences)) {
    if (change.previous_generation == kAbsent) pending_adds_.push_back({change.content, job});
  }
}

Task<> AddTracker::announce_committed_adds(Connection& connection, std::uint64_t lsn) {
  if (lsn == checked_lsn_ || pending_adds_.empty()) co_return;
  const auto get_name = [](const PendingAdd& add) { return get_staging_table_name(add.content); };
  const std::string script = fmt::format(
      "SELECT name FROM unnest('{{{}}}'::text[]) AS staging(name) "
      "WHERE to_regclass(name) IS NOT NULL",
      fmt::join(pending_adds_ | std::views::transform(get_name), ","));
  const auto rows = co_await connection.execute_script(script, make_deadline(kPrimaryTimeout));
  if (!rows) co_return;
  checked_lsn_ = lsn;
  const std::set<std::string_view> existing_names = absl::StrSplit(*rows, '\n');
  for (PendingAdd& add : pending_adds_) {
    const bool is_staged = existing_names.contains(get_name(add));
    if (add.was_staged && !is_staged)
      started_job_count_ = std::max(started_job_count_, add.job + 1);
    add.was_staged = is_staged;
  }
  std::vector<PendingAdd> remaining_adds;
  for (const PendingAdd& add : pending_adds_) {
    if (add.job < started_job_count_ && !add.was_staged) {
      traffic_.announce_partition(add.content);
    } else {
      remaining_adds.push_back(add);
    }
  }
  pending_adds_ = std::move(remaining_adds);
}

}  // namespace fenceline::bench
