#include "sql/lookup/expression.h"

#include <algorithm>
#include <ranges>

#include "schema/array_text.h"
#include "schema/civil_date.h"
#include "schema/datetime_text.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline::lookup {
namespace {

using Arguments = std::vector<Expression>;
using Function = Expression::Function;

constexpr std::size_t kMaxArrayTextSize = 32 << 10;
/// Compilation takes time in proportion to this, and cannot yield.
constexpr std::size_t kMaxPlanSize = 1 << 20;

/// Returns a predicate on the order of two values, for the comparison operator `name`.
auto make_order_test(std::string_view name) {
  const std::array results = {name.contains('<'), name.contains('='), name.contains('>')};
  return [results](std::weak_ordering order) {
    return Datum(results[std::is_lt(order) ? 0 : std::is_eq(order) ? 1 : 2]);
  };
}

/// The OR of `evaluate(item)` over `items` if `decisive` is true, and otherwise their AND.
Datum combine_truth_values(const auto& items, bool decisive, auto evaluate) {
  Datum result(!decisive);
  for (const auto& item : items) {
    const Datum value = evaluate(item);
    if (value.is_null())
      result = value;
    else if (value.is_true() == decisive)
      return value;
  }
  return result;
}

Function compile_constant(const Value& value, const DataType& type) {
  if (type.is_array)
    return [value, type](const Row*, Evaluation& evaluation) {
      return evaluation.copy_value(value, type);
    };
  const Datum datum = to_datum(value, type);
  if (datum.kind != Datum::Kind::kBytes) return [datum](const Row*, Evaluation&) { return datum; };
  return [bytes = std::string(datum.bytes)](const Row*, Evaluation&) { return Datum(bytes); };
}

Function compile_connective(bool is_or, Arguments arguments) {
  return [is_or, arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    return combine_truth_values(
        arguments, is_or, [&](const Expression& term) { return term.evaluate(row, evaluation); });
  };
}

Function compile_in(Arguments arguments) {
  return [arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    const Datum operand = arguments[0].evaluate(row, evaluation);
    if (operand.is_null()) return operand;
    return combine_truth_values(std::span(arguments).subspan(1), true, [&](const Expression& item) {
      const Datum value = item.evaluate(row, evaluation);
      return value.is_null() ? value : Datum(std::is_eq(compare_datums(operand, value)));
    });
  };
}

/// `operands` has the two fields of each pair.
Function compile_row_comparison(std::string_view name, Arguments operands) {
  return [test = make_order_test(name), operands = std::move(operands)](const Row* row,
                                                                        Evaluation& evaluation) {
    std::weak_ordering order = std::weak_ordering::equivalent;
    for (std::size_t index = 0; index < operands.size() && std::is_eq(order); index += 2) {
      const Datum left = operands[index].evaluate(row, evaluation);
      const Datum right = operands[index + 1].evaluate(row, evaluation);
      if (left.is_null() || right.is_null()) return Datum();
      order = compare_datums(left, right);
    }
    return test(order);
  };
}

Function compile_is_distinct(Arguments arguments) {
  return [arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    const Datum left = arguments[0].evaluate(row, evaluation);
    const Datum right = arguments[1].evaluate(row, evaluation);
    return Datum(left.kind != right.kind ||
                 (!left.is_null() && std::is_neq(compare_datums(left, right))));
  };
}

Function compile_is(std::string_view name, Expression argument) {
  const auto test = name.ends_with("NULL")   ? &Datum::is_null
                    : name.ends_with("TRUE") ? &Datum::is_true
                                             : &Datum::is_false;
  return [test, is_negated = name.starts_with("NOT"), argument = std::move(argument)](
             const Row* row, Evaluation& evaluation) {
    return Datum(std::invoke(test, argument.evaluate(row, evaluation)) != is_negated);
  };
}

Function compile_case(Arguments arguments) {
  return [arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    std::size_t index = 0;
    while (index + 1 < arguments.size() && !arguments[index].evaluate(row, evaluation).is_true())
      index += 2;
    return arguments[std::min(index + 1, arguments.size() - 1)].evaluate(row, evaluation);
  };
}

Function compile_coalesce(Arguments arguments) {
  return [arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    Datum value;
    for (std::size_t index = 0; index < arguments.size() && value.is_null(); ++index)
      value = arguments[index].evaluate(row, evaluation);
    return value;
  };
}

Function compile_array(Arguments arguments) {
  return [arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    const std::span<Datum> elements = evaluation.allocate<Datum>(arguments.size());
    for (auto&& [element, argument] : std::views::zip(elements, arguments))
      element = argument.evaluate(row, evaluation);
    return Datum(elements);
  };
}

bool is_cast(Bound bound, TypeId source, TypeId target) {
  return bound->kind == BoundKind::kCast && bound->type == DataType{target} &&
         bound->arguments[0]->type == DataType{source};
}

/// The key of monthly totals, for which `general` would take most of a lookup's time. It remembers
/// the last month, which most rows share.
Function compile_month(Expression value, const DataType& source, const DataType& target,
                       Function general) {
  const auto get_day_length = [](const DataType& type) {
    return type.id == TypeId::kDate ? 1 : kMicrosecondsPerDay;
  };
  return [value = std::move(value), general = std::move(general), utc = absl::UTCTimeZone(),
          source_day = get_day_length(source),
          target_day = get_day_length(target)](const Row* row, Evaluation& evaluation) {
    // Not members, because threads share a plan.
    thread_local std::int64_t first_day = 0;
    thread_local std::int64_t end_day = 0;
    const Datum input = value.evaluate(row, evaluation);
    if (input.is_null() || evaluation.context.settings->format_options.time_zone != utc)
      return general(row, evaluation);
    const auto time = static_cast<std::int64_t>(input.number);
    if (time < first_day * source_day || time >= end_day * source_day) {
      const std::int64_t day = divide_rounding(time, source_day, RoundingMode::kFloor);
      const CivilDate date = get_civil_date(day);
      // These include the infinities.
      if (date.year < 1 || date.year > 9999) return general(row, evaluation);
      first_day = day - date.day + 1;
      end_day = first_day + get_days_in_month(date.year, date.month);
    }
    return Datum(first_day * target_day);
  };
}

}  // namespace

Bound match_month(Bound bound) {
  using enum TypeId;
  if (is_cast(bound, kTimestampTz, kDate) || is_cast(bound, kTimestamp, kDate))
    bound = bound->arguments[0];
  if (bound->kind != BoundKind::kCall || bound->name != "date_trunc" ||
      bound->arguments.size() != 2 || bound->type.id == kInterval ||
      bound->arguments[0]->kind != BoundKind::kConstant ||
      *bound->arguments[0]->value != Value("month")) {
    return nullptr;
  }
  const Bound value = bound->arguments[1];
  return is_cast(value, kDate, kTimestampTz) || is_cast(value, kDate, kTimestamp)
             ? value->arguments[0]
             : value;
}

Datum Evaluation::copy_bytes(std::string_view first, std::string_view second) {
  const std::span<char> copy = allocate<char>(first.size() + second.size());
  work_count += copy.size() / 64;
  std::ranges::copy(second, std::ranges::copy(first, copy.begin()).out);
  return Datum(std::string_view(copy));
}

Datum Evaluation::copy_value(const Value& value, const DataType& type) {
  if (!type.is_array || is_null(value)) {
    const Datum datum = to_datum(value, type);
    return datum.kind == Datum::Kind::kBytes ? copy_bytes(datum.bytes) : datum;
  }
  decline_unless(std::get<std::string>(value).size() <= kMaxArrayTextSize);
  const auto texts = get_or_throw(split_array_text(std::get<std::string>(value)));
  const DataType element_type = get_element_type(type);
  const std::span<Datum> elements = allocate<Datum>(texts.size());
  for (auto&& [element, text] : std::views::zip(elements, texts)) {
    element =
        !text ? Datum()
              : copy_value(
                    get_or_throw(parse_text(element_type, *text, context.settings->format_options)),
                    element_type);
  }
  return Datum(elements);
}

const ExecutionSettings& Evaluation::get_settings() {
  if (!settings_) settings_ = make_execution_settings(context);
  return *settings_;
}

Bound strip_identity_casts(Bound bound) {
  for (; bound->kind == BoundKind::kCast; bound = bound->arguments[0]) {
    const DataType& source = bound->arguments[0]->type;
    const DataType& target = bound->type;
    const bool is_widening =
        (is_integer_type(source.id) && is_integer_type(target.id) &&
         describe_type(source.id).size <= describe_type(target.id).size) ||
        (is_exact_number_type(source.id) && target.id == TypeId::kNumeric &&
         target.precision == 0) ||
        ((is_text_type(source.id) || (source.id == TypeId::kBpchar && !source.is_array)) &&
         is_text_type(target.id) && target.max_length == 0) ||
        (source.id == TypeId::kReal && target.id == TypeId::kDouble);
    if (source != target && (!is_widening || source.is_array != target.is_array)) break;
  }
  return bound;
}

Expression ExpressionCompiler::compile_expression(Bound bound) {
  bound = strip_identity_casts(bound);
  decline_unless(!bound->flags.is_volatile && !is_catalog_type(bound->type));
  // A node that is compiled repeatedly can make the plan larger than the statement.
  memory_size +=
      2 * sizeof(Expression) + (bound->value != nullptr ? get_values_size({bound->value, 1}) : 0);
  decline_unless(memory_size <= kMaxPlanSize);
  std::size_t index = bound->index;
  if (bound->kind != BoundKind::kParameter) {
    Expression expression = compile_node(bound);
    if (!is_constant(bound) || (bound->kind == BoundKind::kConstant && !bound->type.is_array))
      return expression;
    index = parameter_count_ + constants_.size();
    constants_.push_back(std::move(expression));
  }
  return {[index](const Row*, Evaluation& evaluation) { return evaluation.constants[index]; }};
}

Arguments ExpressionCompiler::compile_list(std::span<const Bound> list) {
  Arguments expressions;
  expressions.reserve(list.size());
  for (const Bound bound : list) expressions.push_back(compile_expression(bound));
  return expressions;
}

Expression ExpressionCompiler::compile_node(Bound bound) {
  using enum BoundKind;
  const std::span<const Bound> arguments = bound->arguments;
  if (bound->subquery != nullptr) return compile_reference(bound);
  if (bound->kind == kComparison || bound->kind == kIn || bound->kind == kIsDistinct)
    decline_unless(
        is_comparable(arguments[0]->type) ||
        (has_physical_equality(arguments[0]->type) && (bound->name == "=" || bound->name == "<>")));
  switch (bound->kind) {
    case kConstant:
      return {compile_constant(*bound->value, bound->type)};
    case kCast:
    case kCall:
    case kGenericCall: {
      Function function =
          bound->kind == kCast && bound->function == nullptr
              ? compile_cast(arguments[0]->type, bound->type, compile_expression(arguments[0]))
              : compile_call(bound, compile_list(arguments));
      const Bound month = match_month(bound);
      if (month == nullptr || month->flags.has_subquery) return {std::move(function)};
      return {
          compile_month(compile_expression(month), month->type, bound->type, std::move(function))};
    }
    case kComparison:
      return {make_strict(compile_list(arguments),
                          [test = make_order_test(bound->name)](const Datum& left,
                                                                const Datum& right, Evaluation&) {
                            return test(compare_datums(left, right));
                          })};
    case kRowComparison: {
      Arguments operands;
      for (const Bound pair : arguments) {
        decline_unless(pair->kind == kComparison && is_comparable(pair->arguments[0]->type));
        std::ranges::move(compile_list(pair->arguments), std::back_inserter(operands));
      }
      return {compile_row_comparison(bound->name, std::move(operands))};
    }
    case kIsDistinct:
      return {compile_is_distinct(compile_list(arguments))};
    case kIn:
      return {compile_in(compile_list(arguments))};
    case kAnd:
    case kOr:
      return {compile_connective(bound->kind == kOr, compile_list(arguments))};
    case kNot:
      return {make_strict(compile_expression(arguments[0]),
                          [](const Datum& value, Evaluation&) { return Datum(value.is_false()); })};
    case kIs:
      return {compile_is(bound->name, compile_expression(arguments[0]))};
    case kCase:
      return {compile_case(compile_list(arguments))};
    case kCoalesce:
      return {compile_coalesce(compile_list(arguments))};
    case kArray:
      decline_unless(
          std::ranges::none_of(arguments, [](Bound element) { return element->type.is_array; }));
      return {compile_array(compile_list(arguments))};
    case kAny:
    case kAll:
      return {compile_quantifier(bound)};
    default:
      return compile_reference(bound);
  }
}

Function ExpressionCompiler::compile_quantifier(Bound bound) {
  // A subquery in the test would be evaluated before the element that it reads exists.
  decline_unless(!bound->arguments[1]->flags.has_subquery);
  return [source = bound->source, is_any = bound->kind == BoundKind::kAny,
          arguments = compile_list(bound->arguments)](const Row* row, Evaluation& evaluation) {
    const Datum array = arguments[0].evaluate(row, evaluation);
    if (array.is_null()) return array;
    return combine_truth_values(array.elements, is_any, [&](const Datum& element) {
      const Row element_row{.previous = row, .source = source, .values = &element};
      return arguments[1].evaluate(&element_row, evaluation);
    });
  };
}

}  // namespace fenceline::lookup
