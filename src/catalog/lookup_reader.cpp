#include "catalog/lookup_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "block_storage/key_counts.h"
#include "catalog/lookup_admission.h"
#include "catalog/partition_order.h"
#include "catalog/read_sampling.h"
#include "common/time_slice.h"

namespace fenceline {
namespace {

using Row = LookupRows::Row;

/// Bounds the partitions or row groups of one round, between which the reader may yield.
constexpr std::size_t kMaxRoundSize = 256;
/// Reserved for each partition of a round before it is read.
constexpr std::size_t kPartitionMemorySize = 2048;

/// Moves the rows that satisfy `constraint` to the front of `rows`, and returns them.
std::span<Row> filter_rows(std::span<Row> rows, const ColumnVector& column,
                           const ColumnConstraint& constraint) {
  const auto keep_if = [&](auto is_match) {
    const auto rejected = std::ranges::remove_if(rows, std::not_fn(is_match), &Row::index);
    return rows.first(rows.size() - rejected.size());
  };
  if (column.physical_type != PhysicalType::kInteger || !constraint.ranges.back().upper)
    return keep_if([&](std::size_t row) { return constraint.contains(column, row); });
  const std::int64_t lower = decode_integer_bound(constraint.ranges.front().lower);
  const std::int64_t upper = decode_integer_bound(*constraint.ranges.back().upper);
  return keep_if([&](std::size_t row) {
    return column.integers[row] >= lower && column.integers[row] < upper && !column.is_null(row) &&
           (constraint.ranges.size() == 1 || constraint.contains(column, row));
  });
}

/// Removes and returns up to `count` elements from one end of `elements`.
template <typename T>
std::span<T> take_elements(std::span<T>& elements, std::size_t count, bool is_backward) {
  count = std::min(count, elements.size());
  const std::span<T> taken = is_backward ? elements.last(count) : elements.first(count);
  elements = is_backward ? elements.first(elements.size() - count) : elements.subspan(count);
  return taken;
}

EncodedKey encode_row_key(const RowBatch& batch, std::span<const std::size_t> positions,
                          std::size_t row) {
  EncodedKey key;
  for (const std::size_t position : positions) append_key_value(key, *batch.columns[position], row);
  return key;
}

class LookupReader {
 public:
  LookupReader(TableScan& scan, MatchLimit limit, const LookupOrder& order, LookupUsage& usage,
               LookupRows& result)
      : scan_(scan),
        limit_(limit),
        required_row_count_(limit.count),
        sort_position_(order.sort_position.value_or(0)),
        usage_(usage),
        result_(result) {
    if (scan.get_partitions().size() > 1) merge_positions_ = order.merge_positions;
    if (order.sort_position && limit.is_limited()) {
      partition_order_ =
          PartitionOrder::sort_partitions(scan.get_table(), scan.get_partitions(),
                                          scan.get_columns()[sort_position_], limit.is_backward);
      if (order.merge_positions.empty()) limit_.count = MatchLimit::kUnlimited;
      if (!partition_order_) required_row_count_ = limit_.count;
    }
    scan.apply_limit(limit_);
    const std::span<const ColumnId> columns = scan.get_columns();
    for (const ColumnConstraint& constraint : scan.get_constraints().get_all()) {
      if (std::ranges::contains(scan.get_key_columns(), constraint.column)) continue;
      const auto column = std::ranges::find(columns, constraint.column);
      FENCELINE_ASSERT(column != columns.end());
      filters_.emplace_back(column - columns.begin(), &constraint);
    }
  }

  /// With a limit, each round visits more partitions than the last. They grow faster if key counts
  /// keep a round from reading more row groups than it needs.
  /// `owner` holds this reader.
  Task<Status> read_partitions([[maybe_unused]] std::unique_ptr<LookupReader> owner) {
    bool uses_slices = scan_.prefers_slices(limit_.is_limited());
    const bool is_limited =
        required_row_count_ != MatchLimit::kUnlimited && (!is_merging() || partition_order_);
    const bool shares_limit = is_limited && uses_slices && scan_.has_countable_key();
    const std::size_t growth_factor = shares_limit || uses_key_counts() ? 4 : 2;
    std::size_t step = is_limited ? 1 : kMaxRoundSize;
    if (shares_limit) step = 2;
    // Grows while filters, or overlapping partitions, leave fewer rows than the owners count.
    std::size_t limit_factor = 1;
    std::span<const std::size_t> remaining =
        partition_order_ ? partition_order_->get_partitions() : scan_.get_partitions();
    usage_.key_range_count += scan_.get_query().key_ranges.size();
    for (; !remaining.empty() && !is_finished();
         step = std::min(step * growth_factor, kMaxRoundSize)) {
      const std::size_t final_count = count_final_rows(remaining.size());
      if (final_count >= required_row_count_) break;
      std::span<const std::size_t> offered = remaining;
      const auto partitions = take_elements(offered, step, limit_.is_backward);
      std::size_t read_count = partitions.size();
      usage_.partition_count += partitions.size();
      if (usage_.exceeds_limits()) break;
      if (admission_.is_required(partitions.size()))
        CO_RETURN_IF_ERROR(co_await wait_for_admission(partitions.size()));
      CO_RETURN_IF_ERROR(usage_.reserve_memory(partitions.size() * kPartitionMemorySize));
      if (uses_slices) {
        MatchLimit shared_limit{.is_backward = limit_.is_backward};
        if (shares_limit) shared_limit.count = (required_row_count_ - final_count) * limit_factor;
        std::optional<OwnerRows> slices;
        CO_COMPLETE(scan_.read_slices(partitions, shared_limit, slices));
        uses_slices = slices.has_value();
        if (slices) {
          usage_.row_group_count += slices->row_group_count;
          std::ranges::copy(slices->partitions, std::back_inserter(read_partitions_));
          add_batches(slices->batches, true);
        }
        if (slices && slices->first_unread_partition) {
          const auto unread = std::ranges::find(partitions, *slices->first_unread_partition);
          read_count = limit_.get_scan_index(unread - partitions.begin(), partitions.size());
          usage_.partition_count -= partitions.size() - read_count;
          limit_factor = std::min(limit_factor * 4, LookupUsage::kMaxRowCount);
        }
      }
      if (!uses_slices) {
        CO_ASSIGN_OR_RETURN(auto locations, co_await scan_.select_row_groups(partitions));
        CO_RETURN_IF_ERROR(co_await read_row_groups(locations));
      }
      take_elements(remaining, read_count, limit_.is_backward);
      usage_.memory_size -= partitions.size() * kPartitionMemorySize;
      CO_RETURN_IF_ERROR(usage_.reserve_memory(0));
      if (!remaining.empty() && is_time_slice_over()) co_await yield_time_slice();
    }
    record_lookup_reads(scan_.get_cache(), scan_.get_table(), read_partitions_, scan_.get_columns(),
                        scan_.get_constraints());
    std::ranges::sort_heap(leaders_, KeyOrder{limit_.is_backward}, &KeyedRow::key);
    for (const KeyedRow& leader : leaders_) result_.rows.push_back(leader.row);
    if (partition_order_)
      std::erase_if(result_.rows, [&](Row row) { return !is_final(remaining.size(), row); });
    co_return Status();
  }

 private:
  struct KeyedRow {
    EncodedKey key;
    Row row;
  };

  struct KeyOrder {
    bool operator()(std::string_view left, std::string_view right) const {
      return is_backward ? left > right : left < right;
    }
    bool is_backward;
  };

  Task<Status> wait_for_admission(std::size_t read_count) {
    CO_RETURN_IF_ERROR(co_await admission_.wait_for_admission(
        LookupAdmission::Role::kLookup, read_count, scan_.find_interruption()));
    co_await yield_time_slice();
    co_return Status();
  }

  bool is_merging() const { return !merge_positions_.empty(); }
  bool uses_key_counts() const {
    return !is_merging() && scan_.get_query().limit.is_limited() && scan_.has_countable_key();
  }
  std::size_t get_missing_row_count() const { return limit_.count - result_.rows.size(); }
  bool is_finished() const {
    return result_.rows.size() >= limit_.count || usage_.exceeds_limits();
  }

  /// Whether `row` precedes all rows of the partitions that are unread.
  bool is_final(std::size_t unread_count, Row row) const {
    return partition_order_->precedes_unread(
        *result_.batches[row.batch_index].columns[sort_position_], row.index, unread_count);
  }

  std::size_t count_final_rows(std::size_t unread_count) const {
    if (!partition_order_) return result_.rows.size();
    const auto is_counted = std::bind_front(&LookupReader::is_final, this, unread_count);
    return std::ranges::count_if(result_.rows, is_counted) +
           std::ranges::count_if(leaders_, is_counted, &KeyedRow::row);
  }

  const EncodedKey& get_start_key(const RowGroupLocation& location) const {
    return limit_.is_backward ? location.row_group->last_key : location.row_group->first_key;
  }

  /// Whether a row with `key`, or with the whole primary key `key`, would precede a leader.
  bool can_lead(std::string_view key) const {
    if (leaders_.size() < limit_.count) return true;
    const EncodedKey& last = leaders_.front().key;
    return KeyOrder{limit_.is_backward}(key.substr(0, last.size()), last);
  }

  /// Returns how many of `locations` reach the limit by their key counts, or else `default_count`.
  std::size_t count_required_groups(std::span<const RowGroupLocation> locations,
                                    std::size_t default_count) const {
    if (!uses_key_counts()) return default_count;
    std::size_t group_count = 0;
    for (std::size_t row_count = 0; row_count < get_missing_row_count() &&
                                    group_count < std::min(locations.size(), kMaxRoundSize);) {
      const RowGroup& group =
          *locations[limit_.get_scan_index(group_count++, locations.size())].row_group;
      const auto count = find_key_count(group.key_counts, scan_.get_query().key_ranges.front());
      if (!count) return std::max(group_count, default_count);
      row_count += *count;
    }
    return group_count;
  }

  Task<Status> read_row_groups(std::span<RowGroupLocation> locations) {
    if (is_merging()) {
      std::ranges::sort(locations, {}, std::bind_front(&LookupReader::get_start_key, this));
    }
    std::size_t step = limit_.is_limited() ? 1 : kMaxRoundSize;
    for (; !locations.empty() && !is_finished(); step = std::min(step * 4, kMaxRoundSize)) {
      if (!can_lead(get_start_key(limit_.is_backward ? locations.back() : locations.front())))
        break;
      const auto next =
          take_elements(locations, count_required_groups(locations, step), limit_.is_backward);
      std::size_t size = 0;
      for (const RowGroupLocation& location : next) {
        size += location.row_group->extent.size;
        if (!std::ranges::contains(read_partitions_ | std::views::reverse,
                                   location.partition_index))
          read_partitions_.push_back(location.partition_index);
      }
      usage_.row_group_count += next.size();
      usage_.read_size += size;
      if (usage_.exceeds_limits()) break;
      if (admission_.is_required(next.size()))
        CO_RETURN_IF_ERROR(co_await wait_for_admission(next.size()));
      CO_ASSIGN_OR_RETURN(std::vector<RowBatch> batches,
                          co_await scan_.read_row_groups(next, RequestClass::kLookup));
      // While the memory cache has room, it keeps the row groups anyway.
      add_batches(batches, scan_.get_cache().get_memory().prefers_slices());
      CO_RETURN_IF_ERROR(usage_.reserve_memory(0));
    }
    co_return Status();
  }

  void add_batches(std::span<RowBatch> batches, bool needs_reservation) {
    result_.batches.reserve(result_.batches.size() + batches.size());
    for (std::size_t step = 0; step < batches.size() && !is_finished(); ++step) {
      RowBatch& batch = batches[limit_.get_scan_index(step, batches.size())];
      if (batch.row_count == 0) continue;
      const std::size_t start = result_.rows.size();
      select_rows(batch);
      const bool is_used = is_merging() ? merge_rows(batch) : result_.rows.size() > start;
      if (!is_used) continue;
      if (const std::span rows = std::span(result_.rows).subspan(start); !rows.empty()) {
        // The caller reads a few rows of each column next; their cache misses can overlap.
        const std::size_t first_row = std::min(rows.front().index, rows.back().index);
        for (const auto& column : batch.columns) column->prefetch_rows(first_row, rows.size());
        usage_.row_count += rows.size();
      }
      if (needs_reservation) usage_.memory_size += batch.get_memory_size();
      result_.batches.push_back(std::move(batch));
    }
  }

  /// Appends the matching rows of `batch`, up to the limit, to those of the result.
  void select_rows(const RowBatch& batch) {
    std::vector<Row>& output = result_.rows;
    const std::size_t start = output.size();
    const auto append_rows = [&](RowRange rows) {
      if (filters_.empty()) rows = limit_.clip_rows(rows);
      Row next{static_cast<std::uint32_t>(result_.batches.size()),
               static_cast<std::uint32_t>(rows.first)};
      output.resize(output.size() + rows.size());
      for (Row& row : std::span(output).last(rows.size())) row = {next.batch_index, next.index++};
    };
    const RowQuery& query = scan_.get_query();
    const std::size_t end = batch.offset + batch.row_count;
    if (query.key_ranges.size() == 1) {
      append_rows({batch.offset, end});
    } else {
      for (const KeyRange& range : find_overlapping_ranges(
               query.key_ranges, encode_row_key(batch, query.key_positions, batch.offset),
               encode_row_key(batch, query.key_positions, end - 1))) {
        append_rows(
            find_key_range({query.key_positions, range.lower, range.upper}, batch.columns, end));
      }
    }
    std::span<Row> rows = std::span(output).subspan(start);
    for (const auto& [position, constraint] : filters_)
      rows = filter_rows(rows, *batch.columns[position], *constraint);
    if (limit_.is_backward) std::ranges::reverse(rows);
    output.resize(std::min(start + rows.size(), limit_.count));
  }

  /// Moves the selected rows of `batch` from the result to `leaders_`. Returns whether any leads.
  bool merge_rows(const RowBatch& batch) {
    const KeyOrder order{limit_.is_backward};
    bool has_leader = false;
    for (const Row row : result_.rows) {
      EncodedKey key = encode_row_key(batch, merge_positions_, row.index);
      if (!can_lead(key)) break;
      if (leaders_.size() == limit_.count) {
        std::ranges::pop_heap(leaders_, order, &KeyedRow::key);
        leaders_.pop_back();
      } else {
        ++usage_.row_count;
      }
      leaders_.emplace_back(std::move(key), row);
      std::ranges::push_heap(leaders_, order, &KeyedRow::key);
      has_leader = true;
    }
    result_.rows.clear();
    return has_leader;
  }

  const TableScan& scan_;
  /// Unlimited if the rows of a partition are not in the order of the sort.
  MatchLimit limit_;
  std::size_t required_row_count_;
  std::span<const std::size_t> merge_positions_;
  std::size_t sort_position_;
  std::optional<PartitionOrder> partition_order_;
  LookupUsage& usage_;
  LookupRows& result_;
  LookupAdmission admission_;
  /// The indexes of the partitions of which a row group was read.
  absl::InlinedVector<std::size_t, 16> read_partitions_;
  /// The constraints that the key ranges do not express, with the positions of their columns.
  absl::InlinedVector<std::pair<std::size_t, const ColumnConstraint*>, 2> filters_;
  /// While merging, the first rows of all that were read: a heap whose top is the last of them.
  std::vector<KeyedRow> leaders_;
};

}  // namespace

EagerTask read_lookup_rows(TableScan& scan, MatchLimit limit, const LookupOrder& order,
                           LookupUsage& usage, LookupRows& result) {
  if (limit.count == 0) return {};
  // The other limits would apply only once all manifests of those partitions are in memory.
  if (scan.get_unindexed_size() > LookupUsage::kMaxReadSize) {
    usage.has_exceeded_limits = true;
    return {};
  }
  EagerTask probe = scan.can_apply_index() ? scan.apply_index() : EagerTask();
  return std::move(probe).continue_with([&, limit]() -> EagerTask {
    auto owner = std::make_unique<LookupReader>(scan, limit, order, usage, result);
    LookupReader& reader = *owner;
    return reader.read_partitions(std::move(owner));
  });
}

}  // namespace fenceline
