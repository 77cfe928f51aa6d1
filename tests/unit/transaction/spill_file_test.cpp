#include "transaction/spill_file.h"

#include <algorithm>

#include "support/temporary_directory.h"
#include "support/value_generator.h"

namespace fenceline {
namespace {

TEST(SpillFile, round_trips_chunks_in_any_order_and_detects_wrong_bytes) {
  const TemporaryDirectory directory;
  check_property([&] {
    const std::unique_ptr<SpillFile> file = SpillFile::create(directory.get_path()).value();
    RC_ASSERT(std::filesystem::is_empty(directory.get_path()));
    auto chunks = draw_list(1, 4, [&] {
      const auto row_count = draw_integer<std::size_t>(20);
      const auto columns =
          draw_list(1, 3, [&] { return draw_column(draw_column_type(), row_count); });
      return std::pair(file->write_chunk(columns).value(), columns);
    });
    while (!chunks.empty()) {
      const auto entry = chunks.begin() + draw_integer(std::ssize(chunks));
      const auto& [chunk, columns] = *entry;
      const SpilledChunk shifted{chunk.offset + 1, chunk.size, chunk.checksum, chunk.frame_size};
      RC_ASSERT(!file->take_chunk(shifted).has_value());
      RC_ASSERT(std::ranges::equal(file->take_chunk(chunk).value(), columns, {}, list_values,
                                   list_values));
      chunks.erase(entry);
    }
  });
}

}  // namespace
}  // namespace fenceline
