#pragma once

#include <span>

#include "transfer/import_options.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// The columns that a file and a table have in common.
struct ColumnMapping {
  std::vector<TableColumn> columns;
  /// The index in the file of each of `columns`.
  std::vector<std::size_t> field_indexes;

  /// Returns null if the field is not loaded.
  const TableColumn* find_field_column(std::size_t field_index) const;
};

/// Folds the letter case of `name`, and removes its spaces, hyphens and underscores.
std::u16string normalize_name(std::string_view name);

/// Returns the column called `name`; otherwise the only one whose name differs from it just in
/// letter case, spaces, hyphens and underscores; otherwise null.
const TableColumn* find_column(std::span<const TableColumn> table, std::string_view name);

/// Whether `options` ignores the column `name` of a file. Names match as in `find_column`, so one
/// that is among `file_names` matches no other spelling. A leading underscore marks a writer's own
/// column, so ignoring `_id` never ignores `id`.
bool is_ignored_column(const ImportOptions& options, std::string_view name,
                       std::span<const std::string> file_names = {});

/// Omits the `names` that are empty or ignored by `options`.
/// Errors: an unknown or repeated name, or no column in common.
Result<ColumnMapping> map_columns(std::span<const std::string> names,
                                  std::span<const TableColumn> table, const ImportOptions& options);

std::string format_column_names(std::span<const TableColumn> columns);

}  // namespace fenceline::transfer
