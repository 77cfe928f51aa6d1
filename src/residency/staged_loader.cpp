#include "residency/staged_loader.h"

#include <algorithm>

#include "cache/extent_request.h"
#include "catalog/table_version.h"
#include "common/checksum.h"
#include "common/metrics.h"
#include "log/history_format.pb.h"
#include "object_store/transfer_time.h"
#include "residency/fill_fetcher.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 500ms;
constexpr Duration kStoreTimeout = 30s;
/// About the p99 of a block's GET. A reader then asks the store for its own extent.
constexpr Duration kMaxLoadWait = 200ms;
/// A full disk has room once the filler has seen the reservation, which it does at its next tick.
constexpr Duration kWriteRetryDelay = 100ms;
constexpr int kMaxWriteAttempts = 20;
/// Staged objects take at most the disk's capacity divided by this.
constexpr std::uint64_t kCapacityFraction = 4;
/// An object takes 50 to 300 bytes, so this is a few percent of the memory at most.
constexpr std::size_t kMemorySizePerObject = 8 << 10;
constexpr std::size_t kMinObjectCount = 8192;
constexpr std::size_t kMaxObjectCount = 1 << 20;

StagingLimits compute_limits(const DiskTier* disk, std::size_t memory_size) {
  return {disk != nullptr ? disk->get_capacity() / kCapacityFraction : 0,
          std::clamp(memory_size / kMemorySizePerObject, kMinObjectCount, kMaxObjectCount)};
}

/// `version` is not partitioned.
bool has_objects_of(const TableVersion& version, TransactionId transaction) {
  const auto objects = list_content_objects(version.partitions.get_view(0).content);
  return objects && std::ranges::any_of(*objects, [&](const ObjectReference& object) {
           return object.id.transaction == transaction;
         });
}

/// The log does not name exchanges. A commit is taken for one if it changes a partitioned table,
/// and another table that is not partitioned without writing rows to it.
std::vector<TableOutcome> classify_changes(const Commit& commit, MemoryTier& memory) {
  std::vector<TableOutcome> tables;
  std::vector<std::shared_ptr<const TableVersion>> versions;
  for (const TableChange& change : commit.changes) {
    const auto& version = versions.emplace_back(
        change.new_entry ? memory.find_decoded<TableVersion>(change.new_entry->version.get_extent())
                         : nullptr);
    // The stream brings the whole version of a table that is not partitioned.
    const bool is_partitioned =
        change.new_entry &&
        (!version || version->definition->partition_method != PartitionMethod::kNone);
    tables.push_back({change.id, RowOutcome::kPublished, is_partitioned});
  }
  const bool may_be_exchange = std::ranges::any_of(tables, &TableOutcome::is_partitioned);
  for (auto&& [table, version, change] : std::views::zip(tables, versions, commit.changes)) {
    if (table.is_partitioned) continue;
    const bool has_rows = version && !version->partitions.get_view(0).content.is_empty();
    if (!may_be_exchange) {
      table.outcome = has_rows ? RowOutcome::kHeld : RowOutcome::kDeleted;
    } else if (has_rows && has_objects_of(*version, change.new_entry->version.id.transaction)) {
      table.outcome = RowOutcome::kHeld;
    }
  }
  return tables;
}

}  // namespace

StagedLoader::StagedLoader(ObjectReader& store, ObjectCache& cache, Executor executor,
                           MemberId own_id, std::size_t memory_size)
    : store_(store),
      cache_(cache),
      disk_(cache.get_local_reader().get_disk()),
      executor_(std::move(executor)),
      own_id_(own_id),
      inventory_(own_id, compute_limits(disk_, memory_size)) {
  cache_.get_local_reader().set_staged_source(
      std::bind_front(&StagedLoader::read_staged_extent, this));
  spawn_task(executor_, run_loop());
}

void StagedLoader::handle_announcement(const Announcement& announcement) {
  const std::scoped_lock lock(mutex_);
  inventory_.add_object(announcement, Clock::now());
  if (std::ranges::contains(announcement.owners, own_id_)) notify_loop();
}

void StagedLoader::record_fill(Lsn known_lsn, const std::function<bool(TransactionId)>& is_needed) {
  const std::scoped_lock lock(mutex_);
  copied_lsn_ = inventory_.compute_copied_lsn(known_lsn, is_needed);
}

void StagedLoader::confirm_copies(Lsn copied_lsn) {
  const std::scoped_lock lock(mutex_);
  inventory_.confirm_copies(copied_lsn);
}

void StagedLoader::handle_slot(const LogState& state, std::span<const Commit> commits) {
  const std::scoped_lock lock(mutex_);
  apply_new_garbage(state.garbage);
  // A purge need not list each of its objects, and a load can succeed until they are collected.
  const std::uint64_t purge_count =
      state.history.index->purge_count() - state.history.uncollected_purge_count;
  if (std::exchange(purge_count_, purge_count) != purge_count)
    inventory_.expire_objects(TimePoint::max());
  if (inventory_.get_object_count() == 0 || state.epochs.empty()) return;
  for (const Commit& commit : commits) apply_commit(commit);
  for (const auto& commit :
       state.history.recent_commits | std::views::reverse | std::views::take(commits.size())) {
    for (const proto::Garbage& replaced : commit->unlinked_objects()) {
      if (const Result<ObjectReference> object = decode_reference(replaced.object()))
        inventory_.remove_object(object->id);
    }
  }
  const auto& [epoch, epoch_state] = *state.epochs.rbegin();
  inventory_.close_transactions({epoch, epoch_state.lowest_open_sequence},
                                {state.lsn, Clock::now()});
}

void StagedLoader::apply_commit(const Commit& commit) {
  std::optional<TransactionId> transaction;
  for (const TableChange& change : commit.changes) {
    if (change.new_entry) transaction = change.new_entry->version.id.transaction;
  }
  inventory_.apply_commit(transaction, classify_changes(commit, cache_.get_memory()),
                          {commit.lsn, Clock::now()});
}

void StagedLoader::apply_new_garbage(const GarbageQueue& garbage) {
  const BatchIdentity known_batch = last_batch_;
  for (std::size_t index = garbage.size(); index > 0; --index) {
    const proto::GarbageBatch batch = garbage.get_batch(index - 1);
    const BatchIdentity identity{batch.lsn(), batch.abandoned_epoch(), batch.abandoned_sequence()};
    if (index == garbage.size()) last_batch_ = identity;
    if (identity == known_batch || inventory_.get_object_count() == 0) return;
    if (batch.abandoned_epoch() != 0)
      inventory_.abandon_transaction({Epoch{batch.abandoned_epoch()}, batch.abandoned_sequence()});
    for (const proto::Garbage& replaced : batch.objects()) {
      if (const Result<ObjectReference> object = decode_reference(replaced.object()))
        inventory_.remove_object(object->id);
    }
  }
}

Task<> StagedLoader::run_loop() {
  static auto& size_gauge =
      get_gauge("fenceline_staged_bytes", "Disk space of the announced objects that are stored");
  for (TimePoint tick_time;;) {
    StagingActions actions;
    {
      const std::scoped_lock lock(mutex_);
      wakeup_.emplace();
      if (Clock::now() >= tick_time) {
        inventory_.expire_objects(Clock::now());
        tick_time = make_deadline(kTickInterval);
      }
      actions = inventory_.take_actions(Clock::now());
      if (disk_ != nullptr) disk_->reserve_staged_space(inventory_.get_required_size());
    }
    std::vector<PieceId> pieces;
    for (const ObjectReference& object : actions.erasures)
      pieces.push_back(make_piece_id(object.get_extent(), PieceKind::kStaged));
    if (!pieces.empty()) co_await disk_->erase_pieces(std::move(pieces));
    for (const StagingLoad& load : actions.loads) spawn_task(executor_, run_load(load));
    if (disk_ != nullptr)
      size_gauge.Set(static_cast<double>(disk_->get_resident_store().get_staged_size()));
    co_await wakeup_->wait(tick_time);
  }
}

Task<> StagedLoader::run_load(StagingLoad load) {
  static auto& load_count =
      get_counter("fenceline_staged_objects_total", "Announced objects that were stored");
  const bool is_stored = co_await load_object(load);
  if (is_stored) load_count.Increment();
  const std::scoped_lock lock(mutex_);
  inventory_.finish_load(load.object.id, is_stored);
  std::exchange(load_end_, std::make_shared<Event>())->set();
  notify_loop();
}

/// An object is absent if its transaction has aborted, which is no error.
Task<bool> StagedLoader::load_object(StagingLoad load) {
  const ObjectReference& object = load.object;
  const Extent extent = object.get_extent();
  const RequestOptions options{load.is_demanded ? RequestClass::kMetadata : RequestClass::kFill,
                               make_transfer_deadline(kStoreTimeout, object.size)};
  const ByteRange range{0, object.size};
  const Result<SharedBytes> bytes =
      co_await store_.read_range(format_object_key(object.id), range, options);
  if (!bytes || !verify_extent(extent, bytes->get_view())) co_return false;
  const PieceId piece = make_piece_id(extent, PieceKind::kStaged);
  for (int attempt = 1;; ++attempt) {
    const bool is_written = co_await disk_->write_piece(piece, *bytes);
    if (is_written || attempt == kMaxWriteAttempts) co_return is_written;
    co_await sleep_for(kWriteRetryDelay);
  }
}

std::optional<Placement> StagedLoader::find_placement(const ObjectId& object) const {
  const std::scoped_lock lock(mutex_);
  const MemberIds owners = inventory_.find_owners(object);
  if (owners.empty()) return std::nullopt;
  return Placement{compute_checksum(format_object_key(object)).value, owners, owners.size()};
}

MemberIds StagedLoader::find_owners(const ObjectId& object) const {
  const std::optional<Placement> placement = find_placement(object);
  const auto nearest = placement ? cache_.get_pool().find_owner(*placement) : std::nullopt;
  if (!nearest) return {};
  MemberIds owners{*nearest};
  std::ranges::remove_copy(placement.value().owners, std::back_inserter(owners), *nearest);
  return owners;
}

Task<bool> StagedLoader::wait_for_load(ObjectId object) {
  for (const Deadline deadline = make_deadline(kMaxLoadWait);;) {
    std::shared_ptr<Event> load_end;
    {
      const std::scoped_lock lock(mutex_);
      if (!inventory_.demand_object(object)) co_return true;
      notify_loop();
      load_end = load_end_;
    }
    if (Clock::now() >= deadline) co_return false;
    co_await load_end->wait(deadline);
  }
}

Task<std::optional<SharedBytes>> StagedLoader::read_staged_extent(Extent extent,
                                                                  ReadContext context) {
  static auto& read_count = get_cache_read_counter("staged");
  const auto has_extent = [&](const PeerReply& reply) {
    const bool is_valid = reply && *reply && verify_extent(extent, (*reply)->get_view());
    if (is_valid) read_count.Increment();
    return is_valid;
  };
  const CachePool& pool = cache_.get_pool();
  if (const std::optional<Placement> placement = find_placement(extent.object)) {
    const PeerRequest request{PeerRequestKind::kResidentRange, context,
                              encode_extent_request(extent)};
    // This races a late owner with the other one, but does not tell which has answered.
    PeerReply reply = co_await pool.ask_owner(*placement, request);
    if (has_extent(reply)) co_return *reply.value();
    if (reply && !*reply) co_return std::nullopt;
    for (const MemberId owner : find_owners(extent.object)) {
      reply = co_await pool.ask_member(owner, request);
      if (has_extent(reply)) co_return *reply.value();
      if (!reply || !*reply) continue;
      const std::scoped_lock lock(mutex_);
      inventory_.record_absence(extent.object, owner);
    }
    if (!find_owners(extent.object).empty()) co_return std::nullopt;
  }
  co_await wait_for_load(extent.object);
  if (disk_ == nullptr || !disk_->contains(extent)) co_return std::nullopt;
  co_return co_await disk_->read(extent);
}

Task<Result<SharedBytes>> StagedLoader::read_own_extent(Extent extent, RequestClass request_class) {
  if (request_class == RequestClass::kFill)
    co_return co_await answer_range_request(*disk_, encode_extent_request(extent), {});
  // A statement must not wait for the low-priority threads that read ranges.
  std::optional<SharedBytes> bytes = disk_->find_in_page_cache(extent);
  if (!bytes) bytes = co_await disk_->read(extent);
  co_return std::move(bytes).value_or(SharedBytes());
}

Task<Result<SharedBytes>> StagedLoader::answer_request(std::string body, RequestOptions options) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await read_own_extent(extent, options.request_class));
  if (bytes.size() > 0) co_return bytes;
  // A fill also asks the other owners of its range, which must not load the whole object.
  const std::optional<Placement> placement = find_placement(extent.object);
  if (placement && !cache_.get_pool().is_owner(*placement) &&
      options.request_class == RequestClass::kFill)
    co_return bytes;
  const bool has_load_ended = co_await wait_for_load(extent.object);
  if (has_load_ended) co_return co_await read_own_extent(extent, options.request_class);
  co_return make_error(ErrorCode::kThrottled, "{} is still being loaded",
                       format_object_key(extent.object));
}

}  // namespace fenceline
