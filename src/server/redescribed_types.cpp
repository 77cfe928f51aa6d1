#include "server/redescribed_types.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <mutex>
#include <ranges>

#include "schema/binary_format.h"

namespace fenceline {
namespace {

/// Of the signatures of narrow statements, and separately of wide ones, such as multi-row INSERTs.
constexpr std::size_t kMaxRegistrySize = 8 << 20;
/// A recorded statement can exceed that by this much, so that a full registry follows migrations.
constexpr std::size_t kReservedSize = 2 << 20;
constexpr std::size_t kMaxNarrowParameterCount = 64;
/// The estimated size of a `Signature` without its elements, including its slot in the registry.
constexpr std::size_t kSignatureOverhead = 128;

struct BinaryFormat {
  explicit BinaryFormat(const DataType& type) : oid(get_binary_format_oid(type)) {
    constexpr std::uint32_t kNumericHeaderSize = 8;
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
  std::uint32_t min_size = 0;
  std::uint32_t max_size = std::numeric_limits<std::uint32_t>::max();
};

/// The format of each parameter of a statement.
using Signature = std::vector<BinaryFormat>;

/// A statement has all its signatures here, or none. So no statement is added once it is full.
struct Registry {
  /// Returns false if `key` has no signatures afterwards.
  bool add_signature(std::size_t key, const PreparedStatement& statement) {
    Signature signature(statement.parameter_types.begin(), statement.parameter_types.end());
    if (std::ranges::contains(find_signatures(key), signature)) return true;
    std::size_t& memory_size =
        signature.size() > kMaxNarrowParameterCount ? wide_memory_size : narrow_memory_size;
    if (memory_size >= kMaxRegistrySize + (signatures.contains(key) ? kReservedSize : 0)) {
      signatures.erase(key);
      return false;
    }
    memory_size += kSignatureOverhead + signature.size() * sizeof(BinaryFormat);
    signatures[key].push_back(std::move(signature));
    return true;
  }

  std::span<const Signature> find_signatures(std::size_t key) const {
    const auto entry = signatures.find(key);
    return entry == signatures.end() ? std::span<const Signature>() : entry->second;
  }

  /// Whether parameter `index` of the statement `key` has had a format that satisfies `predicate`.
  bool has_format(std::size_t key, std::size_t index, const auto& predicate) const {
    return std::ranges::any_of(find_signatures(key), [&](const Signature& signature) {
      return index < signature.size() && predicate(signature[index]);
    });
  }

  bool has_confusable_format(std::size_t key, std::size_t index, const BinaryFormat& format) const {
    return has_format(key, index, std::bind_front(&BinaryFormat::is_confusable_with, format));
  }

  std::mutex mutex;
  /// By `hash_statement`.
  absl::flat_hash_map<std::size_t, std::vector<Signature>> signatures;
  std::size_t narrow_memory_size = 0;
  std::size_t wide_memory_size = 0;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

/// A pooler shares a statement between the clients that send the same text and declaration.
std::size_t hash_statement(const PreparedStatement& statement) {
  std::size_t hash = absl::HashOf(statement.sql);
  for (const auto [index, type] : std::views::enumerate(statement.declared_types)) {
    if (type.id != TypeId::kUnknown) hash = absl::HashOf(hash, index, get_type_oid(type));
  }
  return hash;
}

bool has_other_oid(const DataType& left, const DataType& right) {
  return get_type_oid(left) != get_type_oid(right);
}

}  // namespace

void record_parsed_types(const PreparedStatement& statement) {
  if (statement.declared_types == statement.parameter_types) return;
  const std::size_t key = hash_statement(statement);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.add_signature(key, statement);
}

bool record_redescribed_types(const PreparedStatement& statement,
                              const PreparedStatement& current) {
  const std::size_t key = hash_statement(statement);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  // The statement can also come from PREPARE.
  const bool is_recorded = registry.add_signature(key, statement);
  bool is_outdated = false;
  for (const auto [index, type] : std::views::enumerate(current.parameter_types)) {
    if (!has_other_oid(statement.parameter_types[index], type)) continue;
    if (!is_recorded || registry.has_confusable_format(key, index, BinaryFormat(type)))
      return false;
    is_outdated = true;
  }
  return !is_outdated || registry.add_signature(key, current);
}

bool can_have_other_type(const PreparedStatement& statement, std::size_t index,
                         const DataType& current_type, std::size_t size) {
  const DataType& parsed_type = statement.parameter_types[index];
  const bool is_outdated = has_other_oid(parsed_type, current_type);
  const BinaryFormat current(current_type);
  if (!is_outdated && current.admits_size(size)) return false;
  const std::size_t key = hash_statement(statement);
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (!is_outdated) {
    return registry.has_format(
        key, index, [&](const BinaryFormat& format) { return format.admits_size(size); });
  }
  return !current.admits_size(size) || BinaryFormat(parsed_type).is_confusable_with(current) ||
         !registry.has_format(key, index, std::bind_front(std::equal_to(), current)) ||
         registry.has_confusable_format(key, index, current);
}

}  // namespace fenceline
