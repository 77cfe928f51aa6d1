#include "sql/session/copy_portal.h"

#include "sql/copy/copy_input.h"
#include "sql/copy/copy_output.h"
#include "sql/query/setting_values.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

/// Presents a portal as the source of COPY TO.
class PortalRows final : public RowStream {
 public:
  explicit PortalRows(std::shared_ptr<Portal> portal) : portal_(std::move(portal)) {}

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    return portal_->fetch_batch(Portal::kAllRows);
  }
  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  std::shared_ptr<Portal> portal_;
};

std::string make_source_query(const CopyStatement& copy) {
  if (!copy.query.empty()) return copy.query;
  const TableName& table = copy.table;
  return fmt::format("SELECT {} FROM {}{}",
                     copy.columns.empty() ? "*" : format_name_list(copy.columns),
                     table.schema.empty() ? "" : quote_identifier(table.schema) + ".",
                     quote_identifier(table.name));
}

class CopyPortal final : public SessionPortal, public CopyTransfer {
 public:
  CopyPortal(SessionState& session, std::shared_ptr<const PreparedStatement> statement,
             const CopyStatement& copy)
      : session_(session), statement_(std::move(statement)), copy_(copy) {}

  const std::vector<ResultColumn>& get_result_columns() const override { return kNoColumns; }

  Task<Result<std::optional<RowBatch>>> fetch_batch(std::size_t) override {
    if (std::exchange(has_started_, true)) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "a COPY portal cannot be run twice");
    }
    CO_RETURN_IF_ERROR(session_.transaction.check_not_failed());
    session_.resume_statement();
    Task<Status> start = copy_.is_input ? start_input() : start_output();
    CO_RETURN_IF_ERROR(co_await std::move(start));
    co_return std::nullopt;
  }

  CopyTransfer* get_copy_transfer() override { return input_ || output_ ? this : nullptr; }

  std::string get_command_tag(std::uint64_t) const override {
    return fmt::format("COPY {}", output_ ? output_->get_row_count() : input_row_count_);
  }

  CopyDirection get_direction() const override {
    return copy_.is_input ? CopyDirection::kIn : CopyDirection::kOut;
  }
  bool is_binary() const override { return get_format().encoding == CopyEncoding::kBinary; }
  std::size_t get_column_count() const override { return get_format().columns.size(); }

  Task<Status> write_data(std::string_view data) override {
    Status status = co_await input_->write_data(data);
    if (status) co_return status;
    co_return co_await session_.transaction.confirm_status(std::move(status));
  }

  Task<Status> finish_input() override {
    Status status = co_await input_->finish();
    CO_RETURN_IF_ERROR(co_await session_.transaction.confirm_status(std::move(status)));
    input_row_count_ = input_->get_row_count();
    input_.reset();
    writer_.reset();
    co_return Status();
  }

  Task<Result<bool>> read_messages(std::string& output) override {
    return output_->read_messages(output);
  }

 private:
  const CopyFormat& get_format() const {
    return input_ ? input_->get_format() : output_->get_format();
  }

  Task<Status> start_input() {
    constexpr std::string_view kCommand = "COPY FROM";
    CO_RETURN_IF_ERROR(session_.transaction.check_writable(kCommand));
    CO_ASSIGN_OR_RETURN(StatementContext context, co_await session_.make_context());
    CO_ASSIGN_OR_RETURN(writer_, session_.transaction.get_writer(kCommand));
    context.transaction = writer_.get();
    input_ = std::make_unique<CopyInput>(std::move(context), session_.planner,
                                         session_.services.runtime);
    co_return co_await input_->start(copy_);
  }

  Task<Status> start_output() {
    const std::string sql = make_source_query(copy_);
    CO_ASSIGN_OR_RETURN(std::shared_ptr<Portal> source,
                        co_await bind_nested_query(session_, sql, {}, {}));
    if (source->get_result_columns().empty()) {
      co_return make_error(ErrorCode::kFeatureNotSupported,
                           "COPY query must have a RETURNING clause");
    }
    CO_ASSIGN_OR_RETURN(CopyFormat format,
                        make_copy_format(copy_, source->get_result_columns(),
                                         session_.settings.get_current()->format_options));
    output_.emplace(std::move(format), source_.emplace(std::move(source)),
                    session_.services.runtime);
    co_return Status();
  }

  SessionState& session_;
  std::shared_ptr<const PreparedStatement> statement_;
  const CopyStatement& copy_;
  bool has_started_ = false;
  std::shared_ptr<Transaction> writer_;
  std::unique_ptr<CopyInput> input_;
  std::uint64_t input_row_count_ = 0;
  std::optional<PortalRows> source_;
  std::optional<CopyOutput> output_;
};

}  // namespace

std::shared_ptr<SessionPortal> make_copy_portal(SessionState& session,
                                                std::shared_ptr<const PreparedStatement> statement,
                                                const CopyStatement& copy) {
  return std::make_shared<CopyPortal>(session, std::move(statement), copy);
}

}  // namespace fenceline
