#pragma once

#include <absl/functional/function_ref.h>

#include "schema/column_vector.h"
#include "sql/query/replaced_counters.h"
#include "sql/query/sequence_allocator.h"
#include "sql/query/statement_context.h"
#include "sql/query/table_name.h"

/// How statements name and use sequences.
namespace fenceline {

/// A handle to the values of currval() and lastval() in one session. Thread-safe.
class SessionSequences {
 public:
  /// `allocator` is null on a replica.
  explicit SessionSequences(SequenceAllocator* allocator) : allocator_(allocator) {}

  SequenceAllocator* find_allocator() const { return allocator_; }

  /// `is_generated` is false for setval(), which does not select the sequence of lastval().
  void record_value(TableId sequence, std::int64_t value, bool is_generated);
  std::optional<std::int64_t> find_value(TableId sequence) const;
  std::map<TableId, std::int64_t> list_values() const;
  /// The sequence of lastval().
  TableId get_last_sequence() const;
  void discard_values();

  /// Those of the open transaction.
  std::shared_ptr<ReplacedCounters> get_replaced_counters() const;
  /// Follows the end of a `Transaction`. A query thread that outlives it keeps the former object.
  void reset_replaced_counters();

  /// Returns another handle to the same values, for one run of a statement.
  std::shared_ptr<SessionSequences> begin_run() const;
  /// For a result of `begin_run`, undoes its calls of `record_value`. It also ignores later ones,
  /// because a query thread can outlive its run.
  void discard_run();

 private:
  struct Values {
    std::mutex mutex;
    std::map<TableId, std::int64_t> by_sequence;
    TableId last_sequence;
    std::shared_ptr<ReplacedCounters> replaced_counters;
  };

  /// What a run has replaced.
  struct Run {
    std::map<TableId, std::optional<std::int64_t>> values;
    std::optional<TableId> last_sequence;
    bool is_discarded = false;
  };

  SequenceAllocator* const allocator_;
  std::shared_ptr<Values> values_ = std::make_shared<Values>();
  /// Requires the mutex of `values_`.
  std::optional<Run> run_;
};

/// Errors: kReadOnlyTransaction, naming `function`.
[[nodiscard]] Result<SequenceAllocator*> get_allocator(const StatementContext& context,
                                                       std::string_view function);

/// A sequence, and what the statement may do with it.
struct AccessedSequence : NamedSequence {
  /// Errors: kInsufficientPrivilege unless one of `accepted` is among `privileges`.
  [[nodiscard]] Status check_any_privilege(std::uint8_t accepted) const;

  std::uint8_t privileges = 0;
};

/// `definition` may be null. Errors: kWrongObjectType.
[[nodiscard]] Result<AccessedSequence> access_sequence(const StatementContext& context, TableId id,
                                                       const std::string& name,
                                                       const TableDefinition* definition);

/// `text` is a name as in SQL. Errors: kSyntaxError; kUndefinedTable; kWrongObjectType.
Task<Result<AccessedSequence>> resolve_sequence(const StatementContext& context,
                                                std::string_view text);

/// Whether lastval() may return a value of the sequence `id`.
/// Errors: kObjectNotInPrerequisiteState if that does not exist; kInsufficientPrivilege.
Task<Status> check_last_sequence(const StatementContext& context, TableId id);

/// A rollback does not return a counter to its position, so values would repeat after an
/// uncommitted ALTER SEQUENCE has moved it backward. Without `sequence`, it checks all sequences.
/// Errors: kFeatureNotSupported.
[[nodiscard]] Status check_committed_direction(const StatementContext& context,
                                               const NamedSequence* sequence);

/// On a server other than the primary, this is the end of the reserved range.
Task<Result<SequencePosition>> read_position(const StatementContext& context,
                                             const SequenceDefinition& sequence);

/// Commits `position`, which is within the bounds of `sequence`.
Task<Status> store_position(const StatementContext& context, const NamedSequence& sequence,
                            SequencePosition position);

/// Returns the result of `row_count` calls of nextval().
Task<Result<ColumnVector>> generate_values(const StatementContext& context,
                                           const NamedSequence& sequence, std::size_t row_count);

[[nodiscard]] Result<TableName> parse_relation_name(std::string_view text);
std::string quote_qualified_name(const QualifiedName& name);

/// `name` is a name as in SQL.
std::string make_nextval_call(std::string_view name);
/// The inverse. Returns nothing for any other expression.
std::optional<std::string> parse_nextval_call(std::string_view expression);

/// Replaces the name in each call such as `nextval('name')` in `expression`, and casts it to
/// regclass. A stored default has the results of `quote_qualified_name` there.
std::string replace_sequence_names(std::string_view expression,
                                   absl::FunctionRef<std::string(const std::string&)> replace);
std::vector<std::string> list_sequence_names(std::string_view expression);

}  // namespace fenceline
