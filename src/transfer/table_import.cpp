#include "transfer/table_import.h"

#include <algorithm>
#include <random>

#include "transfer/file_loader.h"
#include "transfer/import_ledger.h"
#include "transfer/object_input.h"
#include "transfer/resumable_import.h"

namespace fenceline::transfer {
namespace {

/// The name is in the schema of `table`, and differs between concurrent imports.
Result<std::string> make_staging_table_name(SqlClient& client, const std::string& table) {
  ASSIGN_OR_RETURN(const std::string schema, client.fetch_schema_name(table));
  std::random_device random;
  return fmt::format("{}.import_{:08x}{:08x}", quote_identifier(schema), random(), random());
}

/// Exchanges the partition with `staging_table`, which has `row_count` rows, and drops that table.
/// Returns the number of rows that the partition had.
Result<std::uint64_t> replace_partition(SqlClient& client, const ImportRequest& request,
                                        const std::string& staging_table, std::uint64_t row_count) {
  if (row_count == 0) {
    return make_error(
        ErrorCode::kDataException,
        "the files have no rows; to empty partition {:?}, use ALTER TABLE ... TRUNCATE PARTITION",
        request.partition);
  }
  RETURN_IF_ERROR(client.execute(fmt::format("ALTER TABLE {} EXCHANGE PARTITION {} WITH TABLE {}",
                                             quote_table_name(request.table),
                                             quote_identifier(request.partition), staging_table)));
  // A count before the exchange, which takes the table's lock, would miss a concurrent writer's
  // rows.
  ASSIGN_OR_RETURN(const std::uint64_t replaced_row_count,
                   client.fetch_integer("SELECT count(*) FROM " + staging_table));
  if (2 * row_count < replaced_row_count && !request.may_shrink) {
    return make_error(ErrorCode::kDataException,
                      "the files have {} rows, fewer than half of the {} rows of partition {:?}; "
                      "check that they are complete, and pass --allow-shrink",
                      row_count, replaced_row_count, request.partition);
  }
  RETURN_IF_ERROR(client.execute("DROP TABLE " + staging_table));
  return replaced_row_count;
}

/// `objects` is empty for local files, and otherwise has one element for each of `inputs`.
Result<ImportSummary> import_in_one_transaction(const ImportRequest& request,
                                                std::span<const InputFile> inputs,
                                                std::span<const ObjectInput> objects = {}) {
  ASSIGN_OR_RETURN(SqlClient client, SqlClient::connect(request.dsn));
  const std::string table = quote_table_name(request.table);
  RETURN_IF_ERROR(client.check_listed_table(table));
  const bool replaces_partition = !request.partition.empty();
  std::string target = table;
  std::optional<ImportLedger> ledger;
  if (!objects.empty()) {
    ASSIGN_OR_RETURN(ledger, ImportLedger::open(client, table));
  }
  RETURN_IF_ERROR(client.execute("BEGIN"));
  if (replaces_partition) {
    ASSIGN_OR_RETURN(target, make_staging_table_name(client, table));
    RETURN_IF_ERROR(client.create_staging_table(target, table));
  }
  ImportSummary summary;
  ImportProgress progress(sum_sizes(inputs));
  ASSIGN_OR_RETURN(summary.row_count,
                   load_files(client, target, inputs, request.options, progress));
  // A batch also locks its entries before the table.
  if (ledger) RETURN_IF_ERROR(ledger->replace_entries(client, objects));
  if (replaces_partition) {
    ASSIGN_OR_RETURN(summary.replaced_row_count,
                     replace_partition(client, request, target, summary.row_count));
  }
  if (ledger) RETURN_IF_ERROR(ledger->check_table_identity(client));
  RETURN_IF_ERROR(client.commit());
  return summary;
}

}  // namespace

Result<ImportSummary> import_files(const ImportRequest& request) {
  if (std::ranges::none_of(request.paths, is_object_url)) {
    // No lock is held while the writer of a pipe is waited for.
    ASSIGN_OR_RETURN(const std::vector<InputFile> inputs, open_input_files(request.paths));
    return import_in_one_transaction(request, inputs);
  }
  ASSIGN_OR_RETURN(std::vector<ObjectInput> objects,
                   list_object_inputs(request.paths, request.objects));
  if (request.partition.empty()) return import_in_batches(request, std::move(objects));
  return import_in_one_transaction(request, list_object_files(objects), objects);
}

}  // namespace fenceline::transfer
