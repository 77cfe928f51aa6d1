#include "bench/month_end/month_export.h"

#include <absl/random/distributions.h>

#include "common/concurrency.h"

namespace fenceline::bench {

ExportRecord MonthExporter::export_month(Deadline deadline) {
  ExportRecord record{.start_time = Clock::now()};
  for (std::uint32_t table = 0; table < dataset_.get_parameters().table_count && record.status;
       ++table) {
    record.status = run_to_completion(export_table(table, deadline, record));
  }
  record.end_time = Clock::now();
  return record;
}

Task<Status> MonthExporter::export_table(std::uint32_t table, Deadline deadline,
                                         ExportRecord& record) {
  constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
  const Executor executor = co_await asio::this_coro::executor;
  const std::uint32_t partition = state_.get_end_partition(table) - 2;
  const Query query{QueryKind::kExport, table, partition, partition + 1};
  const std::string script = format_statement(dataset_, query);
  for (; Clock::now() < deadline; ++record.retry_count) {
    const auto replica = absl::Uniform<std::uint32_t>(random_, 0, cluster_.replica_dsns.size());
    Connection connection(executor, cluster_.replica_dsns[replica]);
    RowDigest digest;
    const auto add_row = [&](std::string_view row) { digest.add_rows(row); };
    const TimePoint send_time = Clock::now();
    const Status status =
        co_await connection.export_rows(script, add_row, silence_timeout_, deadline);
    if (status) {
      checker_.check_answer({query, replica, send_time, Clock::now()}, digest.format_row());
      record.row_count += digest.row_count;
    }
    if (status || !is_retryable(status.error())) co_return status;
    co_await sleep_for(kRetryDelay);
  }
  co_return make_error(ErrorCode::kTimeout, "the run ended before {} was exported",
                       dataset_.get_table_name(table));
}

}  // namespace fenceline::bench
