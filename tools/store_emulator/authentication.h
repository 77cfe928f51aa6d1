#pragma once

#include "store_emulator/s3_request.h"

namespace fenceline::emulator {

struct Account {
  /// `<access_key>-NAME` is an alias with the same secret and permissions.
  std::string access_key;
  std::string secret_key;
  bool can_write = false;
};

/// The fields of a Signature Version 4 Authorization header. They refer to the request.
struct Authorization {
  std::string_view access_key;
  /// `DATE/REGION/s3/aws4_request`
  std::string_view scope;
  std::string_view signed_headers;
  std::string_view signature;
};

/// A missing field is empty.
Authorization parse_authorization(const HttpRequest& request);

/// Returns null if no account has `access_key`.
const Account* find_account(const std::vector<Account>& accounts, std::string_view access_key);

/// Verifies the signature, and the body against x-amz-content-sha256 and Content-MD5.
S3Result<void> verify_request(const HttpRequest& request, const RequestTarget& target,
                              const Authorization& authorization, const Account& account);

}  // namespace fenceline::emulator
