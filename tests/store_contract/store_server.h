#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "object_store/s3_store.h"
#include "support/temporary_directory.h"

namespace fenceline {

enum class StoreProgram : std::uint8_t { kEmulator, kMinio };

/// An S3 server process on a free loopback port, with an empty bucket and no listing delay.
class StoreServer {
 public:
  explicit StoreServer(StoreProgram program);
  ~StoreServer();

  std::unique_ptr<ObjectStore> create_client(const std::string& store_url = "s3://fenceline/db",
                                             const std::string& access_key = "candidate",
                                             const std::string& secret_key = "candidate-secret");

  /// Calls the emulator's admin API.
  nlohmann::json call_admin(const std::string& method, const std::string& path,
                            std::string body = {});

 private:
  struct Process;

  Result<HttpResponse> send_request(const std::string& method, const std::string& path,
                                    std::string body);

  TemporaryDirectory directory_;
  std::unique_ptr<Process> process_;
  std::string endpoint_;
  EventLoop loop_{"admin"};
  std::unique_ptr<HttpTransport> transport_;
};

/// Blocking calls to `store_`, which the derived fixture sets.
class BlockingStoreClient {
 protected:
  static RequestOptions make_options(Duration timeout = std::chrono::seconds(60)) {
    return {RequestClass::kLog, make_deadline(timeout)};
  }

  template <typename T>
  T run_task(Task<T> task) {
    return block_on(loop_.get_executor(), std::move(task));
  }

  Result<EntityTag> write_object(const std::string& key, std::string value,
                                 const WriteCondition& condition = {}) {
    return run_task(
        store_->write_object(key, SharedBytes(std::move(value)), condition, make_options()));
  }

  Result<std::string> read_object(const std::string& key, RequestOptions options = make_options()) {
    ASSIGN_OR_RETURN(const ObjectContent content, run_task(store_->read_object(key, options)));
    return std::string(content.bytes.get_view());
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix = "",
                                             const std::string& start_after = "") {
    ASSIGN_OR_RETURN(const auto objects,
                     run_task(store_->list_objects(prefix, start_after, make_options())));
    std::vector<std::string> keys;
    for (const ListedObject& object : objects) keys.push_back(object.key);
    return keys;
  }

  EventLoop loop_{"test"};
  std::unique_ptr<ObjectStore> store_;
};

}  // namespace fenceline
