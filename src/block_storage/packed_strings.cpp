#include "block_storage/packed_strings.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>

#include "common/compression.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

using Strings = std::span<const std::string_view>;

/// The first byte of a list's text is one of these, or else the size of its alphabet.
constexpr std::uint8_t kPlainText = 0;
constexpr std::uint8_t kCompressedText = 255;
/// Zstandard makes a lookup decode the text of the whole page. It is tried only on more than this
/// many bytes in all, and must save an eighth.
constexpr std::size_t kMinCompressedSize = 384;
/// Nor is it tried on values of up to this many digits, which rarely shrink.
constexpr std::size_t kMaxNumberLength = 20;

void append_text(std::string& output, std::string_view text, std::size_t value_count) {
  std::array<std::uint8_t, 256> codes{};
  for (const char byte : text) codes[static_cast<std::uint8_t>(byte)] = 1;
  std::array<char, 256> alphabet;
  std::size_t alphabet_size = 0;
  for (std::size_t byte = 0; byte < codes.size() && !text.empty(); ++byte) {
    alphabet[alphabet_size] = static_cast<char>(byte);
    alphabet_size += std::exchange(codes[byte], static_cast<std::uint8_t>(alphabet_size));
  }
  const auto width = static_cast<unsigned>(std::bit_width(std::max(alphabet_size, 2UZ) - 1));
  const std::size_t size = std::min(text.size(), alphabet_size + (text.size() * width + 7) / 8);
  if (size > kMinCompressedSize && (width > 4 || text.size() > value_count * kMaxNumberLength)) {
    if (const std::string frame = compress_bytes(text); frame.size() < size - size / 8) {
      output.push_back(static_cast<char>(kCompressedText));
      return append_sized_bytes(output, frame);
    }
  }
  if (size >= text.size() - text.size() / 16) {
    output.push_back(kPlainText);
    output.append(text);
    return;
  }
  output.push_back(static_cast<char>(alphabet_size));
  output.append(alphabet.data(), alphabet_size);
  // Eight codes fill whole bytes, so the remaining ones continue the same array.
  const auto get_code = [&codes, bytes = text.data()](std::size_t index) -> std::uint64_t {
    return codes[static_cast<std::uint8_t>(bytes[index])];
  };
  append_bits(output, text.size() / 8, 8 * width, [get_code, width](std::size_t group) {
    std::uint64_t word = 0;
#pragma GCC unroll 8
    for (std::size_t index = 8; index > 0; --index)
      word = word << width | get_code(8 * group + index - 1);
    return word;
  });
  append_bits(output, text.size() % 8, width,
              [&](std::size_t index) { return get_code(text.size() / 8 * 8 + index); });
}

/// Appends the common prefix of `values`, their remaining lengths, and their remaining text.
void append_list(std::string& output, Strings values) {
  std::string_view prefix = values.empty() ? "" : values.front();
  std::size_t size = 0;
  for (const std::string_view value : values) {
    if (!prefix.empty()) prefix = {prefix.begin(), std::ranges::mismatch(prefix, value).in1};
    size += value.size();
  }
  append_sized_bytes(output, prefix);
  PageArray<std::int64_t> lengths;
  std::string text(size - prefix.size() * values.size(), '\0');
  char* next = text.data();
  for (std::size_t index = 0; index < values.size(); ++index) {
    lengths[index] = static_cast<std::int64_t>(values[index].size() - prefix.size());
    next = std::ranges::copy(values[index].substr(prefix.size()), next).out;
  }
  append_frame(output, {lengths.data(), values.size()});
  append_text(output, text, values.size());
}

/// Reads the result of `append_list`.
class ListReader {
 public:
  ListReader(ByteReader& input, std::size_t count)
      : prefix_(input.read_bytes(input.read_varint())) {
    const FrameReader lengths(input, count);
    const auto get_length = [&](std::size_t index) {
      return std::min<std::size_t>(lengths.get_value(index), kMaxPackedTextSize + 1);
    };
    std::size_t size = 0;
    if (lengths.is_constant()) {
      fixed_length_ = get_length(0);
      size = *fixed_length_ * count;
    } else {
      offsets_[0] = 0;
      for (std::size_t index = 0; index < count; ++index)
        offsets_[index + 1] = static_cast<std::uint32_t>(size += get_length(index));
    }
    if (size > kMaxPackedTextSize) throw MalformedInput("the text exceeds its size limit");
    read_text(input, size);
  }
  ListReader(const ListReader&) = delete;

  std::size_t get_size(std::size_t index) const {
    return prefix_.size() + get_offset(index + 1) - get_offset(index);
  }

  /// Writes `get_size(index)` bytes, and returns their end.
  char* copy_value(std::size_t index, char* output) const {
    output = std::ranges::copy(prefix_, output).out;
    const std::size_t end = get_offset(index + 1);
    std::size_t offset = get_offset(index);
    const unsigned width = codes_.get_width();
    if (width == 0) return std::ranges::copy(text_.substr(offset, end - offset), output).out;
    const unsigned mask = (1U << width) - 1;
    for (; offset < end; offset += 8) {
      std::uint64_t word = codes_.load_word(offset);
      for (std::size_t count = std::min(end - offset, 8UZ); count > 0; --count, word >>= width)
        *output++ = alphabet_[static_cast<std::uint8_t>(word & mask)];
    }
    return output;
  }

 private:
  std::size_t get_offset(std::size_t index) const {
    return fixed_length_ ? *fixed_length_ * index : offsets_[index];
  }

  void read_text(ByteReader& input, std::size_t size) {
    const auto header = input.read_value<std::uint8_t>();
    if (header == kPlainText) {
      text_ = input.read_bytes(size);
    } else if (header == kCompressedText) {
      decompressed_ = decompress_bytes(input.read_bytes(input.read_varint()), size);
      if (!decompressed_) throw MalformedInput("the text is not a Zstandard frame of its size");
      text_ = *decompressed_;
    } else {
      alphabet_.fill(0);
      std::ranges::copy(input.read_bytes(header), alphabet_.begin());
      codes_ = BitArray(input, size, std::bit_width(std::max<unsigned>(header, 2) - 1));
    }
  }

  std::string_view prefix_;
  /// `offsets_` is unused if this is set.
  std::optional<std::size_t> fixed_length_;
  std::array<std::uint32_t, kMaxPackedRowCount + 1> offsets_;
  /// Either `text_` is used, or `codes_` with `alphabet_`.
  std::optional<std::string> decompressed_;
  std::string_view text_;
  BitArray codes_;
  std::array<char, 256> alphabet_;
};

/// Returns `value` without its last word or number.
std::string_view find_head(std::string_view value) {
  const auto is_alphanumeric = [](char byte) {
    return absl::ascii_isalnum(static_cast<unsigned char>(byte));
  };
  return {value.begin(), std::find_if_not(value.rbegin(), value.rend(), is_alphanumeric).base()};
}

Strings list_entries(Strings values, const RowMapping& mapping,
                     std::vector<std::string_view>& entries) {
  entries.resize(mapping.entry_count);
  for (std::size_t entry = 0; entry < entries.size(); ++entry)
    entries[entry] = values[mapping.first_rows[entry]];
  return entries;
}

void append_entries(std::string& output, Strings entries) {
  std::vector<std::string_view> parts(entries.size());
  std::ranges::transform(entries, parts.begin(), find_head);
  RowMapping heads;
  // The common prefix of the list covers a single head.
  if (!heads.find_distinct(Strings(parts), parts.size() / 4, absl::Hash<std::string_view>()) ||
      heads.entry_count < 2) {
    output.push_back(0);
    return append_list(output, entries);
  }
  append_varint(output, heads.entry_count);
  append_frame(output, {heads.codes.data(), entries.size()});
  std::vector<std::string_view> distinct_heads;
  append_list(output, list_entries(parts, heads, distinct_heads));
  for (std::size_t entry = 0; entry < entries.size(); ++entry)
    parts[entry] = entries[entry].substr(parts[entry].size());
  append_list(output, parts);
}

}  // namespace

void append_strings(std::string& output, Strings values) {
  RowMapping mapping;
  mapping.entry_count = values.size();
  if (!RowMapping::starts_without_runs(values)) mapping.find_runs(values);
  if (mapping.entry_count > values.size() / 8) {
    RowMapping dictionary;
    if (dictionary.find_distinct(values, mapping.entry_count / 2, absl::Hash<std::string_view>())) {
      mapping = dictionary;
    } else if (mapping.entry_count > values.size() * 7 / 8) {
      mapping.kind = RowMapping::Kind::kIdentity;
    }
  }
  mapping.append_mapping(output, values.size());
  std::vector<std::string_view> entries;
  const bool is_mapped = mapping.kind != RowMapping::Kind::kIdentity;
  append_entries(output, is_mapped ? list_entries(values, mapping, entries) : values);
}

void read_strings(ByteReader& input, std::size_t row_count, RowRange rows, ColumnVector& column) {
  PageArray<std::uint16_t> entries;
  const std::size_t entry_count = read_mapping(input, row_count, rows, entries);
  const std::size_t head_count = input.read_varint();
  if (head_count > entry_count) throw MalformedInput("a column has more heads than entries");
  FrameReader head_codes;
  std::optional<ListReader> heads;
  if (head_count > 0) {
    head_codes = FrameReader(input, entry_count);
    heads.emplace(input, head_count);
  }
  const ListReader tails(input, entry_count);

  const std::size_t start = column.bytes.size();
  column.offsets.resize(column.offsets.size() + rows.size());
  const std::span<std::uint32_t> offsets = std::span(column.offsets).last(rows.size() + 1);
  std::size_t size = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (heads) {
      const std::uint64_t head = head_codes.get_value(entries[index]);
      if (head >= head_count) throw MalformedInput("a code exceeds the heads");
      size += heads->get_size(head);
    }
    size += tails.get_size(entries[index]);
    offsets[index + 1] = static_cast<std::uint32_t>(start + size);
  }
  if (size > kMaxPackedTextSize || start + size > std::numeric_limits<std::uint32_t>::max())
    throw MalformedInput("the rows' text exceeds its size limit");
  column.bytes.resize(start + size);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    char* next = column.bytes.data() + offsets[index];
    if (index > 0 && entries[index] == entries[index - 1]) {
      std::copy(column.bytes.data() + offsets[index - 1], next, next);
      continue;
    }
    if (heads) next = heads->copy_value(head_codes.get_value(entries[index]), next);
    tails.copy_value(entries[index], next);
  }
}

}  // namespace fenceline
