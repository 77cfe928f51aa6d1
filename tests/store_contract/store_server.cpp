#include "store_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/process/v2/environment.hpp>
#include <boost/process/v2/process.hpp>
#include <boost/process/v2/stdio.hpp>
#include <fstream>
#include <regex>

#include "support/result_matchers.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

namespace process = boost::process::v2;

StoreCredentials make_credentials(const std::string& access_key, const std::string& secret_key) {
  return {.access_key = access_key, .secret_key = secret_key, .region = "us-east-1"};
}

/// Both programs print their address once they listen.
std::string wait_for_endpoint(const std::filesystem::path& output_path) {
  const std::regex pattern(R"((127\.0\.0\.1:[1-9]\d*)\s)");
  std::string output;
  std::smatch match;
  wait_until([&] {
    std::getline(std::ifstream(output_path), output, '\0');
    return std::regex_search(output, match, pattern);
  });
  return "http://" + match.str(1);
}

}  // namespace

struct StoreServer::Process {
  Process(const char* path, const std::vector<std::string>& arguments,
          const std::vector<std::string>& environment, const std::filesystem::path& output_path) {
    const std::unique_ptr<FILE, int (*)(FILE*)> output(std::fopen(output_path.c_str(), "we"),
                                                       std::fclose);
    child.emplace(context, path, arguments,
                  process::process_stdio{nullptr, output.get(), output.get()},
                  process::process_environment(environment));
  }

  asio::io_context context;
  /// Its destructor kills the process.
  std::optional<process::process> child;
};

StoreServer::StoreServer(StoreProgram program)
    : transport_(create_curl_transport(make_credentials("candidate", "candidate-secret"),
                                       "127.0.0.1", resolve_host, 1)) {
  const std::string data_directory = directory_.get_path() / "data";
  const std::filesystem::path output_path = directory_.get_path() / "output";
  std::vector<std::string> environment = {"HOME=" + directory_.get_path().string()};
  if (program == StoreProgram::kEmulator) {
    const std::vector<std::string> arguments = {"--dir",       data_directory, "--listen",
                                                "127.0.0.1:0", "--profile",    "fast"};
    process_ =
        std::make_unique<Process>(FENCELINE_EMULATOR_PATH, arguments, environment, output_path);
  } else {
    const std::vector<std::string> arguments = {"server", data_directory, "--address",
                                                "127.0.0.1:0"};
    environment.insert(environment.end(),
                       {"MINIO_ROOT_USER=candidate", "MINIO_ROOT_PASSWORD=candidate-secret",
                        "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off"});
    process_ = std::make_unique<Process>(FENCELINE_MINIO_PATH, arguments, environment, output_path);
  }
  endpoint_ = wait_for_endpoint(output_path);
  wait_until(
      [&] { return send_request("PUT", "fenceline", "").value_or(HttpResponse()).status == 200; });
  if (program == StoreProgram::kEmulator) call_admin("PUT", "listing-delay", "0");
}

StoreServer::~StoreServer() = default;

std::unique_ptr<ObjectStore> StoreServer::create_client(const std::string& store_url,
                                                        const std::string& access_key,
                                                        const std::string& secret_key) {
  return expect_ok(
      create_s3_store({store_url, endpoint_}, make_credentials(access_key, secret_key), nullptr));
}

nlohmann::json StoreServer::call_admin(const std::string& method, const std::string& path,
                                       std::string body) {
  const HttpResponse response = expect_ok(send_request(method, "_admin/" + path, std::move(body)));
  EXPECT_EQ(response.status, 200) << response.body.get_view();
  return nlohmann::json::parse(response.body.get_view());
}

Result<HttpResponse> StoreServer::send_request(const std::string& method, const std::string& path,
                                               std::string body) {
  const HttpRequest request{method, endpoint_ + "/" + path, {}, SharedBytes(std::move(body))};
  return block_on(loop_.get_executor(), transport_->send_request(request));
}

}  // namespace fenceline
