#include "sql/copy/copy_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "sql/query/setting_values.h"

namespace fenceline {
namespace {

/// The options that are not yet applied.
class OptionSet {
 public:
  Status add(const CopyOption& option) {
    if (options_.emplace(option.name, &option).second) return {};
    return make_error(ErrorCode::kSyntaxError, "conflicting or redundant option \"{}\"",
                      option.name);
  }

  const CopyOption* take(std::string_view name) {
    const auto node = options_.extract(name);
    return node ? node.mapped() : nullptr;
  }

  Result<std::string> take_text(std::string_view name, std::string_view default_value) {
    const CopyOption* option = take(name);
    if (!option) return std::string(default_value);
    if (option->values.size() == 1) return option->values[0];
    return make_error(ErrorCode::kSyntaxError, "COPY option \"{}\" requires one value", name);
  }

  Result<char> take_character(std::string_view name, char default_value) {
    ASSIGN_OR_RETURN(const std::string text, take_text(name, {&default_value, 1}));
    if (text.size() == 1) return text[0];
    return make_error(ErrorCode::kFeatureNotSupported,
                      "COPY {} must be a single one-byte character", name);
  }

  Status take_columns(std::string_view name, std::vector<CopyColumn>& columns,
                      bool CopyColumn::* flag) {
    const CopyOption* option = take(name);
    if (!option) return {};
    for (CopyColumn& column : columns) column.*flag = option->has_all_columns;
    for (const std::string& column_name : option->values) {
      const auto column = std::ranges::find(columns, column_name, &CopyColumn::name);
      if (column == columns.end()) {
        return make_error(ErrorCode::kInvalidColumnReference,
                          "{} column \"{}\" not referenced by COPY", absl::AsciiStrToUpper(name),
                          column_name);
      }
      (*column).*flag = true;
    }
    return {};
  }

  Status check_all_taken() const {
    if (options_.empty()) return {};
    const std::string_view name = options_.begin()->first;
    for (const std::string_view known :
         {"default", "delimiter", "escape", "force_not_null", "force_null", "force_quote", "header",
          "log_verbosity", "null", "quote", "reject_limit"}) {
      if (name == known) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          "COPY option \"{}\" is not supported with this format and direction",
                          name);
      }
    }
    return make_error(ErrorCode::kSyntaxError, "option \"{}\" not recognized", name);
  }

 private:
  std::map<std::string_view, const CopyOption*> options_;
};

Result<CopyEncoding> take_encoding(OptionSet& options) {
  ASSIGN_OR_RETURN(const std::string name, options.take_text("format", "text"));
  if (name == "text") return CopyEncoding::kText;
  if (name == "csv") return CopyEncoding::kCsv;
  if (name == "binary") return CopyEncoding::kBinary;
  return make_error(ErrorCode::kInvalidParameterValue, "COPY format \"{}\" not recognized", name);
}

Result<CopyHeader> take_header(OptionSet& options, bool is_input) {
  const CopyOption* option = options.take("header");
  if (!option) return CopyHeader::kAbsent;
  const std::string value = option->values.empty() ? "on" : option->values[0];
  if (is_input && absl::EqualsIgnoreCase(value, "match")) return CopyHeader::kMatched;
  if (const std::optional<bool> flag = parse_boolean_setting(value)) {
    return *flag ? CopyHeader::kPresent : CopyHeader::kAbsent;
  }
  return make_error(ErrorCode::kSyntaxError,
                    "header requires a Boolean value or, for input, \"match\"");
}

/// Takes the options of which we support only the default behaviour.
Status take_fixed_options(OptionSet& options) {
  options.take("freeze");
  ASSIGN_OR_RETURN(std::string encoding, options.take_text("encoding", "utf8"));
  std::erase(encoding, '-');
  if (!absl::EqualsIgnoreCase(encoding, "utf8")) {
    return make_error(ErrorCode::kFeatureNotSupported, "COPY supports only the encoding UTF8");
  }
  ASSIGN_OR_RETURN(const std::string on_error, options.take_text("on_error", "stop"));
  if (!absl::EqualsIgnoreCase(on_error, "stop")) {
    return make_error(ErrorCode::kFeatureNotSupported, "COPY supports only ON_ERROR stop");
  }
  return {};
}

Status take_csv_options(OptionSet& options, bool is_input, CopyFormat& format) {
  ASSIGN_OR_RETURN(format.quote, options.take_character("quote", '"'));
  ASSIGN_OR_RETURN(format.escape, options.take_character("escape", format.quote));
  if (!is_input)
    return options.take_columns("force_quote", format.columns, &CopyColumn::is_always_quoted);
  RETURN_IF_ERROR(
      options.take_columns("force_not_null", format.columns, &CopyColumn::is_never_null));
  return options.take_columns("force_null", format.columns, &CopyColumn::has_quoted_nulls);
}

/// Refuses the special characters with which rows could not be read back.
Status check_special_characters(const CopyFormat& format) {
  const bool is_csv = format.encoding == CopyEncoding::kCsv;
  const std::string reserved =
      "\r\n" + (is_csv ? std::string(1, format.quote) : "\\.abcdefghijklmnopqrstuvwxyz0123456789");
  if (reserved.contains(format.delimiter)) {
    return make_error(ErrorCode::kInvalidParameterValue, "COPY delimiter cannot be {:?}",
                      format.delimiter);
  }
  if (format.quote == '\n' || format.quote == '\r') {
    return make_error(ErrorCode::kInvalidParameterValue, "COPY quote cannot be {:?}", format.quote);
  }
  const std::string separators{'\r', '\n', format.delimiter, is_csv ? format.quote : '\n'};
  if (format.null_text.find_first_of(separators) != std::string::npos) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "COPY null representation cannot contain a line end, the delimiter or the quote");
  }
  return {};
}

}  // namespace

Result<std::vector<std::size_t>> resolve_copy_columns(const CopyStatement& statement,
                                                      const TableDefinition& table) {
  std::vector<std::size_t> indexes;
  for (const std::string& name : statement.columns) {
    const std::optional<std::size_t> index = table.find_column_index(name);
    if (!index) {
      return make_error(ErrorCode::kUndefinedColumn,
                        "column \"{}\" of relation \"{}\" does not exist", name,
                        statement.table.name);
    }
    if (std::ranges::contains(indexes, *index)) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once",
                        name);
    }
    if (table.columns[*index].is_generated())
      return make_error(ErrorCode::kInvalidColumnReference,
                        "generated column \"{}\" cannot be used in COPY", name);
    indexes.push_back(*index);
  }
  for (std::size_t index = 0; statement.columns.empty() && index < table.columns.size(); ++index) {
    if (!table.columns[index].is_generated()) indexes.push_back(index);
  }
  if (indexes.empty())
    return make_error(ErrorCode::kFeatureNotSupported, "COPY without columns is not supported");
  return indexes;
}

Result<CopyFormat> make_copy_format(const CopyStatement& statement,
                                    std::span<const ResultColumn> columns,
                                    const FormatOptions& value_options) {
  OptionSet options;
  for (const CopyOption& option : statement.options) RETURN_IF_ERROR(options.add(option));
  CopyFormat format{.value_options = value_options};
  for (const ResultColumn& column : columns) format.columns.push_back({column.name, column.type});

  RETURN_IF_ERROR(take_fixed_options(options));
  ASSIGN_OR_RETURN(format.encoding, take_encoding(options));
  if (format.encoding != CopyEncoding::kBinary) {
    const bool is_csv = format.encoding == CopyEncoding::kCsv;
    ASSIGN_OR_RETURN(format.header, take_header(options, statement.is_input));
    ASSIGN_OR_RETURN(format.delimiter, options.take_character("delimiter", is_csv ? ',' : '\t'));
    ASSIGN_OR_RETURN(format.null_text, options.take_text("null", is_csv ? "" : "\\N"));
    if (is_csv) RETURN_IF_ERROR(take_csv_options(options, statement.is_input, format));
    RETURN_IF_ERROR(check_special_characters(format));
  }
  RETURN_IF_ERROR(options.check_all_taken());
  return format;
}

}  // namespace fenceline
