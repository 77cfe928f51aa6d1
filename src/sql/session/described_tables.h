#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "sql/query/query_plan.h"

namespace fenceline {

struct CopyStatement;
struct TableState;

/// The table definitions from which a client can have taken the types of a binary COPY.
///
/// Invariant: a binary COPY does not start while one of them has another type for one of its
/// fields. Race: the client describes a query of the table, a migration commits, and the COPY sends
/// values of the old type. The input does not name its types, and its bytes can be valid for the
/// new ones.
///
/// A definition applies until its transaction ends or a COPY reports it. Afterwards a query that
/// returns the changed columns replaces it. The end of the transaction discards a reported one.
class DescribedTables {
 public:
  /// Omits the tables whose name or columns the transaction of `context` has changed.
  void record_plan(const QueryPlan& plan, const StatementContext& context);
  /// `has_committed_ddl` discards all definitions, since the client knows its own changes.
  void end_transaction(bool has_committed_ddl);

  /// `table` is the locked target of `copy`. `initial_definition`, which may be null, precedes the
  /// wait for that lock. Errors: kSerializationFailure.
  Task<Status> check_binary_copy(StatementContext context, const CopyStatement& copy,
                                 const TableState& table,
                                 std::shared_ptr<const TableDefinition> initial_definition);

 private:
  struct Entry {
    TableDependency table;
    std::vector<std::string> search_path;
    std::uint64_t transaction_number = 0;
    bool is_reported = false;
  };

  /// Returns the entries of `table`, and of the tables that had its name.
  std::vector<Entry*> list_entries(const StatementContext& context, TableId table);

  /// By the unqualified name of the table.
  absl::flat_hash_map<std::string, std::vector<Entry>> entries_;
  /// The number of entries that were added since `end_transaction` last discarded some.
  std::size_t added_count_ = 0;
  std::uint64_t transaction_number_ = 0;
  bool has_reported_entry_ = false;
};

}  // namespace fenceline
