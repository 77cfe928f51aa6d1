#include "server/redescribed_types.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <utility>

#include "schema/binary_format.h"

namespace fenceline {
namespace {

/// About 8 MiB.
constexpr std::size_t kMaxFormatCount = 100'000;

struct BinaryFormat {
  explicit BinaryFormat(const DataType& type)
      : oid(get_binary_format_oid(type)),
        size(type.is_array || oid != get_type_oid(type) ? -1 : describe_type(type.id).size) {}

  bool admits_size(std::size_t value_size) const {
    return size < 0 || std::cmp_equal(size, value_size);
  }
  friend bool operator==(const BinaryFormat&, const BinaryFormat&) = default;

  std::uint32_t oid;
  /// Negative if it varies.
  int size;
};

struct Registry {
  std::mutex mutex;
  /// By `hash_parameter`.
  absl::flat_hash_map<std::size_t, std::vector<BinaryFormat>> formats;
  std::size_t format_count = 0;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

std::size_t hash_parameter(std::size_t text_hash, std::size_t index) {
  return absl::HashOf(text_hash, index);
}

}  // namespace

bool record_redescribed_types(const PreparedStatement& statement,
                              const PreparedStatement& current) {
  const std::size_t text_hash = absl::HashOf(statement.sql);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  for (std::size_t index = 0; index < statement.parameter_types.size(); ++index) {
    const DataType& former_type = statement.parameter_types[index];
    const DataType& current_type = current.parameter_types[index];
    if (get_type_oid(former_type) == get_type_oid(current_type)) continue;
    if (registry.format_count >= kMaxFormatCount) return false;
    std::vector<BinaryFormat>& formats = registry.formats[hash_parameter(text_hash, index)];
    for (const BinaryFormat format : {BinaryFormat(former_type), BinaryFormat(current_type)}) {
      if (std::ranges::contains(formats, format)) continue;
      formats.push_back(format);
      ++registry.format_count;
    }
  }
  return true;
}

bool has_redescribed_type(const PreparedStatement& statement, std::size_t index,
                          const DataType& current_type, std::size_t size) {
  const BinaryFormat current(current_type);
  const auto is_ambiguous = [&](const BinaryFormat& format) {
    return format != current && format.admits_size(size);
  };
  const std::size_t key = hash_parameter(absl::HashOf(statement.sql), index);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto entry = registry.formats.find(key);
  return entry != registry.formats.end() && std::ranges::contains(entry->second, current) &&
         current.admits_size(size) && std::ranges::none_of(entry->second, is_ambiguous) &&
         !is_ambiguous(BinaryFormat(statement.parameter_types[index]));
}

}  // namespace fenceline
