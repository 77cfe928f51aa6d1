#include "log/database_identity.h"

#include "common/byte_order.h"
#include "common/cryptography.h"
#include "log/log_format.h"

namespace fenceline {

DatabaseIdentity generate_identity() {
  return {IncarnationId{load_big_endian<std::uint64_t>(generate_random_bytes(8).data())},
          generate_random_bytes(32)};
}

SharedBytes encode_identity(const DatabaseIdentity& identity) {
  proto::DatabaseIdentity message;
  message.set_incarnation(identity.incarnation.value);
  message.set_peer_secret(identity.peer_secret);
  return encode_log_object(message);
}

Task<Result<DatabaseIdentity>> load_identity(ObjectReader& reader, ObjectWriter* writer) {
  const std::string key(kIdentityKey);
  const RequestOptions options{RequestClass::kLog, make_deadline(std::chrono::seconds(10))};
  Result<ObjectContent> content = co_await reader.read_object(key, options);
  if (!content && content.error().code == ErrorCode::kNotFound && writer != nullptr) {
    // Whoever wins the race, the next read returns the winner's identity.
    const WriteCondition condition{.must_be_absent = true};
    std::ignore = co_await writer->write_object(key, encode_identity(generate_identity()),
                                                condition, options);
    content = co_await reader.read_object(key, options);
  }
  CO_ASSIGN_OR_RETURN(const ObjectContent stored, std::move(content));
  CO_ASSIGN_OR_RETURN(const auto message, decode_log_object<proto::DatabaseIdentity>(stored.bytes));
  co_return DatabaseIdentity{IncarnationId{message.incarnation()}, message.peer_secret()};
}

}  // namespace fenceline
