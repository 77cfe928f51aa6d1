#include "store_emulator/segment_store.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "support/temporary_directory.h"

namespace fenceline::emulator {
namespace {

using Contents = std::map<std::string, std::string>;

constexpr std::uint64_t kSegmentSize = 4096;

class SegmentStoreTest : public testing::Test {
 protected:
  SegmentStoreTest() { reopen_store(); }

  void reopen_store() { store_.emplace(directory_, kSegmentSize); }

  void write_key(const std::string& key, const std::optional<std::string>& value) {
    block_on(loop_.get_executor(),
             store_->apply_mutations({{key, value, make_metadata(value.value_or(""))}}));
  }

  std::vector<std::string> list_keys(Duration listing_delay) const {
    std::vector<std::string> keys;
    store_->visit_objects("", listing_delay, [&](std::string_view key, const ObjectMetadata&) {
      keys.emplace_back(key);
      return true;
    });
    return keys;
  }

  Contents read_contents() const {
    Contents contents;
    for (const std::string& key : list_keys({})) {
      const ObjectHandle object = store_->find_object(key).value();
      contents[key] = object.read_range(0, object.record.metadata.size);
    }
    return contents;
  }

  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path directory_ = temporary_directory_.get_path();
  EventLoop loop_{"test"};
  std::optional<SegmentStore> store_;
};

TEST_F(SegmentStoreTest, keeps_contents_and_bounds_size_through_compaction_and_restarts) {
  std::mt19937 generator(1);
  Contents expected;
  for (int step = 1; step <= 400; ++step) {
    const std::string key = std::to_string(generator() % 20);
    if (generator() % 4 == 0) {
      expected.erase(key);
      write_key(key, std::nullopt);
    } else {
      write_key(key, expected[key] = std::string(generator() % 1000, 'a' + step % 26));
    }
    if (step % 50 == 0) reopen_store();
    ASSERT_EQ(read_contents(), expected) << "step=" << step;
  }
  store_.reset();
  // 30 segments were written; the live data fills at most 5.
  EXPECT_LE(std::distance(std::filesystem::directory_iterator(directory_), {}), 12);
}

TEST_F(SegmentStoreTest, discards_torn_last_record) {
  const std::filesystem::path path = directory_ / "0000000001.segment";
  write_key("first", "1");
  write_key("short", "22");
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  reopen_store();
  // The file has its new size, but the last sectors, or all of them, were not written.
  for (const std::uintmax_t written_size :
       {std::uintmax_t{512}, std::filesystem::file_size(path)}) {
    write_key("unwritten", std::string(1000, '3'));
    const std::uintmax_t size = std::filesystem::file_size(path);
    std::filesystem::resize_file(path, written_size);
    std::filesystem::resize_file(path, size);
    reopen_store();
  }
  write_key(std::string(1000, 'k'), "the file ends inside the key");
  std::filesystem::resize_file(path, 512);
  reopen_store();
  write_key("last", "4");
  reopen_store();
  EXPECT_EQ(read_contents(), (Contents{{"first", "1"}, {"last", "4"}}));
}

TEST_F(SegmentStoreTest, keeps_contents_or_refuses_to_open_after_any_bit_flip) {
  const std::filesystem::path path = directory_ / "0000000001.segment";
  write_key("deleted", "1");
  write_key("deleted", std::nullopt);
  write_key("middle", "2");
  const std::uintmax_t previous_size = std::filesystem::file_size(path);
  write_key("last", "3");
  // Like a torn append, the file ends at a sector boundary, with a zero-filled sector.
  const std::uintmax_t overhead_size = std::filesystem::file_size(path) - previous_size - 1;
  const std::string zeros(1024 - std::filesystem::file_size(path) - overhead_size, '\0');
  write_key("zero", zeros);
  const std::uintmax_t size = std::filesystem::file_size(path);
  ASSERT_EQ(size, 1024U);
  const auto flip_bits = [&](std::streamoff offset, int mask) {
    std::fstream file(path);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ mask));
  };
  for (std::streamoff offset = 0; std::cmp_less(offset, size); ++offset) {
    // 0x04 adds 1,024 to `key_size`, so that a key of a valid size ends beyond the file.
    for (const int mask : {0x01, 0x04, 0x80}) {
      SCOPED_TRACE(testing::Message() << "offset=" << offset << " mask=" << mask);
      store_.reset();
      flip_bits(offset, mask);
      try {
        reopen_store();
        ASSERT_EQ(read_contents(), (Contents{{"middle", "2"}, {"last", "3"}, {"zero", zeros}}));
      } catch (const std::system_error& error) {
        ASSERT_EQ(error.code(), std::errc::bad_message);
      }
      ASSERT_EQ(std::filesystem::file_size(path), size);
      flip_bits(offset, mask);
    }
  }
}

TEST_F(SegmentStoreTest, lists_earlier_state_with_delay) {
  write_key("deleted", "1");
  reopen_store();
  write_key("deleted", std::nullopt);
  write_key("created", "2");
  EXPECT_EQ(list_keys(SegmentStore::kMaximumListingDelay), std::vector<std::string>{"deleted"});
  EXPECT_EQ(list_keys({}), std::vector<std::string>{"created"});
}

}  // namespace
}  // namespace fenceline::emulator
