#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include "sql/query/system_table.h"

namespace fenceline {

class ActivityRegistry;
class Catalog;
class HistoryService;
class ObjectCache;
class QueryPlanner;
class ReplicationStatus;
class Runtime;
class SequenceAllocator;
class TableJobRunner;
class TransactionManager;

/// What all sessions of a server share. Everything outlives the sessions.
struct SessionServices {
  Catalog& catalog;
  ObjectCache& cache;
  /// Null on a replica.
  TransactionManager* transactions;
  ReplicationStatus& replication;
  QueryPlanner* planner;
  Runtime& runtime;
  std::filesystem::path spill_directory;
  /// Null on a replica.
  TableJobRunner* table_jobs = nullptr;
  /// Null on a replica.
  SequenceAllocator* sequences = nullptr;
  HistoryService* history = nullptr;
  std::shared_ptr<SystemDefinitionCache> system_cache = std::make_shared<SystemDefinitionCache>();
  /// Null outside a server.
  ActivityRegistry* activity = nullptr;
  /// The initial value of log_min_duration_statement.
  std::optional<std::chrono::milliseconds> min_logged_duration;
};

}  // namespace fenceline
