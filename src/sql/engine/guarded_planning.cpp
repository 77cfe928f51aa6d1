#include "sql/engine/guarded_planning.h"

#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include "common/allocation_guard.h"
#include "sql/dialect/duckdb_errors.h"

namespace fenceline {
namespace {

/// The binder joins each catalog to the transaction on first use. If an allocation fails there, the
/// rollback crashes.
struct CatalogTransactionStarter final : duckdb::ClientContextState {
  void QueryBegin(duckdb::ClientContext& context) override {
    const UnguardedScope scope;
    for (const auto& database : duckdb::DatabaseManager::Get(context).GetDatabases(context))
      duckdb::MetaTransaction::Get(context).GetTransaction(*database);
  }
};

}  // namespace

void prepare_guarded_planning(duckdb::DatabaseInstance& database) {
  // DuckDB drops the extensions of the configuration that opens a database.
  duckdb::DBConfig& config = duckdb::DBConfig::GetConfig(database);
  // After its optimizer, DuckDB starts the scans, whose reads other statements may share. It may
  // also have ignored a refusal, and must not run the incomplete plan.
  config.optimizer_extensions.emplace_back().optimize_function = [](auto&, auto&) {
    get_or_throw(AllocationGuard::stop_refusing());
  };
}

void prepare_guarded_planning(duckdb::ClientContext& context) {
  context.registered_state->GetOrCreate<CatalogTransactionStarter>("fenceline_transactions");
}

}  // namespace fenceline
