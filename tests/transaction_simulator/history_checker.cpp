#include "transaction_simulator/history_checker.h"

#include <fmt/ranges.h>

#include <ranges>

#include "catalog/object_graph.h"
#include "common/assertion.h"
#include "common/concurrency.h"
#include "log/history_format.pb.h"

namespace fenceline::transaction_simulator {

const HistoryChecker::ObjectSet& HistoryChecker::get_tree(const ObjectReference& root) {
  ObjectSet& tree = trees_[root.id];
  if (!tree.insert(root.id).second) return tree;
  const auto children = run_to_completion(read_child_objects(bucket_.objects, root, {}));
  for (const ObjectReference& child : children.value_or(std::vector<ObjectReference>()))
    tree.insert(get_tree(child).begin(), get_tree(child).end());
  return tree;
}

HistoryChecker::ObjectSet HistoryChecker::list_readable_objects(const HistoryState& history,
                                                                Lsn first_lsn, Lsn last_lsn) {
  ObjectSet objects;
  for (Lsn lsn = first_lsn; lsn <= last_lsn; lsn = lsn.get_next()) {
    for (const auto& [id, entry] : get_tables(lsn)) {
      if (!history.is_purged(id, lsn) && !objects.contains(entry.version.id))
        objects.insert(get_tree(entry.version).begin(), get_tree(entry.version).end());
    }
  }
  return objects;
}

bool HistoryChecker::is_in_bucket(const ObjectId& object) {
  return run_to_completion(bucket_.objects.read_object(format_object_key(object), {})).has_value();
}

void HistoryChecker::check_slot(const LogState& state, std::span<const Commit> commits) {
  if (state.next_slot <= next_slot_) return;
  next_slot_ = state.next_slot;
  for (const Commit& commit : commits) {
    Position position{positions_.back().tables, Clock::now()};
    for (const TableChange& change : commit.changes) {
      position.tables.erase(change.id);
      const ObjectSet objects =
          change.new_entry ? get_tree(change.new_entry->version) : ObjectSet();
      environment_.trace_event("lsn={} leaves table_id={} with {}", commit.lsn, change.id,
                               fmt::join(objects | std::views::transform(format_object_key), " "));
      if (change.new_entry) position.tables.emplace(change.id, *change.new_entry);
    }
    positions_.push_back(std::move(position));
  }
  FENCELINE_ASSERT(get_last_lsn() == state.lsn);
  if (state.history.horizon_lsn > history_.horizon_lsn) {
    environment_.count_event("expiries");
    if (Clock::now() - positions_[state.history.horizon_lsn.value].commit_time < retention_)
      environment_.report_violation("lsn={} has expired early", state.history.horizon_lsn);
  }
  if (state.history.index->revision() != history_.index->revision()) {
    std::vector<std::vector<std::uint64_t>> groups;
    for (const auto& group : state.history.index->sharing_groups())
      groups.emplace_back(group.table_ids().begin(), group.table_ids().end());
    environment_.trace_event("horizon_lsn={} released_lsn={} purge_count={} sharing_groups={}",
                             state.history.horizon_lsn, state.history.released_lsn,
                             state.history.index->purge_count(), groups);
  }
  history_ = state.history;
  for (std::size_t index = 0; index < state.garbage.size(); ++index) {
    const proto::GarbageBatch batch = state.garbage.get_batch(index);
    for (const proto::Garbage& garbage : batch.objects()) {
      const ObjectReference object = decode_reference(garbage.object()).value();
      garbage_.insert(object.id);
      if (garbage.is_recursive()) garbage_.insert(get_tree(object).begin(), get_tree(object).end());
    }
  }
  if (environment_.result.violation) return;
  for (const ObjectId& object : list_readable_objects(history_.horizon_lsn)) {
    if (!garbage_.contains(object) && !purged_objects_.contains(object)) continue;
    return environment_.report_violation("at lsn={}: {} is readable, but garbage or purged",
                                         state.lsn, format_object_key(object));
  }
}

void HistoryChecker::record_purge(const QualifiedName& name, Lsn request_lsn, bool has_succeeded) {
  const Lsn first_lsn =
      std::max(history_.horizon_lsn, std::exchange(last_purge_lsn_, get_last_lsn()));
  if (!has_succeeded) return;
  ObjectSet former_objects;
  for (Lsn lsn = first_lsn; lsn <= get_last_lsn(); lsn = lsn.get_next()) {
    for (const auto& [id, entry] : get_tables(lsn)) {
      if (entry.name != name) continue;
      for (const ObjectId& object : get_tree(entry.version))
        lsn < request_lsn ? void(former_objects.insert(object))
                          : void(former_objects.erase(object));
    }
  }
  purged_objects_.merge(former_objects);
}

std::optional<std::string> HistoryChecker::find_uncollected_key(bool is_expired) {
  const ObjectSet current_objects = list_readable_objects(get_last_lsn());
  const auto listing =
      run_to_completion(bucket_.objects.list_objects(std::string(kObjectPrefix), "", {}));
  for (const auto& [key, size, entity_tag] : listing.value()) {
    const ObjectId object = parse_object_key(key).value();
    if (is_expired ? !current_objects.contains(object) : purged_objects_.contains(object))
      return key;
  }
  return std::nullopt;
}

void HistoryChecker::check_presence() {
  for (const ObjectId& object : list_readable_objects(history_.horizon_lsn)) {
    if (!is_in_bucket(object))
      return environment_.report_violation("{} is readable, but missing",
                                           format_object_key(object));
  }
}

}  // namespace fenceline::transaction_simulator
