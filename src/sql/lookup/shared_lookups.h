#pragma once

#include "cache/memory_tier.h"
#include "sql/lookup/plan.h"

/// The compiled lookups that the sessions of a server share. Thread-safe.
///
/// Invariant: a session gets only the lookup that it would have compiled itself. The key has the
/// user and the settings that binding reads, and each use resolves the table names again in the
/// session's own snapshot, which may be older or newer than that of the compiling session. A lookup
/// grants nothing: each session checks the privileges of `tables`. See journal/shared-plans.md.
namespace fenceline::lookup {

/// Immutable. Any number of threads may execute it.
struct CompiledLookup {
  std::size_t get_memory_size() const;

  std::string sql;
  StatementPlan plan;
  std::vector<DataType> parameter_types;
  std::vector<TableDependency> tables;
  std::vector<ResultColumn> columns;
  /// Those with which its literals were parsed.
  FormatOptions format_options;
  /// The types with which it was bound. Binding it with the inferred ones could change its meaning.
  std::vector<DataType> declared_types;
};

/// The entry of the catalog cache for one statement. Its arguments must outlive it.
class SharedLookupEntry {
 public:
  SharedLookupEntry(MemoryTier& memory, std::string_view sql,
                    std::span<const DataType> declared_types, const StatementContext& context);

  /// Returns null unless the entry has a lookup that is valid in `context`.
  std::shared_ptr<const CompiledLookup> find_lookup() const;
  /// `lookup` was compiled in `context`, and replaces the entry's. Ignores one without parameters,
  /// because most literals never recur.
  void store_lookup(const std::shared_ptr<const CompiledLookup>& lookup) const;

 private:
  MemoryTier& memory_;
  const StatementContext& context_;
  /// Empty if the statement is not shared.
  std::string key_;
};

}  // namespace fenceline::lookup
