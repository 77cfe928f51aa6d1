#include "sql/engine/partial/partial_requests.h"

#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>

#include "block_storage/block_reader.h"
#include "block_storage/page_decoder.h"
#include "common/cryptography.h"
#include "common/metrics.h"
#include "sql/dialect/sql_exception.h"
#include "sql/engine/duckdb_setup.h"
#include "sql/engine/partial/partial_messages.pb.h"

namespace fenceline {
namespace {

/// A result is cached if this many of its size fit in the memory cache.
constexpr std::uint64_t kExpectedResultCount = 256;
/// A result of up to this size is sent even if the column chunks are smaller.
constexpr std::size_t kSmallResultSize = 64 << 10;
constexpr std::size_t kMaxResultSize = 4 << 20;

/// An encoded proto::PartialReply that includes all row groups of its request.
struct CachedReply {
  std::size_t get_memory_size() const { return bytes.size(); }

  SharedBytes bytes;
};

/// `read` has a result. Throws.
RowBatch decode_row_group(const PartialPlan& plan, const proto::PartialRequest& request,
                          const ChunkRead& read) {
  const RowGroupPages pages = parse_pages(*read.result, read.chunks.size()).value();
  const std::uint32_t row_count = read.row_count;
  RowBatch batch{.row_count = row_count};
  std::size_t chunk_index = 0;
  for (const proto::PartialColumn& column : request.columns()) {
    const DataType& type = plan.column_types.at(batch.columns.size());
    batch.columns.push_back(std::make_shared<ColumnVector>(
        column.has_constant()
            ? repeat_value({.type = type}, decode_value(column.constant()), row_count)
            : get_or_throw(
                  decode_page_column(pages, chunk_index++, get_chunk_type(type), row_count))));
  }
  if (batch.columns.size() != plan.column_types.size())
    throw_error(ErrorCode::kCorruptData, "the request describes too few columns for its plan");
  return batch;
}

/// Throws.
proto::PartialReply evaluate_request(LocalReader& reader, duckdb::DuckDB& database,
                                     const proto::PartialRequest& request,
                                     const Interruption& interruption) {
  duckdb::Connection connection(database);
  duckdb::ClientContext& context = *connection.context;
  PartialPlan plan;
  context.RunFunctionInTransaction([&] { plan = decode_partial_plan(request.plan(), context); });
  set_execution_settings(context, plan.settings);
  PartialAggregator aggregator(plan, context);
  proto::PartialReply reply;
  std::uint64_t chunks_size = 0;
  for (const proto::ChunkSource& source : request.row_groups()) {
    get_or_throw(interruption.check());
    ChunkRead read = get_or_throw(decode_chunk_source(source));
    read_local_chunks(reader, {&read, 1});
    reply.add_is_included(read.result.has_value());
    if (!read.result) continue;
    chunks_size += read.get_chunks_size();
    aggregator.add_rows(decode_row_group(plan, request, read));
  }
  PartialResult result;
  aggregator.append_result(result);
  if (result.bytes.size() > std::clamp(chunks_size, kSmallResultSize, kMaxResultSize))
    throw_error(ErrorCode::kProgramLimitExceeded, "the result is larger than the column chunks");
  reply.set_result(std::move(result.bytes));
  return reply;
}

/// The asking server evaluates what this one does not, and reports any error of the expressions.
proto::PartialReply try_to_evaluate(LocalReader& reader, duckdb::DuckDB& database,
                                    const proto::PartialRequest& request, Deadline deadline) {
  const Interruption interruption{.deadline = deadline};
  AllocationGuard guard("a partial aggregate", &interruption);
  proto::PartialReply reply;
  try {
    if (guard.call_function(
            [&] { reply = evaluate_request(reader, database, request, interruption); }))
      return reply;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is handled as a refusal.
  }
  reply.Clear();
  reply.set_is_declined(true);
  return reply;
}

}  // namespace

Task<Result<std::optional<PartialAnswer>>> ask_for_partial_result(
    const CachePool& pool, MemberId owner, std::string_view plan,
    std::span<const std::optional<Value>> constants, std::vector<const ChunkRead*> inputs,
    ReadContext context) {
  static auto& byte_count = get_counter("fenceline_partial_result_bytes_total",
                                        "Bytes of partial aggregates received from owners");
  proto::PartialRequest request;
  request.set_plan(plan);
  for (const std::optional<Value>& constant : constants) {
    proto::PartialColumn& column = *request.add_columns();
    if (constant) encode_value(*constant, *column.mutable_constant());
  }
  for (const ChunkRead* read : inputs) encode_chunk_source(*read, *request.add_row_groups());
  PeerRequest message{PeerRequestKind::kPartialAggregate, std::move(context),
                      request.SerializeAsString()};
  const PeerReply bytes = co_await pool.ask_member(owner, std::move(message));
  proto::PartialReply reply;
  if (!bytes || !*bytes || !reply.ParseFromString(bytes->value().get_view()))
    co_return std::nullopt;
  if (reply.is_declined())
    co_return PartialAnswer{std::vector<bool>(inputs.size()), {}, /*is_declined=*/true};
  if (std::cmp_not_equal(reply.is_included_size(), inputs.size())) co_return std::nullopt;
  byte_count.Increment(static_cast<double>(bytes->value().size()));
  co_return PartialAnswer{{reply.is_included().begin(), reply.is_included().end()},
                          {std::move(*reply.mutable_result())}};
}

Result<SharedBytes> compute_partial_reply(ObjectCache& cache, duckdb::DuckDB& database,
                                          std::string_view body, Deadline deadline) {
  static auto& evaluation_count = get_counter("fenceline_partial_evaluations_total",
                                              "Partial aggregates computed for other servers");
  proto::PartialRequest request;
  if (!request.ParseFromString(body) || request.row_groups().empty())
    return make_error(ErrorCode::kCorruptData, "the partial request is malformed, or has no rows");
  ASSIGN_OR_RETURN(const ChunkRead first, decode_chunk_source(request.row_groups(0)));
  const std::string digest = compute_sha256(body);
  MemoryTier& memory = cache.get_memory();
  if (const auto cached = memory.find_derived<CachedReply>(first.extent, digest))
    return cached->bytes;

  const proto::PartialReply reply =
      try_to_evaluate(cache.get_local_reader(), database, request, deadline);
  const SharedBytes bytes(reply.SerializeAsString());
  if (std::ranges::contains(reply.is_included(), true)) evaluation_count.Increment();
  if (!reply.is_declined() && !std::ranges::contains(reply.is_included(), false) &&
      should_cache_result(memory, bytes.size())) {
    memory.insert_derived(first.extent, digest, CachedReply{bytes});
  }
  return bytes;
}

bool should_cache_result(const MemoryTier& memory, std::size_t size) {
  return size <= kMaxResultSize && memory.admits_scan(size * kExpectedResultCount);
}

}  // namespace fenceline
