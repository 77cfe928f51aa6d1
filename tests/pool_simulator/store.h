#pragma once

#include "common/object_reference.h"
#include "object_store/admitting_transport.h"
#include "pool_simulator/quota_check.h"

namespace fenceline::pool_simulator {

/// Every `index` names a block whose content follows from its key.
StoredObject make_block(std::uint32_t index);

/// One server's access to a faulty store, through the production retries and admission control.
class StoreClient final : public ObjectReader {
 public:
  explicit StoreClient(Environment& environment);

  void set_quota(const StoreQuota& quota);
  StoreUsage measure_usage() { return admission_.measure_usage(Clock::now()); }
  QuotaCheck& get_quota_check() { return quota_check_; }
  /// Fails every request for `duration`.
  void isolate_client(Duration duration) { isolation_end_time_ = make_deadline(duration); }
  std::uint64_t get_request_count() const { return request_count_; }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override;
  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override;

 private:
  class Transport;

  Environment& environment_;
  QuotaCheck quota_check_;
  AdmissionController admission_;
  std::unique_ptr<HttpTransport> transport_;
  TimePoint isolation_end_time_;
  std::uint64_t request_count_ = 0;
};

}  // namespace fenceline::pool_simulator
