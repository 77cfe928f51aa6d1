#include "bench/archive/archive_blocks.h"

#include <absl/strings/str_split.h>

#include "common/checksum.h"
#include "schema/text_format.h"

namespace fenceline::bench {
namespace {

/// `ledger_id` and `period` come first among the columns, and in the primary key.
constexpr std::ptrdiff_t kConstantColumnCount = 2;

}  // namespace

Result<EncodedBlock> encode_archive_file(const ArchiveLayout& layout,
                                         const TableDefinition& definition, std::uint32_t file) {
  TableDefinition stored = definition;
  stored.columns.erase(stored.columns.begin(), stored.columns.begin() + kConstantColumnCount);
  stored.primary_key.erase(stored.primary_key.begin(),
                           stored.primary_key.begin() + kConstantColumnCount);
  std::string text;
  for (std::uint32_t account = 0; account < layout.get_parameters().block_account_count; ++account)
    layout.append_file_lines(file, account, text);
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
  return encoded;
}

Block make_alias_block(const TableDefinition& definition, Block file, std::uint32_t ledger,
                       const Value& period) {
  file.constants = {{definition.primary_key[0], std::int64_t{ledger}},
                    {definition.primary_key[1], period}};
  EncodedKey prefix;
  for (const auto& [column, value] : file.constants) {
    const EncodedKey key = encode_key_value(value);
    file.summaries.push_back({column, key, key});
    prefix += key;
  }
  for (RowGroup& group : file.row_groups) {
    group.first_key.insert(0, prefix);
    group.last_key.insert(0, prefix);
  }
  return file;
}

}  // namespace fenceline::bench
