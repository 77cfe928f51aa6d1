#include "catalog/resident_pages.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

const PieceLayout kLayout{Checksum{7}, {{0, 1}, {2, 1}}, {{0, 1}}};

/// Row group `index` has 20 rows, whose keys start with the letter `index`.
Extent make_extent(std::uint64_t index) { return {{}, 100 * index, 100, Checksum{index << 8}}; }

std::string make_piece(std::initializer_list<char> letters) {
  PieceBuilder builder(kLayout);
  for (const char letter : letters) {
    builder.add_group(make_extent(letter - 'a'));
    for (const char digit : {'0', '5'})
      builder.add_page(std::string{letter, digit}, {10, true, {"first", "second"}});
  }
  return builder.encode_piece();
}

PieceDirectory parse_piece(std::string_view piece) {
  return PieceDirectory::parse_directory(piece, kLayout.compute_fingerprint()).value();
}

RowGroupRun make_run(char first, char last) {
  return {{.checksum = kLayout.file_checksum},
          {first, '0'},
          {last, '9'},
          20 * static_cast<std::uint64_t>(last - first + 1)};
}

/// Returns the lower keys of the pages that are found.
std::string find_pages(std::string_view piece, const RowGroupRun& run, const KeyRange& range) {
  const PieceDirectory directory = parse_piece(piece);
  const std::optional<RowRange> groups = find_run_groups(directory, run, range);
  if (!groups) return "miss";
  const PageRange pages = narrow_pages(
      directory,
      {directory.get_pages(groups->first).first, directory.get_pages(groups->end - 1).end}, range);
  std::string keys;
  for (std::size_t page = pages.first; page < pages.end; ++page)
    keys += directory.get_lower_key(page);
  return keys;
}

TEST(ResidentPagesTest, finds_only_the_pages_that_can_hold_the_keys) {
  const std::string piece = make_piece({'a', 'b', 'c'});
  EXPECT_EQ(find_pages(piece, make_run('a', 'c'), {"b5", "b6"}), "b5");
  EXPECT_EQ(find_pages(piece, make_run('a', 'c'), {"b4", "b5"}), "b0");
  EXPECT_EQ(find_pages(piece, make_run('a', 'c'), {"a7", "b51"}), "a5b0b5");
  EXPECT_EQ(find_pages(piece, make_run('a', 'c'), {"c1"}), "c0c5");
}

TEST(ResidentPagesTest, omits_row_groups_that_the_manifest_has_replaced) {
  const std::string piece = make_piece({'a', 'b', 'c'});
  EXPECT_EQ(find_pages(piece, make_run('b', 'b'), {}), "b0b5");
}

TEST(ResidentPagesTest, misses_unless_the_piece_holds_the_whole_run) {
  const std::string piece = make_piece({'b', 'd', 'e'});
  EXPECT_EQ(find_pages(piece, make_run('d', 'e'), {"e"}), "d5e0e5");
  for (const RowGroupRun& run :
       {make_run('a', 'b'), make_run('b', 'c'), make_run('c', 'c'), make_run('e', 'f')})
    EXPECT_EQ(find_pages(piece, run, {}), "miss") << run.first_key;
  RowGroupRun foreign = make_run('b', 'b');
  ++foreign.file.checksum.value;
  EXPECT_EQ(find_pages(piece, foreign, {}), "miss");
}

TEST(ResidentPagesTest, detects_every_changed_byte_and_every_truncation) {
  const std::string piece = make_piece({'a', 'b'});
  const auto is_intact = [](std::string_view bytes) {
    return verify_packed_piece(bytes, kLayout.compute_fingerprint(), std::array{make_extent(1)});
  };
  ASSERT_TRUE(is_intact(piece));
  EXPECT_FALSE(is_intact(make_piece({'a', 'c'})));
  for (std::size_t offset = 0; offset < piece.size(); ++offset) {
    std::string changed = piece;
    changed[offset] ^= 1;
    EXPECT_FALSE(is_intact(changed) || is_intact(piece.substr(0, offset))) << offset;
  }
}

TEST(ResidentPagesTest, rejects_an_intact_page_at_another_offset) {
  const std::string piece = make_piece({'a', 'b'});
  const PieceDirectory directory = parse_piece(piece);
  const std::string last_page = piece.substr(directory.get_page_offset(3));
  ColumnPages pages;
  for (std::size_t page = 0; page < 4; ++page)
    EXPECT_EQ(directory.verify_pages({page, page + 1}, last_page, std::array{1U}, pages),
              page == 3);
  EXPECT_EQ(pages.at(0).columns.at(0), "second");
}

}  // namespace
}  // namespace fenceline
