#include "sql/query/past_tables.h"

#include "history/access_rules.h"
#include "sql/query/privileges.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

/// The only grant of a replaced view. No stored grant is without privileges.
constexpr Grant kReplacedViewGrant{kPublicUserId, 0};

/// Returns null for a dropped table.
Task<Result<std::shared_ptr<const TableVersion>>> load_newest_version(
    const StatementContext& context, TableId table) {
  if (context.transaction && context.transaction->get_write_set().is_open(table))
    co_return context.transaction->get_write_set().find_version(table);
  const TableEntry* entry = context.get_newest_snapshot().find_table(table);
  if (entry == nullptr) co_return nullptr;
  co_return co_await context.catalog->load_table(*entry, context.interruption.get());
}

}  // namespace

bool is_replaced_view(const TableDefinition& definition) {
  return definition.grants.size() == 1 && definition.grants[0] == kReplacedViewGrant;
}

const CatalogSnapshot* PastTables::find_snapshot(const TableName& name) const {
  const auto snapshot = snapshots_.find(name.as_of);
  return snapshot == snapshots_.end() ? nullptr : snapshot->second.get();
}

std::optional<Lsn> PastTables::find_position(const TableEntry& entry) const {
  for (const auto& [clause, snapshot] : snapshots_) {
    if (snapshot->find_table(entry.id) == &entry) return snapshot->get_lsn();
  }
  return std::nullopt;
}

std::shared_ptr<const TableVersion> PastTables::find_loaded_version(const StatementContext& context,
                                                                    const TableEntry& entry) const {
  const std::scoped_lock lock(mutex_);
  const auto version = versions_.find({&entry, context.get_newest_snapshot().get_lsn()});
  return version == versions_.end() ? nullptr : version->second;
}

Task<Result<std::shared_ptr<const TableVersion>>> PastTables::load_version(
    const StatementContext& context, const TableEntry& entry) const {
  if (const Lsn lsn = find_position(entry).value(); history_->is_purged(entry.id, lsn)) {
    co_return make_error(ErrorCode::kInvalidParameterValue,
                         "the version of table \"{}\" at lsn={} was purged; its available history "
                         "is lsn={} to lsn={}",
                         entry.name.name, lsn, history_->get_purge_lsn(entry.id),
                         context.catalog->get_snapshot()->get_lsn());
  }
  CO_ASSIGN_OR_RETURN(const auto newest, co_await load_newest_version(context, entry.id));
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await context.catalog->load_table(entry, context.interruption.get()));
  TableDefinition definition = *stored->definition;
  copy_access_rules(newest ? *newest->definition : TableDefinition(), definition);
  // A grant on a view covers only what its present query shows.
  if (newest && newest->definition->view != definition.view)
    definition.grants = {kReplacedViewGrant};
  const auto version = std::make_shared<TableVersion>(*stored);
  version->definition = std::make_shared<TableDefinition>(std::move(definition));
  const std::scoped_lock lock(mutex_);
  co_return versions_[{&entry, context.get_newest_snapshot().get_lsn()}] = version;
}

}  // namespace fenceline
