#include "common/envelope.h"

#include "common/object_reference.h"
#include "common/object_reference.pb.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

constexpr StoredFormat kFormat{"TEST", "test object"};
const ObjectReference kReference{{{Epoch{3}, 0xabc}, 17, ObjectKind::kBlock}, 99, Checksum{5}};

std::string encode_test_object(const StoredFormat& format) {
  proto::ObjectReference message;
  encode_reference(kReference, message);
  return encode_envelope(format, message);
}

TEST(Envelope, round_trips) {
  proto::ObjectReference message;
  expect_ok(decode_envelope(kFormat, encode_test_object(kFormat), message));
  EXPECT_EQ(expect_ok(decode_reference(message)), kReference);
}

TEST(Envelope, detects_each_changed_or_missing_byte) {
  const std::string bytes = encode_test_object(kFormat);
  proto::ObjectReference message;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_EQ(get_error_code(decode_envelope(kFormat, changed, message)), ErrorCode::kCorruptData);
    EXPECT_EQ(get_error_code(decode_envelope(kFormat, bytes.substr(0, index), message)),
              ErrorCode::kCorruptData);
  }
}

TEST(Envelope, refuses_unknown_version_by_name) {
  proto::ObjectReference message;
  const Status status = decode_envelope(kFormat, encode_test_object({"TEST", "", 2}), message);
  ASSERT_EQ(get_error_code(status), ErrorCode::kUnsupportedFormatVersion);
  EXPECT_TRUE(status.error().message.starts_with("test object has format_version=2"));
}

TEST(ObjectKey, parses_only_canonical_keys) {
  EXPECT_EQ(format_object_key(kReference.id), "objects/00000003/000000000abc/00000011.parquet");
  EXPECT_EQ(parse_object_key(format_object_key(kReference.id)), kReference.id);
  EXPECT_EQ(parse_object_key("objects/3/abc/11.parquet"), std::nullopt);
  EXPECT_EQ(parse_object_key("log/1"), std::nullopt);
}

}  // namespace
}  // namespace fenceline
