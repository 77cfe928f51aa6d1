#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/store_options.h"
#include "cli/unit_options.h"
#include "maintenance/stored_log.h"
#include "object_store/store_endpoint.h"
#include "schema/time_zone.h"
#include "transfer/table_export.h"
#include "transfer/table_import.h"

namespace fenceline {
namespace {

using namespace transfer;

/// Reports completed work. A failed write must not change the exit status, or the caller would
/// repeat that work.
void print_summary(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) < 0 || std::fflush(stdout) != 0)
    std::fputs(text.c_str(), stderr);
}

void add_table_options(CLI::App& command, std::string& dsn, std::string& table) {
  command
      .add_option("--dsn", dsn,
                  "libpq connection string; PGHOST, PGPASSWORD and the like also apply")
      ->envname("FENCELINE_DSN");
  command.add_option("--table", table, "TABLE or SCHEMA.TABLE, case-sensitive and without quotes")
      ->required();
}

template <typename T>
void add_choice_option(CLI::App& command, const std::string& name, std::optional<T>& target,
                       const std::map<std::string, T>& choices, const std::string& description) {
  command
      .add_option_function<std::string>(
          name, [&target, choices](const std::string& choice) { target = choices.at(choice); },
          description)
      ->check(CLI::IsMember(choices));
}

void add_csv_options(CLI::App& command, ImportOptions& options) {
  command.option_defaults()->group("CSV options");
  command.add_option("--encoding", options.encoding, "Encoding of files without a byte order mark");
  command.add_option_function<std::string>(
      "--null", [&options](const std::string& text) { options.null_text = text; },
      "Text of NULL, in addition to the empty field");
  command.add_flag_callback(
      "--no-header", [&options] { options.has_header = false; },
      "The files have no header, and have the table's columns in their order");
  command.add_option_function<std::string>(
      "--columns",
      [&options](const std::string& names) {
        options.has_header = false;
        options.column_names = absl::StrSplit(names, ',');
        if (std::ranges::contains(options.column_names, "")) {
          throw CLI::ValidationError(
              "--columns", "a name is empty; to skip a field, name it and pass --ignore-column");
        }
      },
      "The files have no header, and have these columns, separated by commas");
  command
      .add_option("--header-line", options.header_line,
                  "Line number of the header; the lines above it are skipped")
      ->check(CLI::PositiveNumber)
      ->excludes("--no-header", "--columns");
  add_choice_option(command, "--quote", options.has_quoting, {{"double", true}, {"none", false}},
                    "Whether double quotes enclose fields");
  add_choice_option(command, "--escape", options.escape_style,
                    {{"backslash", EscapeStyle::kBackslash}, {"none", EscapeStyle::kNone}},
                    "Whether a backslash is an escape, as in files of MariaDB and MySQL");
  add_choice_option(command, "--delimiter", options.delimiter,
                    {{",", ','}, {";", ';'}, {"|", '|'}, {"tab", '\t'}},
                    "Field delimiter, if the header does not show it");
  add_choice_option(command, "--date-order", options.date_order,
                    {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}},
                    "Reading of dates such as 01/02/2026");
  add_choice_option(command, "--decimal-separator", options.decimal_separator,
                    {{"point", DecimalSeparator::kPoint}, {"comma", DecimalSeparator::kComma}},
                    "Reading of numbers such as 1,234");
  add_choice_option(command, "--empty-rows", options.empty_row_action,
                    {{"skip", EmptyRowAction::kSkip}, {"null", EmptyRowAction::kLoadNulls}},
                    "Reading of rows whose fields are all empty");
  command.add_flag("--keep-totals", options.keeps_totals,
                   "Load rows that look like totals of other rows");
  command.add_flag("--keep-decorations", options.keeps_decorations,
                   "Load rows that look like an SQL client's underline, row count or message");
}

void add_object_options(CLI::App& command, ImportRequest& request, S3Options& store) {
  command.option_defaults()->group("Options for s3:// URLs");
  add_endpoint_options(command, store);
  request.objects.listing_delay = kDefaultListingDelay;
  add_listing_delay_option(command, request.objects.listing_delay);
  command.add_option("--jobs", request.job_count, "The most batches that load at a time")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_size_option(command, "--batch-size", request.max_batch_size,
                  "The most bytes of files in one transaction, unless it has one file");
}

Result<std::unique_ptr<ObjectStore>> open_bucket(const std::shared_ptr<S3Options>& store,
                                                 const std::string& url) {
  ASSIGN_OR_RETURN(S3Options options, apply_environment(*store));
  options.store_url = url;
  return open_store(options);
}

void add_import_command(CLI::App& program) {
  CLI::App& command =
      *program.add_subcommand("import", "Load CSV and Parquet files, local or in S3");
  const auto request = std::make_shared<ImportRequest>();
  add_table_options(command, request->dsn, request->table);
  command
      .add_option("files", request->paths,
                  "CSV or Parquet, plain or with gzip or zstd: files, pipes, directories, - for "
                  "standard input, or s3://BUCKET/KEY")
      ->required()
      ->check(CLI::ExistingPath | CLI::IsMember({"-"}) |
              CLI::Validator(
                  [](const std::string& path) {
                    return is_object_url(path) ? "" : path + " is no s3:// URL";
                  },
                  "URL"));
  command.add_option("--partition", request->partition, "Replace the rows of this partition")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  command
      .add_flag("--allow-shrink", request->may_shrink,
                "Let --partition replace a partition by fewer than half as many rows")
      ->needs("--partition");
  command
      .add_option("--ignore-column", request->options.ignored_columns,
                  "Skip this column of the files")
      ->allow_extra_args(false);
  command
      .add_option_function<std::string>(
          "--time-zone",
          [request](const std::string& name) {
            const std::optional<absl::TimeZone> time_zone = find_time_zone(name);
            if (!time_zone) throw CLI::ValidationError("--time-zone", "unknown time zone " + name);
            request->options.value_options.time_zone = *time_zone;
          },
          "Time zone of timestamptz values without a UTC offset")
      ->default_str("UTC");
  add_choice_option(command, "--calendar", request->options.calendar,
                    {{"gregorian", Calendar::kGregorian}, {"hybrid", Calendar::kHybrid}},
                    "Calendar of Spark's or Hive's Parquet files that record none");
  add_csv_options(command, request->options);
  const auto store = std::make_shared<S3Options>();
  add_object_options(command, *request, *store);
  request->objects.open_bucket = std::bind_front(open_bucket, store);
  set_action(command, [request] {
    return import_files(*request).transform([&](const ImportSummary& summary) {
      std::string text =
          fmt::format("imported {} rows into {}\n", summary.row_count, request->table);
      if (!request->partition.empty()) {
        text += fmt::format("partition {} had {} rows and now has {}\n", request->partition,
                            summary.replaced_row_count, summary.row_count);
      }
      if (summary.skipped_file_count > 0)
        text +=
            fmt::format("skipped {} files that were imported before\n", summary.skipped_file_count);
      print_summary(text);
    });
  });
}

void add_export_command(CLI::App& program) {
  CLI::App& command =
      *program.add_subcommand("export", "Write one version of a table as CSV or Parquet");
  const auto request = std::make_shared<ExportRequest>();
  add_table_options(command, request->dsn, request->table);
  command.add_option("file", request->path, "Output file, ending in .csv or .parquet")->required();
  command.add_flag("--overwrite", request->may_overwrite, "Replace the file if it exists");
  command.add_flag("--spreadsheet", request->is_for_spreadsheet,
                   "Write CSV in which text that begins like a formula stays text");
  set_action(command, [request] {
    return export_table(*request).transform([&](std::uint64_t row_count) {
      print_summary(fmt::format("exported {} rows to {}\n", row_count, request->path.string()));
    });
  });
}

}  // namespace

void add_transfer_commands(CLI::App& program) {
  add_import_command(program);
  add_export_command(program);
}

}  // namespace fenceline
