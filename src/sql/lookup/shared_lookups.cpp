#include "sql/lookup/shared_lookups.h"

#include <algorithm>
#include <mutex>

#include "common/record_codec.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"

namespace fenceline::lookup {
namespace {

/// A larger statement or lookup would displace the definitions of many tables.
constexpr std::size_t kMaxSharedSize = 64 << 10;

/// Names no object. Its kind selects the catalog cache.
Extent make_cache_extent() {
  Extent extent{};
  extent.object.kind = ObjectKind::kTableVersion;
  return extent;
}

/// The cache replaces a value only with a larger one, so a new lookup replaces an outdated one
/// within it.
struct LookupSlot {
  std::size_t get_memory_size() const { return capacity; }

  /// The size that the cache counts, which bounds that of `lookup`.
  std::size_t capacity = 0;
  mutable std::shared_ptr<const CompiledLookup> lookup;
  std::unique_ptr<std::mutex> mutex = std::make_unique<std::mutex>();
};

bool has_same_definition(const StatementContext& context, const TableDependency& table) {
  const Result<const TableEntry*> entry = resolve_table(context, table.name);
  // A partition in an earlier schema may hide the table.
  if (!entry || (*entry)->id != table.id || !list_possible_parents(context, table.name).empty())
    return false;
  const auto version = find_loaded_version(context, **entry);
  return version &&
         (version->definition == table.definition || *version->definition == *table.definition);
}

}  // namespace

std::size_t CompiledLookup::get_memory_size() const {
  return sizeof(*this) + sql.size() + plan.memory_size + tables.size() * sizeof(TableDependency) +
         (parameter_types.size() + declared_types.size()) * sizeof(DataType) +
         columns.size() * sizeof(ResultColumn);
}

SharedLookupEntry::SharedLookupEntry(MemoryTier& memory, std::string_view sql,
                                     std::span<const DataType> declared_types,
                                     const StatementContext& context)
    : memory_(memory), context_(context) {
  // A transaction that writes may see definitions that never commit.
  if (sql.size() > kMaxSharedSize || !sql.contains('$') || context.transaction != nullptr ||
      context.checked_rows || context.past_tables) {
    return;
  }
  append_sized_bytes(key_, sql);
  append_sized_bytes(key_, context.authorization->role_name);
  append_sized_bytes(key_, context.settings->time_zone_name);
  append_varint(key_, declared_types.size());
  for (const DataType& type : declared_types) append_sized_bytes(key_, fmt::to_string(type));
  for (const std::string& schema : context.settings->search_path) append_sized_bytes(key_, schema);
}

std::shared_ptr<const CompiledLookup> SharedLookupEntry::find_lookup() const {
  if (key_.empty()) return nullptr;
  const auto slot = memory_.find_derived<LookupSlot>(make_cache_extent(), key_);
  if (!slot) return nullptr;
  std::unique_lock lock(*slot->mutex);
  std::shared_ptr<const CompiledLookup> lookup = slot->lookup;
  lock.unlock();
  const bool is_valid = lookup->format_options == context_.settings->format_options &&
                        std::ranges::all_of(lookup->tables, [&](const TableDependency& table) {
                          return has_same_definition(context_, table);
                        });
  return is_valid ? lookup : nullptr;
}

void SharedLookupEntry::store_lookup(const std::shared_ptr<const CompiledLookup>& lookup) const {
  const std::size_t size = lookup->get_memory_size();
  if (key_.empty() || lookup->parameter_types.empty() || size > kMaxSharedSize) return;
  const auto slot = memory_.find_derived<LookupSlot>(make_cache_extent(), key_);
  if (slot && size <= slot->capacity) {
    const std::scoped_lock lock(*slot->mutex);
    slot->lookup = lookup;
  } else {
    memory_.insert_derived(make_cache_extent(), key_, LookupSlot{size, lookup});
  }
}

}  // namespace fenceline::lookup
