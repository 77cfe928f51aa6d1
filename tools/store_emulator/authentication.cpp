#include "store_emulator/authentication.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "common/cryptography.h"

namespace fenceline::emulator {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kPayloadHashHeader = "x-amz-content-sha256";

std::string compute_sha256_hex(std::string_view bytes) {
  return absl::BytesToHexString(compute_sha256(bytes));
}

std::string build_canonical_request(const HttpRequest& request, const RequestTarget& target,
                                    std::string_view signed_headers) {
  using boost::urls::encode;
  using boost::urls::unreserved_chars;
  const auto append_parameter = [](std::string* output, const auto& parameter) {
    absl::StrAppend(output, encode(parameter.first, unreserved_chars), "=",
                    encode(parameter.second, unreserved_chars));
  };
  std::string text = absl::StrCat(std::string_view(request.method_string()), "\n",
                                  encode(target.path, unreserved_chars + '/'), "\n",
                                  absl::StrJoin(target.parameters, "&", append_parameter), "\n");
  for (const std::string_view name : absl::StrSplit(signed_headers, ';')) {
    std::string value(request[name]);
    absl::RemoveExtraAsciiWhitespace(&value);
    absl::StrAppend(&text, name, ":", value, "\n");
  }
  absl::StrAppend(&text, "\n", signed_headers, "\n", std::string_view(request[kPayloadHashHeader]));
  return text;
}

const std::string& get_signing_key(const Account& account, std::string_view scope) {
  struct CachedKey {
    std::string scope;
    std::string key;
  };
  thread_local std::map<std::string, CachedKey> keys_by_secret;
  CachedKey& cached = keys_by_secret[account.secret_key];
  if (cached.key.empty() || cached.scope != scope) {
    cached = {std::string(scope), "AWS4" + account.secret_key};
    for (const std::string_view part : absl::StrSplit(scope, '/')) {
      cached.key = compute_hmac_sha256(cached.key, part);
    }
  }
  return cached.key;
}

S3Result<void> verify_body(const HttpRequest& request) {
  const std::string_view payload_hash = request[kPayloadHashHeader];
  if (payload_hash != "UNSIGNED-PAYLOAD" && payload_hash != compute_sha256_hex(request.body())) {
    return make_s3_error(http::status::bad_request, "XAmzContentSHA256Mismatch",
                         "x-amz-content-sha256 is neither UNSIGNED-PAYLOAD nor the body's hash");
  }
  const std::string_view md5 = request["Content-MD5"];
  if (!md5.empty() && md5 != absl::Base64Escape(compute_md5(request.body()))) {
    return make_s3_error(http::status::bad_request, "BadDigest",
                         "Content-MD5 does not match the body");
  }
  return {};
}

}  // namespace

Authorization parse_authorization(const HttpRequest& request) {
  Authorization authorization;
  std::string_view header = request[http::field::authorization];
  if (!absl::ConsumePrefix(&header, kAlgorithm)) return authorization;
  for (std::string_view field : absl::StrSplit(header, absl::ByAnyChar(", "))) {
    if (absl::ConsumePrefix(&field, "Credential=")) {
      const std::pair<std::string_view, std::string_view> parts =
          absl::StrSplit(field, absl::MaxSplits('/', 1));
      std::tie(authorization.access_key, authorization.scope) = parts;
    } else if (absl::ConsumePrefix(&field, "SignedHeaders=")) {
      authorization.signed_headers = field;
    } else if (absl::ConsumePrefix(&field, "Signature=")) {
      authorization.signature = field;
    }
  }
  return authorization;
}

const Account* find_account(const std::vector<Account>& accounts, std::string_view access_key) {
  for (const Account& account : accounts) {
    std::string_view suffix = access_key;
    if (absl::ConsumePrefix(&suffix, account.access_key) && (suffix.empty() || suffix[0] == '-')) {
      return &account;
    }
  }
  return nullptr;
}

S3Result<void> verify_request(const HttpRequest& request, const RequestTarget& target,
                              const Authorization& authorization, const Account& account) {
  const std::string canonical_request =
      build_canonical_request(request, target, authorization.signed_headers);
  const std::string string_to_sign =
      absl::StrCat(kAlgorithm, "\n", std::string_view(request["x-amz-date"]), "\n",
                   authorization.scope, "\n", compute_sha256_hex(canonical_request));
  const std::string signature = absl::BytesToHexString(
      compute_hmac_sha256(get_signing_key(account, authorization.scope), string_to_sign));
  if (!are_secrets_equal(signature, authorization.signature)) {
    return make_s3_error(
        http::status::forbidden, "SignatureDoesNotMatch",
        "the signature does not match the canonical request:\n" + canonical_request);
  }
  return verify_body(request);
}

}  // namespace fenceline::emulator
