#pragma once

#include <bitset>
#include <filesystem>
#include <set>

#include "transfer/column_mapping.h"
#include "transfer/csv_reader.h"

namespace fenceline::transfer {

struct CsvHeader {
  char delimiter = ',';
  /// 0 if the file has no header.
  std::uint64_t line = 0;
  /// Without surrounding whitespace, unless that is part of a column's name.
  std::vector<std::string> names;
  /// Whether a space follows each delimiter of the header, and so belongs to the delimiter.
  bool has_padding = false;
  /// Whether each name is quoted or, without a header, any field of the first row.
  bool is_quoted = false;
  /// Whether each name is spelled exactly as a column of the table.
  bool has_exact_names = false;
};

/// Recognizes the header of a further part of a concatenated file.
class HeaderMatcher {
 public:
  HeaderMatcher(std::span<const std::string> header_names, std::span<const TableColumn> table);

  /// Whether `fields` hold as many names as `header_names`, from those or from
  /// `table`, in any order and spelling. A single field must repeat the header exactly.
  bool is_header(std::span<const CsvField> fields) const;
  bool has_name(std::string_view text) const;

 private:
  std::set<std::u16string> normalized_names_;
  /// The ASCII characters of `normalized_names_`, which exclude most values without normalization.
  std::bitset<128> name_characters_;
  std::size_t min_name_count_ = 0;
  /// Empty unless the header has one field. A single value can resemble a name by chance.
  std::string only_name_;
};

/// The syntax that `options` states, before anything is detected in the file.
CsvSyntax make_csv_syntax(char delimiter, const ImportOptions& options);

/// Returns a reader that starts at `options.header_line`, if set. Earlier lines are not parsed.
Result<CsvReader> open_csv_reader(const std::filesystem::path& path, const ImportOptions& options,
                                  const CsvSyntax& syntax);

/// Finds the delimiter and the line, among the first 100, that name the most columns of `table`.
/// Errors: there is no such line, or a line above it may be a row or another header.
/// Without `options.has_header`, finds the delimiter that gives the first row the expected width.
Result<CsvHeader> find_csv_header(const std::filesystem::path& path,
                                  std::span<const TableColumn> table, const ImportOptions& options);

/// Whether `field` has nothing but whitespace.
bool is_blank(const CsvField& field);

/// Whether `text` is empty or `options.null_text`, apart from surrounding whitespace.
bool is_missing_value(std::string_view text, const ImportOptions& options);

}  // namespace fenceline::transfer
