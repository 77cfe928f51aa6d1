#include "server/redescribed_types.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <mutex>
#include <utility>

#include "schema/binary_format.h"

namespace fenceline {
namespace {

/// About 8 MiB.
constexpr std::size_t kMaxFormatCount = 100'000;

struct BinaryFormat {
  explicit BinaryFormat(const DataType& type) : oid(get_binary_format_oid(type)) {
    constexpr std::size_t kNumericHeaderSize = 8;
    if (type.is_array || oid != get_type_oid(type)) return;
    if (const int size = describe_type(type.id).size; size > 0) min_size = max_size = size;
    if (type.id == TypeId::kNumeric) min_size = kNumericHeaderSize;
  }

  bool admits_size(std::size_t size) const { return size >= min_size && size <= max_size; }
  bool is_confusable_with(const BinaryFormat& other) const {
    return oid != other.oid && min_size <= other.max_size && other.min_size <= max_size;
  }
  friend bool operator==(const BinaryFormat&, const BinaryFormat&) = default;

  std::uint32_t oid;
  std::size_t min_size = 0;
  std::size_t max_size = std::numeric_limits<std::size_t>::max();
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
  std::vector<std::pair<std::size_t, std::vector<BinaryFormat>>> changes;
  std::size_t format_count = registry.format_count;
  for (std::size_t index = 0; index < statement.parameter_types.size(); ++index) {
    const DataType& former_type = statement.parameter_types[index];
    const DataType& current_type = current.parameter_types[index];
    if (get_type_oid(former_type) == get_type_oid(current_type)) continue;
    auto& [key, formats] = changes.emplace_back();
    key = hash_parameter(text_hash, index);
    if (const auto entry = registry.formats.find(key); entry != registry.formats.end())
      formats = entry->second;
    for (const BinaryFormat& format : {BinaryFormat(former_type), BinaryFormat(current_type)}) {
      if (std::ranges::contains(formats, format)) continue;
      const auto is_confusable = std::bind_front(&BinaryFormat::is_confusable_with, format);
      if (std::ranges::any_of(formats, is_confusable) || ++format_count > kMaxFormatCount)
        return false;
      formats.push_back(format);
    }
  }
  for (auto& [key, formats] : changes) registry.formats[key] = std::move(formats);
  registry.format_count = format_count;
  return true;
}

bool can_have_other_type(const PreparedStatement& statement, std::size_t index,
                         const DataType& current_type, std::size_t size) {
  const DataType& parsed_type = statement.parameter_types[index];
  const bool is_outdated = get_type_oid(parsed_type) != get_type_oid(current_type);
  const BinaryFormat current(current_type);
  if (!is_outdated && current.admits_size(size)) return false;
  const std::size_t key = hash_parameter(absl::HashOf(statement.sql), index);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  const auto entry = registry.formats.find(key);
  if (entry == registry.formats.end()) return is_outdated;
  return !std::ranges::contains(entry->second, current) || !current.admits_size(size) ||
         BinaryFormat(parsed_type).is_confusable_with(current);
}

}  // namespace fenceline
