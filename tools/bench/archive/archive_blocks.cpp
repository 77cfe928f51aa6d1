#include "bench/archive/archive_blocks.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "common/checksum.h"
#include "schema/text_format.h"

namespace fenceline::bench {
namespace {

/// `ledger_id` and `period` come first among the columns, and in the primary key.
constexpr std::ptrdiff_t kConstantColumnCount = 2;

/// Makes the last column of `block` NULL. Its bounds stay, so that they exclude no partition.
Block unmap_last_column(Block block) {
  const ColumnId column = std::exchange(block.column_ids.back(), {});
  const auto add_null = [&](std::vector<ColumnSummary> summaries) {
    for (ColumnSummary& summary : summaries) summary.has_null |= summary.column == column;
    return summaries;
  };
  block.summaries = add_null(block.summaries);
  for (RowGroup& group : block.row_groups)
    group.summaries = pack_summaries(add_null(unpack_summaries(group.summaries)));
  return block;
}

}  // namespace

Value parse_period(const std::string& date) {
  return parse_text({TypeId::kDate}, date, {}).value();
}

EncodedKey encode_key_prefix(std::uint32_t ledger, const Value& period) {
  return encode_key_value(std::int64_t{ledger}) + encode_key_value(period);
}

Result<ArchiveFile> encode_archive_file(const ArchiveLayout& layout,
                                        const TableDefinition& definition, std::uint32_t file) {
  TableDefinition stored = definition;
  stored.columns.erase(stored.columns.begin(), stored.columns.begin() + kConstantColumnCount);
  stored.primary_key.erase(stored.primary_key.begin(),
                           stored.primary_key.begin() + kConstantColumnCount);
  std::string text;
  const std::uint32_t account_count =
      file < kFullFileCount ? layout.get_parameters().block_account_count : kSmallFileAccountCount;
  for (std::uint32_t account = 0; account < account_count; ++account) {
    for (std::uint32_t invoice = 0; invoice < kInvoicesPerAccount; ++invoice) {
      const std::string number = layout.format_invoice_number(file, account, invoice);
      for (const std::string& line : layout.list_invoice_lines(file, account, invoice))
        absl::StrAppend(&text, line, "\t", number, "\n");
    }
  }
  std::vector<ColumnVector> columns = make_empty_columns(stored);
  std::size_t field_count = 0;
  for (const std::string_view field :
       absl::StrSplit(text, absl::ByAnyChar("\t\n"), absl::SkipEmpty())) {
    const std::size_t index = field_count++ % columns.size();
    RETURN_IF_ERROR(append_parsed_text(columns[index], stored.columns[index].type, field, {}));
  }
  ASSIGN_OR_RETURN(const SortedRows rows, sort_rows(stored, std::move(columns)));
  EncodedBlock encoded = encode_block(stored, rows, rows.order);
  encoded.block.object = {{.kind = ObjectKind::kBlock},
                          encoded.parquet_bytes.size(),
                          compute_checksum(encoded.parquet_bytes)};
  return ArchiveFile{encoded.block, unmap_last_column(encoded.block),
                     SharedBytes(std::move(encoded.parquet_bytes)),
                     list_row_entries(encoded.block, rows, stored.columns.size() - 1)};
}

Block make_alias_block(const TableDefinition& definition, Block file, std::uint32_t ledger,
                       const Value& period) {
  file.constants = {{definition.primary_key[0], std::int64_t{ledger}},
                    {definition.primary_key[1], period}};
  const EncodedKey prefix = encode_key_prefix(ledger, period);
  for (const auto& [column, value] : file.constants) {
    const EncodedKey key = encode_key_value(value);
    file.summaries.push_back({column, key, key});
  }
  for (RowGroup& group : file.row_groups) {
    group.first_key.insert(0, prefix);
    group.last_key.insert(0, prefix);
    // They count the first key column of the file, which is not that of the table.
    group.key_counts.clear();
  }
  return file;
}

}  // namespace fenceline::bench
