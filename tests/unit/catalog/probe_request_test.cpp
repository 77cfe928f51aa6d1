#include "catalog/probe_request.h"

#include <gtest/gtest.h>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

TEST(ProbeRequest, decodes_its_records_and_rejects_each_truncation) {
  const Extent directory{{{Epoch{1}, 2}, 3, ObjectKind::kIndex}, 400, 50, Checksum{6}};
  const std::string probe = encode_index_probe({7, {{directory, 8, 9}, {directory}}});
  const std::string request = encode_probe_request({probe, true, {10, {MemberId{11}}}});
  std::string reply;
  append_probe_locator(reply, {1, 2, "first", "last"});

  EXPECT_EQ(expect_ok(decode_index_probe(probe)).shards.at(0).directory, directory);
  EXPECT_EQ(encode_index_probe(expect_ok(decode_index_probe(probe))), probe);
  EXPECT_EQ(encode_probe_request(expect_ok(decode_probe_request(request))), request);
  RecordReader whole_reply(reply);
  EXPECT_EQ(expect_ok(read_probe_locator(whole_reply)).last, "last");

  for (std::size_t size = 0; size < probe.size(); ++size)
    EXPECT_FALSE(decode_index_probe(probe.substr(0, size))) << size;
  for (std::size_t size = 0; size < request.size(); ++size)
    EXPECT_FALSE(decode_probe_request(request.substr(0, size))) << size;
  for (std::size_t size = 0; size < reply.size(); ++size) {
    RecordReader truncated(std::string_view(reply).substr(0, size));
    EXPECT_FALSE(read_probe_locator(truncated)) << size;
  }
}

}  // namespace
}  // namespace fenceline
