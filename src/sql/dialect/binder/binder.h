#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <initializer_list>

#include "sql/dialect/binder/bound_tree.h"
#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {

using BoundList = absl::InlinedVector<Bound, 4>;

/// What all scopes of one statement share, and the constructors of its nodes.
///
/// While an expression is bound, NULL, a string literal and a parameter can have the type kUnknown.
/// The construct around each then coerces it.
struct Binder {
  /// Bounds the time and memory of binding. Throws kStatementTooComplex, or if interrupted.
  void add_cost(std::size_t cost);
  SourceId create_source() { return statement.source_count++; }

  /// Derives `flags` and `node_count` from those of the operands, and copies the arguments and the
  /// name into the arena. The flags that `node` already has stay set.
  Bound create_node(const BoundExpression& node);
  Bound create_node(BoundKind kind, const DataType& type, std::span<const Bound> arguments,
                    std::string_view name = {}) {
    return create_node({.kind = kind, .type = type, .name = name, .arguments = arguments});
  }
  Bound create_constant(const DataType& type, Value value, std::uint32_t position = 0);
  Bound create_column(SourceId source, std::size_t index, const DataType& type,
                      std::int32_t type_modifier = -1);
  /// Returns a node that differs from `node` at most in `field`.
  template <typename T>
  Bound copy_with(Bound node, T BoundExpression::* field, std::type_identity_t<T> value) {
    if (node->*field == value) return node;
    BoundExpression* copy = arena.create_object(*node);
    copy->*field = value;
    return copy;
  }
  Bound copy_with_modifier(Bound node, std::int32_t type_modifier) {
    return copy_with(node, &BoundExpression::type_modifier, type_modifier);
  }

  /// Returns `build(value)`, which may repeat its argument, with `value` evaluated only once.
  Bound evaluate_once(Bound value, absl::FunctionRef<Bound(Bound)> build);

  const BindingContext& context;
  BoundStatement& statement;
  /// Holds the syntax trees and the scopes, which the result does not refer to.
  Arena& scratch;
  Arena& arena = statement.arena;
  std::size_t volatile_call_count = 0;
  /// The name of the first column of each bound subquery in an expression.
  absl::flat_hash_map<const Query*, std::string_view> subquery_column_names;
  /// Set during a first pass, of which only the parameter types are kept. It binds every clause in
  /// PostgreSQL's order, since the first use of a parameter decides its type.
  bool is_inferring_parameters = false;
  /// The relations of that pass, so that each reference is resolved once.
  absl::flat_hash_map<std::pair<const FromItem*, RelationUse>, const Relation*> resolved_relations;
  /// The stored views whose queries are being bound, from the outermost.
  std::vector<const Relation*> open_views;
  /// The sum for the statement and `open_views`.
  std::size_t nesting_depth = 0;
  /// Null within a view, and without `BindingContext::records_names`.
  RecordedNames* names = nullptr;
};

TypeList get_types(std::span<const Bound> values);

inline bool is_null_literal(Bound value) {
  return value->kind == BoundKind::kConstant && is_unknown(value->type) && is_null(*value->value);
}

// coercion.cpp

/// Converts `value` to exactly `target`. Gives an untyped parameter its type.
/// Throws kCannotCoerce if `context` has no such cast, and kAmbiguousParameter if another use has
/// given the parameter a conflicting type since it was bound.
Bound coerce(Binder& binder, Bound value, const DataType& target,
             CastContext context = CastContext::kImplicit);
/// As `coerce`, but throws kDatatypeMismatch, which names the `construct` that `value` belongs to.
Bound coerce_argument(Binder& binder, Bound value, const DataType& target,
                      std::string_view construct);
/// Makes a `character` text, and unlike `coerce` keeps its trailing spaces. Returns any other
/// value.
Bound cast_with_padding(Binder& binder, Bound value);
/// Returns the string `value` as text without trailing spaces.
Bound remove_padding(Binder& binder, Bound value);
/// Gives an untyped parameter the type that another use has inferred since it was bound, if any.
Bound apply_inferred_type(Binder& binder, Bound value);
/// Makes a value text if it is still untyped.
Bound resolve_unknown(Binder& binder, Bound value);
/// As `resolve_unknown`, for a value that is sorted or grouped. Throws kUndefinedFunction for json.
Bound resolve_key(Binder& binder, Bound value);
/// Returns the type that holds each of `values`, which are the branches of `construct`, such as
/// "CASE", with the modifier that they share. Its name is empty.
ResultColumn choose_common_type(std::span<const Bound> values, std::string_view construct);
/// Converts `values` to the type of `choose_common_type`, and returns it.
ResultColumn unify_types(Binder& binder, std::span<Bound> values, std::string_view construct);

}  // namespace fenceline::dialect
