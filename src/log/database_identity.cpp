#include "log/database_identity.h"

#include <ranges>

#include "common/byte_order.h"
#include "common/cryptography.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

RequestOptions make_options() {
  return {RequestClass::kLog, make_deadline(std::chrono::seconds(10))};
}

bool is_absent(const Result<ObjectContent>& content) {
  return !content && content.error().code == ErrorCode::kNotFound;
}

}  // namespace

Task<Result<std::optional<std::string>>> find_database_key(ObjectReader& reader,
                                                           ObjectWriter& lister) {
  std::vector<std::string> keys{std::string(kLeaseKey), std::string(kCheckpointKey),
                                format_slot_key(0)};
  for (const std::string_view prefix : {kSlotPrefix, kSnapshotPrefix, kObjectPrefix}) {
    CO_ASSIGN_OR_RETURN(
        const auto objects,
        co_await lister.list_objects(std::string(prefix), "",
                                     {RequestClass::kLog, make_deadline(std::chrono::minutes(1))}));
    auto matches = std::views::filter(objects, [](const ListedObject& listed) {
      return parse_slot_index(listed.key) || parse_object_key(listed.key);
    });
    if (!matches.empty()) keys.insert(keys.end(), {matches.front().key, matches.back().key});
  }
  // A listing can include deleted objects. An interrupted deletion in key order leaves the last.
  for (const std::string& key : keys) {
    const Result<ObjectContent> content = co_await reader.read_object(key, make_options());
    if (content) co_return key;
    if (content.error().code != ErrorCode::kNotFound) co_return std::unexpected(content.error());
  }
  co_return std::nullopt;
}

DatabaseIdentity generate_identity() {
  return {IncarnationId{load_big_endian<std::uint64_t>(generate_random_bytes(8).data())},
          generate_random_bytes(32)};
}

SharedBytes encode_identity(const DatabaseIdentity& identity) {
  proto::DatabaseIdentity message;
  message.set_incarnation(identity.incarnation.value);
  message.set_peer_secret(identity.peer_secret);
  message.set_is_backup(identity.is_backup);
  return encode_log_object(message);
}

Result<DatabaseIdentity> decode_identity(const SharedBytes& bytes) {
  ASSIGN_OR_RETURN(const auto message, decode_log_object<proto::DatabaseIdentity>(bytes));
  return DatabaseIdentity{IncarnationId{message.incarnation()}, message.peer_secret(),
                          get_format_version(bytes.get_view()) < kFormatVersion,
                          message.is_backup()};
}

Task<Result<DatabaseIdentity>> load_identity(ObjectReader& reader, ObjectWriter* writer) {
  const std::string key(kIdentityKey);
  Result<ObjectContent> content = co_await reader.read_object(key, make_options());
  if (is_absent(content) && writer != nullptr) {
    CO_ASSIGN_OR_RETURN(const auto other_key, co_await find_database_key(reader, *writer));
    if (!other_key) {
      const WriteCondition condition{.must_be_absent = true};
      std::ignore = co_await writer->write_object(key, encode_identity(generate_identity()),
                                                  condition, make_options());
    }
    // Whoever wins the race, this read returns the winner's identity.
    content = co_await reader.read_object(key, make_options());
    if (is_absent(content) && other_key) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "the bucket has `{}` but lacks `identity`: complete the copy or the "
                           "restore, or use an empty prefix for a new database",
                           *other_key);
    }
  }
  CO_ASSIGN_OR_RETURN(const ObjectContent stored, std::move(content));
  co_return decode_identity(stored.bytes);
}

}  // namespace fenceline
