#include "residency/plan_encoding.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/compression.h"
#include "common/envelope.h"
#include "residency/omitted_indexes.h"

namespace fenceline {
namespace {

constexpr StoredFormat kPlanFormat{"FLRP", "residency plan"};
/// Bounds the memory that a malformed update allocates. A million targets take 20 MB.
constexpr std::uint64_t kMaxChangesSize = 512 << 20;
/// Keeps the planner's sizes finite.
constexpr float kMaxColumnFraction = 1000;

void encode_table_plan(TableId id, const TablePlan& table, proto::TablePlan& message) {
  message.set_table_id(id.value);
  for (const OwnedRange& range : table.ranges) {
    proto::OwnedRange& encoded = *message.add_ranges();
    encoded.set_lower_key(range.lower_key);
    encoded.set_lower_hash(range.lower_hash);
    for (const MemberId owner : range.owners) encoded.add_owners(owner.value);
    for (const MemberId owner : range.next_owners) encoded.add_next_owners(owner.value);
  }
  for (const ResidencyTarget& target : table.targets) {
    proto::ResidencyTarget& encoded = *message.add_targets();
    encoded.set_lower_bound(target.lower_bound);
    encoded.set_copy_count(target.copy_count);
    encoded.set_metadata_copy_count(target.metadata_copy_count);
    encoded.set_priority(target.priority);
    encoded.set_narrow_copy_count(target.narrow_copy_count);
    encoded.set_narrow_priority(target.narrow_priority);
  }
  message.set_narrow_columns(table.narrow_columns);
  message.set_omitted_indexes(get_omitted_indexes(table));
  for (const ColumnSize& size : list_column_sizes(table)) {
    message.add_column_ids(size.column.value);
    message.add_column_fractions(size.fraction);
  }
}

/// Returns false if `values` has duplicates or too many elements.
bool decode_owners(const google::protobuf::RepeatedField<std::uint64_t>& values,
                   MemberIds& owners) {
  for (const std::uint64_t value : values) {
    if (owners.size() == UINT8_MAX || std::ranges::contains(owners, MemberId{value})) return false;
    owners.push_back({value});
  }
  return true;
}

/// Returns nothing unless the plan is valid.
std::optional<TablePlan> decode_table_plan(const proto::TablePlan& message) {
  TablePlan table{.ranges = {}, .targets = {}};
  for (const proto::OwnedRange& range : message.ranges()) {
    OwnedRange& decoded = table.ranges.emplace_back(range.lower_key(), range.lower_hash());
    if (!decode_owners(range.owners(), decoded.owners) ||
        !decode_owners(range.next_owners(), decoded.next_owners)) {
      return std::nullopt;
    }
  }
  for (const proto::ResidencyTarget& target : message.targets()) {
    if (std::max(target.copy_count(), target.narrow_copy_count()) > target.metadata_copy_count() ||
        std::max({target.metadata_copy_count(), target.priority(), target.narrow_priority()}) >
            UINT8_MAX) {
      return std::nullopt;
    }
    table.targets.push_back({target.lower_bound(), static_cast<std::uint8_t>(target.copy_count()),
                             static_cast<std::uint8_t>(target.metadata_copy_count()),
                             static_cast<std::uint8_t>(target.priority()),
                             static_cast<std::uint8_t>(target.narrow_copy_count()),
                             static_cast<std::uint8_t>(target.narrow_priority())});
  }
  table.narrow_columns = message.narrow_columns();
  for (const auto [id, fraction] :
       std::views::zip(message.column_ids(), message.column_fractions())) {
    if (std::isnan(fraction) || fraction < 0) return std::nullopt;
    table.column_sizes.push_back({ColumnId{id}, std::min(fraction, kMaxColumnFraction)});
  }
  set_omitted_indexes(table, message.omitted_indexes());
  if (!table.is_valid()) return std::nullopt;
  return table;
}

Result<proto::PlanChanges> decompress_changes(const proto::PlanUpdate& update) {
  proto::PlanChanges changes;
  if (update.changes_size() <= kMaxChangesSize) {
    const auto bytes = decompress_bytes(update.compressed_changes(), update.changes_size());
    if (bytes && changes.ParseFromString(*bytes)) return changes;
  }
  return make_error(ErrorCode::kCorruptData, "the residency plan is malformed");
}

}  // namespace

proto::PlanUpdate encode_plan_update(const ResidencyPlan& plan, const ResidencyPlan* base) {
  proto::PlanChanges changes;
  changes.set_is_refill_paused(plan.is_refill_paused);
  for (const auto& [id, table] : plan.tables) {
    if (base == nullptr || base->get_table_plan(id) != table || !base->tables.contains(id))
      encode_table_plan(id, *table, *changes.add_tables());
  }
  if (base != nullptr) {
    for (const auto& [id, table] : base->tables) {
      if (!plan.tables.contains(id)) changes.add_removed_table_ids(id.value);
    }
  }
  const std::string bytes = changes.SerializeAsString();
  proto::PlanUpdate update;
  update.set_is_complete(base == nullptr);
  update.set_compressed_changes(compress_bytes(bytes));
  update.set_changes_size(bytes.size());
  return update;
}

Result<std::shared_ptr<const ResidencyPlan>> apply_plan_update(const ResidencyPlan& base,
                                                               const proto::PlanUpdate& update) {
  ASSIGN_OR_RETURN(const proto::PlanChanges changes, decompress_changes(update));
  auto plan = std::make_shared<ResidencyPlan>(update.is_complete() ? ResidencyPlan() : base);
  plan->is_refill_paused = changes.is_refill_paused();
  for (const std::uint64_t id : changes.removed_table_ids()) plan->tables.erase(TableId{id});
  for (const proto::TablePlan& message : changes.tables()) {
    const TableId id{message.table_id()};
    std::optional<TablePlan> table = decode_table_plan(message);
    if (!table) {
      return make_error(ErrorCode::kCorruptData, "the residency plan of table_id={} is invalid",
                        id);
    }
    const std::shared_ptr<const TablePlan> previous = base.get_table_plan(id);
    plan->tables[id] =
        *previous == *table ? previous : std::make_shared<const TablePlan>(*std::move(table));
  }
  return plan;
}

std::string encode_saved_plan(const ResidencyPlan& plan, IncarnationId incarnation) {
  proto::SavedPlan message;
  message.set_incarnation(incarnation.value);
  // Without `is_refill_paused`, which would prevent the fill after a cold start.
  *message.mutable_plan() = encode_plan_update({plan.tables}, nullptr);
  return encode_envelope(kPlanFormat, message);
}

Result<std::shared_ptr<const ResidencyPlan>> decode_saved_plan(std::string_view bytes,
                                                               IncarnationId incarnation) {
  proto::SavedPlan message;
  RETURN_IF_ERROR(decode_envelope(kPlanFormat, bytes, message));
  if (message.incarnation() != incarnation.value) {
    return make_error(ErrorCode::kCorruptData,
                      "the residency plan belongs to another database or incarnation");
  }
  return apply_plan_update({}, message.plan());
}

}  // namespace fenceline
