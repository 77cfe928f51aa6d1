#include "sql/copy/copy_input.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <ranges>

#include "common/exceptions.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/foreign_keys/reference_recorder.h"
#include "sql/query/lexer.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/restore_session.h"
#include "sql/query/sequence_access.h"
#include "sql/query/table_locking.h"
#include "transaction/row_changes.h"

namespace fenceline {
namespace {

constexpr std::size_t kChunkSize = std::size_t{1} << 20;
constexpr std::size_t kMaxPendingChunkCount = 8;
/// The text of a chunk and its parsed rows, as a multiple of the former.
constexpr std::size_t kParsingMemoryFactor = 3;
/// Bounds what the constant defaults add to a batch, which the size of the input does not.
constexpr std::size_t kMaxDefaultsSize = std::size_t{16} << 20;
/// For a volatile default whose type has no fixed size.
constexpr std::size_t kExpectedVolatileSize = 1024;

/// The padding of char(n) makes rows longer than their input.
std::size_t choose_chunk_size(std::span<const ResultColumn> columns) {
  constexpr std::size_t kUsualRowSize = 64;
  std::size_t padding_size = 0;
  for (const ResultColumn& column : columns)
    padding_size += column.type.id == TypeId::kBpchar ? column.type.max_length : 0;
  return std::max(kChunkSize / (1 + padding_size / kUsualRowSize), kUsualRowSize);
}

/// Evaluates the default of an integer `column`, which is nextval() of `sequence_name`.
Task<Result<ColumnVector>> generate_column(const StatementContext& context,
                                           const ColumnDefinition& column,
                                           const std::string& sequence_name,
                                           std::size_t row_count) {
  CO_ASSIGN_OR_RETURN(const AccessedSequence sequence,
                      co_await resolve_sequence(context, sequence_name));
  if (column.identity == IdentityKind::kNone)
    CO_RETURN_IF_ERROR(sequence.check_any_privilege(kUsagePrivilege | kUpdatePrivilege));
  CO_ASSIGN_OR_RETURN(ColumnVector values, co_await generate_values(context, sequence, row_count));
  for (const std::int64_t value : values.integers) {
    if ((column.type.id == TypeId::kInteger && !std::in_range<std::int32_t>(value)) ||
        (column.type.id == TypeId::kSmallint && !std::in_range<std::int16_t>(value)))
      co_return make_error(ErrorCode::kNumericValueOutOfRange, "{} out of range", column.type);
  }
  co_return values;
}

}  // namespace

CopyInput::CopyInput(StatementContext context, const StatementPlanner& planner,
                     const Runtime& runtime)
    : context_(std::move(context)), planner_(planner), runtime_(runtime) {}

CopyInput::~CopyInput() = default;

Task<Status> CopyInput::start(const CopyStatement& statement, std::string_view partition_name) {
  table_name_ = statement.table.name;
  CO_ASSIGN_OR_RETURN(TableState table, co_await lock_table(context_, statement.table,
                                                            kInsertPrivilege, kRowChangeLock));
  definition_ = table.version->definition;
  if (!partition_name.empty()) {
    CO_ASSIGN_OR_RETURN(definition_, define_partition_table(*table.version, partition_name));
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ResultColumn> columns, select_columns(statement));
  CO_ASSIGN_OR_RETURN(CopyFormat format,
                      make_copy_format(statement, columns, context_.settings->format_options));
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (const auto field_index = sources_[index].field_index) {
      format.columns[*field_index].is_nullable = definition_->columns[index].is_nullable;
    }
  }
  // The rows of a dump have no byte order mark, and U+FEFF is not escaped.
  format.keeps_byte_order_mark =
      format.encoding == CopyEncoding::kText && is_restore_session(*context_.settings);
  format_ = std::make_shared<const CopyFormat>(std::move(format));
  chunk_size_ = choose_chunk_size(columns);
  splitter_.emplace(*format_, chunk_size_);
  CO_RETURN_IF_ERROR(co_await check_defaults(table.entry.name));
  CO_RETURN_IF_ERROR(co_await evaluate_defaults());
  references_ = std::make_unique<ReferenceRecorder>(*context_.transaction, table);
  changes_ = std::make_unique<RowChanges>(*context_.transaction, std::move(table), false);
  co_return Status();
}

Result<std::vector<ResultColumn>> CopyInput::select_columns(const CopyStatement& statement) {
  ASSIGN_OR_RETURN(const std::vector<std::size_t> indexes,
                   resolve_copy_columns(statement, *definition_));
  sources_.resize(definition_->columns.size());
  std::vector<ResultColumn> columns;
  for (const std::size_t index : indexes) {
    sources_[index].field_index = columns.size();
    columns.push_back({definition_->columns[index].name, definition_->columns[index].type});
  }
  return columns;
}

Task<Status> CopyInput::check_defaults(const QualifiedName& table) const {
  std::vector<std::string_view> values;
  bool needs_check = false;
  for (const auto& [column, source] : std::views::zip(definition_->columns, sources_)) {
    const bool has_literal = column.get_default().find_first_of("'$") != std::string::npos;
    const bool is_checked = has_literal && !source.field_index;
    needs_check |= is_checked;
    values.emplace_back(
        is_checked || column.is_generated() || column.identity != IdentityKind::kNone ? "DEFAULT"
                                                                                      : "NULL");
  }
  if (!needs_check) co_return Status();
  const std::string sql =
      fmt::format("INSERT INTO {}.{} VALUES ({})", quote_identifier(table.schema),
                  quote_identifier(table.name), fmt::join(values, ", "));
  CO_RETURN_IF_ERROR(co_await planner_.plan_query(sql, {}, context_));
  co_return Status();
}

Task<Status> CopyInput::evaluate_defaults() {
  std::vector<std::string_view> volatile_defaults;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const ColumnDefinition& column = definition_->columns[index];
    if (sources_[index].field_index) continue;
    if (is_volatile_expression(column.get_default())) {
      if (describe_type(column.type.id).size < 0) row_defaults_size_ += kExpectedVolatileSize;
      volatile_defaults.emplace_back(column.get_default());
      continue;
    }
    sources_[index].default_value = Value();
    if (column.get_default().empty()) continue;
    CO_ASSIGN_OR_RETURN(
        sources_[index].default_value,
        co_await planner_.evaluate_constant(column.get_default(), column.type, context_));
    if (const auto* bytes = std::get_if<std::string>(&*sources_[index].default_value))
      row_defaults_size_ += bytes->size();
  }
  evaluates_single_rows_ = reads_advanced_sequence(volatile_defaults);
  co_return Status();
}

Task<Status> CopyInput::write_data(std::string_view data) {
  // Slicing bounds the size of a chunk, whatever the size of the client's messages.
  while (!data.empty()) {
    const std::string_view slice = data.substr(0, chunk_size_);
    data.remove_prefix(slice.size());
    CO_ASSIGN_OR_RETURN(std::optional<std::string> chunk, splitter_->append_data(slice));
    CO_RETURN_IF_ERROR(splitter_memory_.resize(splitter_->get_memory_size()));
    if (chunk) CO_RETURN_IF_ERROR(co_await start_parsing(*std::move(chunk)));
  }
  co_return Status();
}

Task<Status> CopyInput::finish() {
  CO_ASSIGN_OR_RETURN(std::string chunk, splitter_->finish());
  CO_RETURN_IF_ERROR(co_await start_parsing(std::move(chunk)));
  while (!pending_chunks_.empty()) CO_RETURN_IF_ERROR(co_await insert_oldest_chunk());
  CO_RETURN_IF_ERROR(co_await changes_->finish());
  co_return co_await references_->finish();
}

Task<Status> CopyInput::start_parsing(std::string chunk) {
  const std::size_t max_pending_count =
      std::min(kMaxPendingChunkCount, runtime_.get_compute_thread_count());
  const std::size_t memory_size = chunk.size() * kParsingMemoryFactor;
  // One chunk at a time suffices, so the memory of any further one is optional.
  MemoryReservation optional_memory("COPY input", MemoryPriority::kOptional);
  while (!pending_chunks_.empty() &&
         (pending_chunks_.size() > max_pending_count || !optional_memory.resize(memory_size))) {
    CO_RETURN_IF_ERROR(co_await insert_oldest_chunk());
  }
  PendingChunk pending{pending_chunks_.empty() ? MemoryReservation("COPY input")
                                               : std::move(optional_memory)};
  CO_RETURN_IF_ERROR(pending.memory.resize(memory_size));
  asio::post(runtime_.get_compute_executor(),
             [format = format_, chunk = std::move(chunk),
              is_first = std::exchange(is_first_chunk_, false), result = pending.rows] {
               result.set(call_without_exceptions([&]() -> Result<std::shared_ptr<ParsedChunk>> {
                 return std::make_shared<ParsedChunk>(parse_chunk(*format, chunk, is_first));
               }));
             });
  pending_chunks_.push_back(std::move(pending));
  co_return Status();
}

Task<Status> CopyInput::insert_oldest_chunk() {
  CO_RETURN_IF_ERROR(context_.check_interrupts());
  CO_ASSIGN_OR_RETURN(const auto chunk, co_await pending_chunks_.front().rows.wait());
  pending_chunks_.pop_front();
  if (has_end_marker_) {
    // PostgreSQL ignores text after the end marker, and refuses binary data after it.
    const bool is_empty = chunk->row_count == 0 && !chunk->error && !chunk->is_end_of_data;
    if (format_->encoding != CopyEncoding::kBinary || is_empty) co_return Status();
    co_return make_error(ErrorCode::kBadCopyFileFormat, "received copy data after EOF marker");
  }
  if (chunk->error) co_return std::unexpected(locate_error(*std::move(chunk->error)));
  has_end_marker_ = chunk->is_end_of_data;
  line_count_ += chunk->line_count;
  row_count_ += chunk->row_count;
  const std::size_t max_row_count = kMaxDefaultsSize / (row_defaults_size_ + 1) + 1;
  for (std::size_t offset = 0; offset < chunk->row_count; offset += max_row_count) {
    const std::size_t row_count = std::min(max_row_count, chunk->row_count - offset);
    CO_ASSIGN_OR_RETURN(RowBatch rows, co_await complete_rows(*chunk, offset, row_count));
    CO_RETURN_IF_ERROR(co_await check_new_rows(context_, table_name_, definition_, rows));
    CO_RETURN_IF_ERROR(co_await references_->record_insertions(rows));
    CO_RETURN_IF_ERROR(co_await changes_->insert_rows(std::move(rows)));
  }
  co_return Status();
}

Task<Status> CopyInput::append_volatile_defaults(std::vector<ColumnVector>& columns,
                                                 std::size_t row_count) const {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (sources_[index].field_index || sources_[index].default_value) continue;
    const ColumnDefinition& column = definition_->columns[index];
    ColumnVector values(column.type.get_physical_type());
    if (const auto name = parse_nextval_call(column.get_default());
        name && is_integer_type(column.type.id)) {
      CO_ASSIGN_OR_RETURN(values, co_await generate_column(context_, column, *name, row_count));
    } else {
      CO_ASSIGN_OR_RETURN(values, co_await planner_.evaluate_for_rows(
                                      column.get_default(), column.type, row_count, context_));
    }
    CO_RETURN_IF_ERROR(check_batch_size(columns[index].bytes.size() + values.bytes.size()));
    if (columns[index].size() == 0) {
      columns[index] = std::move(values);
    } else {
      columns[index].append_range(values, 0, row_count);
    }
  }
  co_return Status();
}

Task<Result<RowBatch>> CopyInput::complete_rows(ParsedChunk& chunk, std::size_t offset,
                                                std::size_t row_count) const {
  std::vector<ColumnVector> columns;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const ColumnDefinition& column = definition_->columns[index];
    const ColumnSource& source = sources_[index];
    ColumnVector& values = columns.emplace_back(column.type.get_physical_type());
    if (source.field_index && row_count == chunk.row_count) {
      values = std::move(chunk.columns[*source.field_index]);
    } else if (source.field_index) {
      values.append_range(chunk.columns[*source.field_index], offset, row_count);
    } else if (source.default_value) {
      for (std::size_t row = 0; row < row_count; ++row) values.append_value(*source.default_value);
    }
  }
  const std::size_t step = evaluates_single_rows_ ? 1 : row_count;
  for (std::size_t row = 0; row < row_count; row += step) {
    CO_RETURN_IF_ERROR(context_.check_interrupts());
    CO_RETURN_IF_ERROR(co_await append_volatile_defaults(columns, step));
  }
  RowBatch rows = make_row_batch(std::move(columns));
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const ColumnDefinition& column = definition_->columns[index];
    if (!column.is_generated()) continue;
    const std::string expression = format_generation(*definition_, column);
    CO_ASSIGN_OR_RETURN(
        ColumnVector values,
        co_await planner_.compute_column(expression, column.type, definition_, rows, context_));
    rows.columns[index] = std::make_shared<const ColumnVector>(std::move(values));
  }
  co_return rows;
}

Error CopyInput::locate_error(ChunkError error) const {
  std::string location = fmt::format("COPY {}, line {}", table_name_, line_count_ + error.line);
  if (!error.column.empty()) location += fmt::format(", column {}", error.column);
  error.error.detail += (error.error.detail.empty() ? "" : "\n") + location;
  return std::move(error.error);
}

}  // namespace fenceline
