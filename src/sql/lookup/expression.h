#pragma once

#include <functional>
#include <memory_resource>
#include <optional>

#include "catalog/lookup_reader.h"
#include "sql/dialect/binder/bound_tree.h"
#include "sql/dialect/functions/scalar_kernel.h"
#include "sql/lookup/datum.h"

namespace fenceline::lookup {

using dialect::Bound;
using dialect::BoundKind;
using dialect::SourceId;

/// The row of one source, which extends the rows of the sources before it. The columns of a source
/// that is absent from the chain are NULL.
struct Row {
  const Row* previous = nullptr;
  SourceId source = 0;
  /// A stored row is the row `index` of `columns`. A computed row has `values`.
  std::uint32_t index = 0;
  const std::shared_ptr<const ColumnVector>* columns = nullptr;
  const Datum* values = nullptr;
};

/// `row` and the result may be null.
inline const Row* find_source(const Row* row, SourceId source) {
  while (row != nullptr && row->source != source) row = row->previous;
  return row;
}

/// What the expressions of one execution read, and the memory of their results.
class Evaluation {
 public:
  explicit Evaluation(const StatementContext& statement) : context(statement) {}

  /// Counts memory that the execution reserves before it next yields.
  void count_memory(std::size_t size) {
    decline_unless((usage.memory_size += size) <= kMaxMemorySize);
  }
  /// The elements are uninitialized, and valid for the lifetime of this object.
  template <typename T>
  std::span<T> allocate(std::size_t count) {
    count_memory(count * sizeof(T));
    return {static_cast<T*>(arena_.allocate(count * sizeof(T), alignof(T))), count};
  }
  const Row* add_row(const Row& row) { return std::construct_at(allocate<Row>(1).data(), row); }
  Datum copy_bytes(std::string_view first, std::string_view second = {});
  /// Like `to_datum`, but the result does not refer to `value`, which may be an array.
  Datum copy_value(const Value& value, const DataType& type);
  const ExecutionSettings& get_settings();

  const StatementContext& context;
  /// The parameters, and then the values of `StatementPlan::constants`.
  std::span<Datum> constants;
  LookupUsage usage;
  /// The expression nodes, or work of similar time, since the execution last read the clock.
  std::size_t work_count = 0;

 private:
  static constexpr std::size_t kMaxMemorySize = 64 << 20;

  /// Uninitialized. It holds all values of a usual lookup.
  alignas(Datum) std::array<std::byte, 2048> first_block_;
  std::pmr::monotonic_buffer_resource arena_{first_block_.data(), first_block_.size()};
  std::optional<ExecutionSettings> settings_;
};

struct Expression {
  using Function = std::function<Datum(const Row*, Evaluation&)>;

  /// Throws `SqlException`.
  [[gnu::always_inline]] Datum evaluate(const Row* row, Evaluation& evaluation) const {
    ++evaluation.work_count;
    if (function) return function(row, evaluation);
    row = find_source(row, source);
    if (row == nullptr) return {};
    return is_stored ? load_datum(*row->columns[position], row->index, scale)
                     : row->values[position];
  }

  /// If empty, the expression is the column at `position` of `source`.
  Function function;
  SourceId source = 0;
  std::uint32_t position = 0;
  bool is_stored = false;
  std::uint8_t scale = 0;
};

/// Compiles the operators and functions of an expression. Every method may decline.
class ExpressionCompiler {
 public:
  Expression compile_expression(Bound bound);
  std::vector<Expression> compile_list(std::span<const Bound> list);

  /// An estimate of the memory of all results.
  std::size_t memory_size = 0;

 protected:
  /// Appends to `constants` each subexpression that an execution evaluates only once.
  ExpressionCompiler(std::size_t parameter_count, std::vector<Expression>& constants)
      : parameter_count_(parameter_count), constants_(constants) {}
  ~ExpressionCompiler() = default;

  /// Compiles a node that reads a source: a column, a subquery, an aggregate or a window call.
  virtual Expression compile_reference(Bound bound) = 0;

 private:
  Expression compile_node(Bound bound);
  Expression::Function compile_quantifier(Bound bound);

  std::size_t parameter_count_;
  std::vector<Expression>& constants_;
};

inline bool is_constant(Bound bound) {
  return !bound->flags.is_variable && !bound->flags.has_subquery;
}
/// Returns the date or timestamp of `date_trunc('month', value)`, or of its cast to date; or null.
Bound match_month(Bound bound);
/// Removes the casts that change no Datum.
Bound strip_identity_casts(Bound bound);

/// Compile a kCast, or a kCall or kGenericCall, whose arguments are compiled.
Expression::Function compile_cast(const DataType& source, const DataType& target,
                                  Expression argument);
Expression::Function compile_call(Bound call, std::vector<Expression> arguments);

/// Returns a function that is NULL if `argument` is, and otherwise `apply(value, evaluation)`.
Expression::Function make_strict(Expression argument, auto apply) {
  return [argument = std::move(argument), apply](const Row* row, Evaluation& evaluation) {
    const Datum value = argument.evaluate(row, evaluation);
    return value.is_null() ? value : apply(value, evaluation);
  };
}

/// The same for two arguments.
Expression::Function make_strict(std::vector<Expression> arguments, auto apply) {
  return [arguments = std::move(arguments), apply](const Row* row, Evaluation& evaluation) {
    const Datum left = arguments[0].evaluate(row, evaluation);
    const Datum right = arguments[1].evaluate(row, evaluation);
    return left.is_null() || right.is_null() ? Datum() : apply(left, right, evaluation);
  };
}

}  // namespace fenceline::lookup
