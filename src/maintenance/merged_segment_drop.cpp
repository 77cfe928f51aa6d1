#include "maintenance/merged_segment_drop.h"

#include "maintenance/step_locking.h"

namespace fenceline {
namespace {

/// The history's other work waits meanwhile.
constexpr Duration kLockTimeout = std::chrono::seconds(30);

}  // namespace

Task<Status> drop_merged_segments(Transaction& transaction, const TableState& table) {
  if (table.version->merged_segments.empty()) co_return Status();
  TableVersion version = *table.version;
  for (const MergedSegmentReference& merged : std::exchange(version.merged_segments, {}))
    transaction.get_writer_services().sink.discard_object({merged.object, true});
  transaction.update_table(table.entry, std::move(version), ChangeKind::kStorageLayout);
  co_return Status();
}

Task<Status> commit_merged_segment_drop(TransactionManager& transactions, TableEntry entry) {
  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions, nullptr, interruption));
  transaction->set_lock_timeout(kLockTimeout);
  CO_ASSIGN_OR_RETURN(const auto table, co_await open_table_for_steps(*transaction, entry,
                                                                      std::vector<std::string>()));
  if (!table) {
    co_return make_error(ErrorCode::kSerializationFailure,
                         "table \"{}\" was renamed or dropped; retry the statement",
                         entry.name.name);
  }
  CO_RETURN_IF_ERROR(co_await drop_merged_segments(*transaction, *table));
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  co_return Status();
}

}  // namespace fenceline
