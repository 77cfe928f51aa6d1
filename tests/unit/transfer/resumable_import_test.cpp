#include "transfer/resumable_import.h"

#include <gmock/gmock.h>

#include <ranges>

namespace fenceline::transfer {
namespace {

using testing::ElementsAre;

/// Returns the file counts of the batches. Each directory has `file_count` files of 1 GiB.
std::vector<std::size_t> count_batch_files(const std::vector<std::string>& directories,
                                           int file_count, std::uint64_t max_gibibytes,
                                           std::size_t job_count) {
  std::vector<ObjectInput> objects;
  for (const std::string& directory : directories) {
    for (int index = 0; index < file_count; ++index)
      objects.push_back({InputFile::open_remote(fmt::format("s3://bucket/{}/{}", directory, index),
                                                1 << 30, {})});
  }
  std::vector<std::size_t> counts;
  for (const auto batch : divide_into_batches(objects, max_gibibytes << 30, job_count))
    counts.push_back(batch.size());
  return counts;
}

TEST(ResumableImport, divides_a_directory_only_for_the_size_limit_or_for_idle_jobs) {
  EXPECT_THAT(count_batch_files({"a", "b"}, 5, 32, 2), ElementsAre(5, 5));
  EXPECT_THAT(count_batch_files({"a", "b"}, 5, 3, 2), ElementsAre(3, 2, 3, 2));
  EXPECT_THAT(count_batch_files({"a"}, 2, 0, 1), ElementsAre(1, 1));
  EXPECT_THAT(count_batch_files({"a"}, 6, 32, 3), ElementsAre(2, 2, 2));
  EXPECT_THAT(count_batch_files({"month=1"}, 6, 32, 3), ElementsAre(6));
  EXPECT_THAT(count_batch_files({"a"}, 1000, 1000, 1), ElementsAre(750, 250));
}

}  // namespace
}  // namespace fenceline::transfer
