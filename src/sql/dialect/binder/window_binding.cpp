#include <algorithm>

#include "sql/dialect/binder/binding.h"

namespace fenceline::dialect {
namespace {

/// The clauses of a window, with those of the windows that it refers to.
struct WindowClauses {
  std::span<const Expression> partition_by;
  std::span<const SortItem> order_by;
  const WindowFrame* frame = nullptr;
};

WindowClauses resolve_window(const Window& window, std::span<const Window> definitions) {
  const WindowFrame* frame = window.frame ? &*window.frame : nullptr;
  if (window.base_name.empty()) return {window.partition_by, window.order_by, frame};
  const auto definition = std::ranges::find(definitions, window.base_name, &Window::name);
  if (definition == definitions.end())
    throw_error(ErrorCode::kUndefinedObject, "window \"{}\" does not exist", window.base_name);
  WindowClauses base = resolve_window(*definition, {definitions.begin(), definition});
  if (!window.partition_by.empty() || (!window.order_by.empty() && !base.order_by.empty()) ||
      (base.frame != nullptr && (window.frame || !window.order_by.empty()))) {
    throw_error(ErrorCode::kWindowingError, "cannot override a clause of window \"{}\"",
                window.base_name);
  }
  if (!window.order_by.empty()) base.order_by = window.order_by;
  if (frame != nullptr) base.frame = frame;
  return base;
}

/// Returns the type of the RANGE offsets from a sort key of type `key`.
DataType get_offset_type(const DataType& key) {
  using enum TypeId;
  if (is_integer(key)) return kBigintType;
  if (has_id(key, kNumeric)) return kNumericType;
  if (has_id(key, kReal) || has_id(key, kDouble)) return kDoubleType;
  if (has_id(key, kDate) || has_id(key, kTimestamp) || has_id(key, kTimestampTz))
    return {kInterval};
  throw_unsupported(fmt::format("RANGE with an offset on type {}", key));
}

Bound bind_offset(const FrameBound& bound, std::string_view unit, const BoundWindow& window,
                  Scope& scope) {
  if (bound.kind != FrameBoundKind::kPreceding && bound.kind != FrameBoundKind::kFollowing)
    return nullptr;
  const bool is_range = unit == "range";
  if (is_range && window.order_by.size() != 1) {
    throw_error(ErrorCode::kWindowingError,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  Bound offset = bind_in_clause(bound.offset, scope, Clause::kLimit);
  if (is_null_literal(offset))
    throw_error(ErrorCode::kNullValueNotAllowed, "frame offset must not be null");
  if (!is_range) return coerce_argument(scope.binder, offset, kBigintType, "ROWS");
  const DataType& key_type = window.order_by[0].expression->type;
  const DataType type = get_offset_type(key_type);
  if (is_unknown(offset->type) && is_integer(key_type))
    offset = coerce(scope.binder, offset, key_type);
  if (!can_cast(offset->type, type, CastContext::kImplicit)) {
    throw_unsupported(fmt::format("a RANGE offset of type {} on type {}", offset->type, key_type),
                      bound.offset.position);
  }
  return coerce(scope.binder, offset, type);
}

BoundWindow bind_window(const WindowClauses& clauses, Scope& scope) {
  BoundWindow window;
  // PostgreSQL analyzes ORDER BY first, which can give a parameter its type.
  window.order_by = bind_sort_items(clauses.order_by, scope);
  for (const Expression& key : clauses.partition_by)
    window.partition_by.push_back(resolve_key(scope.binder, bind_expression(key, scope)));
  if (clauses.frame == nullptr) return window;
  const WindowFrame& frame = *clauses.frame;
  if (frame.unit == "groups" && window.order_by.empty())
    throw_error(ErrorCode::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  Arena& arena = scope.binder.arena;
  window.frame = BoundFrame{arena.copy_text(frame.unit),
                            arena.copy_text(frame.exclusion),
                            frame.start.kind,
                            frame.end.kind,
                            bind_offset(frame.start, frame.unit, window, scope),
                            bind_offset(frame.end, frame.unit, window, scope)};
  return window;
}

}  // namespace

BoundWindow bind_over_clause(const Expression& call, const Window& syntax, Scope& scope) {
  if (scope.clause != Clause::kSelectList) {
    throw_error_at(
        call.position,
        scope.clause == Clause::kAggregate ? ErrorCode::kGroupingError : ErrorCode::kWindowingError,
        "window functions are not allowed in {}", scope.clause);
  }
  if (scope.binder.is_inferring_parameters) {
    scope.deferred_windows.push_back(&syntax);
    return {};
  }
  const ClauseGuard guard(scope, Clause::kWindow);
  return bind_window(resolve_window(syntax, scope.windows), scope);
}

void check_window_definitions(Scope& scope) {
  const ClauseGuard guard(scope, Clause::kWindow);
  for (std::size_t index = 0; index < scope.windows.size(); ++index) {
    const Window& definition = scope.windows[index];
    const std::span<const Window> preceding = scope.windows.first(index);
    scope.binder.add_cost(index);
    if (std::ranges::contains(preceding, definition.name, &Window::name))
      throw_error(ErrorCode::kWindowingError, "window \"{}\" is already defined", definition.name);
    bind_window(resolve_window(definition, preceding), scope);
  }
  for (const Window* window : scope.deferred_windows)
    bind_window(resolve_window(*window, scope.windows), scope);
}

}  // namespace fenceline::dialect
