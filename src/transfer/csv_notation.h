#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "transfer/import_options.h"

/// Regional spellings of numbers and dates.
namespace fenceline::transfer {

/// Rewrites `text` as PostgreSQL's input text: without digit grouping, with a decimal point and a
/// leading minus sign. Returns nothing if `text` is not a number with that `separator`.
std::optional<std::string> normalize_number(std::string_view text, DecimalSeparator separator);

/// Rewrites the result of `normalize_number` for `original` without its exponent, for an integer
/// column. Errors: the writer may have rounded the number, as a spreadsheet does with
/// `4.11111E+15`.
Result<std::string> expand_exponent(std::string number, std::string_view original);

/// Rewrites a leading date that ends in a four-digit year as YYYY-MM-DD. Returns other text
/// unchanged, and nothing if the month would exceed 12.
std::optional<std::string> normalize_date(std::string_view text, DateOrder order);

}  // namespace fenceline::transfer
