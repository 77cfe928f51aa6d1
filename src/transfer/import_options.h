#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "schema/text_format.h"

namespace fenceline::transfer {

enum class Calendar : std::uint8_t { kGregorian, kHybrid };
enum class DateOrder : std::uint8_t { kDayFirst, kMonthFirst };
enum class DecimalSeparator : char { kPoint = '.', kComma = ',' };
enum class EmptyRowAction : std::uint8_t { kSkip, kLoadNulls };
enum class EscapeStyle : std::uint8_t { kNone, kBackslash };

/// How files are read. What is unset is determined from each file, or is an error.
struct ImportOptions {
  std::vector<std::string> ignored_columns;
  FormatOptions value_options;
  /// Of a Parquet file whose writer may have used either calendar.
  std::optional<Calendar> calendar;
  // CSV only.
  std::string encoding = "UTF-8";
  bool has_header = true;
  /// The lines above it are skipped, whatever they hold.
  std::optional<std::uint64_t> header_line;
  /// The columns of a file without a header. If empty, those of the table, in their order.
  std::vector<std::string> column_names;
  std::optional<char> delimiter;
  std::optional<bool> has_quoting;
  std::optional<EscapeStyle> escape_style;
  std::optional<DateOrder> date_order;
  std::optional<DecimalSeparator> decimal_separator;
  std::optional<EmptyRowAction> empty_row_action;
  bool keeps_totals = false;
  bool keeps_decorations = false;
  /// An unquoted field with this text is NULL, as an unquoted empty field is.
  std::optional<std::string> null_text;
};

}  // namespace fenceline::transfer
