#include "sql/session/vacuum_execution.h"

#include <algorithm>
#include <array>

#include "catalog/catalog.h"
#include "history/purge_request.h"
#include "maintenance/merged_segment_drop.h"
#include "sql/ddl/ddl_execution.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

using TableRewrite = std::function<Task<Status>(Transaction&, const TableState&)>;

Task<Result<std::vector<TableName>>> list_maintainable_tables(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context());
  std::vector<TableName> names;
  for (const TableEntry* entry : list_tables(context)) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    const auto has_rows = [](const auto& page) {
      return std::ranges::any_of(page->list_views(), [](const PartitionView& partition) {
        return !partition.content.is_empty();
      });
    };
    // A sequence has no rows.
    if (check_privileges(*context.authorization, *version->definition, "", kMaintainPrivilege) &&
        (std::ranges::any_of(version->partitions.get_pages(), has_rows) ||
         !version->merged_segments.empty())) {
      names.push_back({entry->name.schema, entry->name.name});
    }
  }
  co_return names;
}

Task<Status> commit_rewrite(SessionState& session, const TableName& name, TableRewrite rewrite) {
  CO_ASSIGN_OR_RETURN(StatementContext context, co_await session.make_context());
  CO_ASSIGN_OR_RETURN(const auto writer, session.get_writer(kRewriteCommand));
  context.transaction = writer.get();
  ddl::Environment environment{std::move(context), session.planner, session.notices};
  CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_permitted_relation(
                                            name, ddl::RelationKinds::kTable, kMaintainPrivilege));
  CO_RETURN_IF_ERROR(co_await rewrite(*writer, *table));
  co_return co_await session.commit_transaction();
}

/// Rewrites the first partition with rows whose lower bound is at least `next_bound`, and advances
/// that. Resets it if there is none.
Task<Status> rewrite_next_partition(std::optional<EncodedKey>& next_bound, Transaction& transaction,
                                    const TableState& table) {
  const PartitionMap& partitions = table.version->partitions;
  const auto indexes = std::views::iota(std::size_t{0}, partitions.size());
  const auto get_bound = [&](std::size_t index) { return partitions.get_view(index).lower_bound; };
  std::size_t index =
      std::ranges::lower_bound(indexes, std::string_view(*next_bound), {}, get_bound) -
      indexes.begin();
  while (index < partitions.size() && partitions.get_view(index).content.is_empty()) ++index;
  next_bound.reset();
  if (index == partitions.size()) co_return Status();
  next_bound = std::string(get_bound(index)) + '\0';
  TableEditor editor(transaction, table);
  co_return co_await editor.rewrite_partition(index);
}

std::unexpected<Error> make_conflict_error(const StalePartition& partition) {
  return make_error(ErrorCode::kSerializationFailure,
                    "table \"{}\" was renamed or dropped; retry the statement",
                    partition.table.name.name);
}

/// An absent partition counts as an empty one.
Checksum compute_content_identity(const PartitionMap& partitions, std::string_view name) {
  const std::optional<std::size_t> index = partitions.find_by_name(name);
  return (index ? partitions.get_view(*index).content : ContentView()).compute_identity();
}

Task<Status> rewrite_stale_partition(const StalePartition& partition, Checksum expected_identity,
                                     PurgeRewrites& rewrites, Transaction& transaction,
                                     const TableState& table) {
  if (table.entry.id != partition.table.id) co_return make_conflict_error(partition);
  const PartitionMap& partitions = table.version->partitions;
  if (compute_content_identity(partitions, partition.name) != expected_identity)
    rewrites.rewritten_lsn.reset();
  const std::optional<std::size_t> index = partitions.find_by_name(partition.name);
  if (!index || partitions.get_view(*index).content.is_empty()) co_return Status();
  TableEditor editor(transaction, table);
  co_return co_await editor.rewrite_partition(*index);
}

}  // namespace

Task<Result<PurgeRewrites>> rewrite_partitions(SessionState& session, StatementContext& context,
                                               std::span<const StalePartition> partitions,
                                               PurgeRewrites previous) {
  using enum ErrorCode;
  constexpr std::array kNameErrorCodes{kUndefinedTable, kInvalidSchemaName, kWrongObjectType};
  constexpr int kMaxRoundCount = 10;
  if (previous.round_count == kMaxRoundCount) {
    co_return make_error(kSerializationFailure,
                         "the partitions that the purge must rewrite have changed in each of "
                         "round_count={}; retry the statement",
                         kMaxRoundCount);
  }
  PurgeRewrites rewrites{previous.round_count + 1, context.snapshot->get_lsn()};
  std::vector<Checksum> identities;
  for (const StalePartition& partition : partitions) {
    CO_ASSIGN_OR_RETURN(const auto version, co_await context.catalog->load_table(
                                                partition.table, context.interruption.get()));
    identities.push_back(compute_content_identity(version->partitions, partition.name));
  }
  // A pinned snapshot would defer garbage collection during the rewrites.
  context = {};
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    const StalePartition& partition = partitions[index];
    const TableName name{partition.table.name.schema, partition.table.name.name};
    const TableRewrite rewrite = std::bind_front(rewrite_stale_partition, std::cref(partition),
                                                 identities[index], std::ref(rewrites));
    const Status status = co_await commit_rewrite(session, name, rewrite);
    if (!status && std::ranges::contains(kNameErrorCodes, status.error().code))
      co_return make_conflict_error(partition);
    CO_RETURN_IF_ERROR(status);
  }
  co_return rewrites;
}

Task<Status> rewrite_tables(SessionState& session, std::vector<TableName> tables) {
  CO_RETURN_IF_ERROR(session.transaction.check_writable(kRewriteCommand));
  if (session.transaction.is_open() || session.is_implicit_block) {
    co_return make_error(ErrorCode::kActiveTransaction,
                         "VACUUM cannot run inside a transaction block");
  }
  if (tables.empty()) {
    CO_ASSIGN_OR_RETURN(tables, co_await list_maintainable_tables(session));
  }
  for (const TableName& name : tables) {
    for (std::optional<EncodedKey> next_bound = ""; next_bound;) {
      const TableRewrite rewrite = std::bind_front(rewrite_next_partition, std::ref(next_bound));
      CO_RETURN_IF_ERROR(co_await commit_rewrite(session, name, rewrite));
    }
    CO_RETURN_IF_ERROR(co_await commit_rewrite(session, name, drop_merged_segments));
  }
  co_return Status();
}

}  // namespace fenceline
