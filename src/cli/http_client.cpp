#include "cli/http_client.h"

#include <curl/curl.h>

#include <memory>

namespace fenceline {
namespace {

std::size_t append_to_body(char* data, std::size_t, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

}  // namespace

HttpReply send_http_request(const std::string& url) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(),
                                                                    curl_easy_cleanup);
  HttpReply reply;
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, 1000L);
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &reply.body);
  if (curl_easy_perform(request.get()) == CURLE_OK)
    curl_easy_getinfo(request.get(), CURLINFO_RESPONSE_CODE, &reply.status);
  return reply;
}

}  // namespace fenceline
