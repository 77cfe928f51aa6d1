// Casts, operators and functions. Exact arithmetic is inline; the rest calls the shared kernels.

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "catalog/catalog_snapshot.h"
#include "schema/datetime_text.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/sql_exception.h"
#include "sql/lookup/expression.h"

namespace fenceline::lookup {
namespace {

using Arguments = std::vector<Expression>;
using Function = Expression::Function;
using enum TypeId;

/// A kernel cannot yield, so these bound the time of one call: the size of its first text, of each
/// further one, and a length or scale that it is to produce.
constexpr std::size_t kMaxTextSize = 4096;
constexpr std::size_t kMaxPatternSize = 256;
constexpr std::int64_t kMaxRequestedLength = 256;
constexpr std::size_t kKernelWorkCount = 64;

/// Whether the time and the result of a call are small within those bounds.
bool is_bounded_function(std::string_view name) {
  static const absl::flat_hash_set<std::string_view> kNames = {"+",
                                                               "-",
                                                               "*",
                                                               "/",
                                                               "%",
                                                               "@",
                                                               "->",
                                                               "->>",
                                                               "?",
                                                               "@>",
                                                               "<@",
                                                               "~~",
                                                               "!~~",
                                                               "~~*",
                                                               "!~~*",
                                                               "abs",
                                                               "age",
                                                               "btrim",
                                                               "cast",
                                                               "ceil",
                                                               "ceiling",
                                                               "char_length",
                                                               "comparison_cast",
                                                               "character_length",
                                                               "current_date",
                                                               "current_timestamp",
                                                               "date_bin",
                                                               "date_part",
                                                               "date_trunc",
                                                               "div",
                                                               "extract",
                                                               "floor",
                                                               "initcap",
                                                               "isfinite",
                                                               "left",
                                                               "length",
                                                               "like_escape",
                                                               "localtimestamp",
                                                               "lower",
                                                               "lpad",
                                                               "ltrim",
                                                               "make_date",
                                                               "make_interval",
                                                               "make_timestamp",
                                                               "mod",
                                                               "now",
                                                               "octet_length",
                                                               "position",
                                                               "replace",
                                                               "reverse",
                                                               "right",
                                                               "round",
                                                               "rpad",
                                                               "rtrim",
                                                               ".set_padding",
                                                               "sign",
                                                               "split_part",
                                                               "statement_timestamp",
                                                               "strpos",
                                                               "substr",
                                                               "substring",
                                                               "timezone",
                                                               "to_char",
                                                               "to_date",
                                                               "to_timestamp",
                                                               "transaction_timestamp",
                                                               "translate",
                                                               "trim_scale",
                                                               "trunc",
                                                               "upper"};
  return kNames.contains(name);
}

Function compile_kernel_call(const FunctionSignature& signature, Arguments arguments) {
  const std::string& name = signature.name;
  const dialect::ScalarKernel* kernel = signature.kernel;
  decline_unless(kernel != nullptr && kernel->has_scalar_types() && is_bounded_function(name));
  // With a second text, `substring` matches a regular expression.
  decline_unless(name != "substring" || kernel->argument_types[1].id != kText);
  const bool takes_length = name.ends_with("pad") || name == "round" || name == "trunc";
  return [kernel, takes_length, arguments = std::move(arguments)](const Row* row,
                                                                  Evaluation& evaluation) {
    absl::InlinedVector<Value, 3> values;
    for (const auto& [argument, type] : std::views::zip(arguments, kernel->argument_types)) {
      const Datum value = argument.evaluate(row, evaluation);
      if (value.kind == Datum::Kind::kBytes)
        decline_unless(value.bytes.size() <= (values.empty() ? kMaxTextSize : kMaxPatternSize));
      if (takes_length && type.id == kInteger)
        decline_unless(value.number <= kMaxRequestedLength && value.number >= -kMaxRequestedLength);
      if (value.kind == Datum::Kind::kBytes) evaluation.work_count += value.bytes.size();
      values.push_back(to_value(value, type));
    }
    evaluation.work_count += kKernelWorkCount;
    return evaluation.copy_value(kernel->evaluate(evaluation.get_settings(), values),
                                 kernel->result_type);
  };
}

/// Returns an empty function unless `call` is +, -, * or rounding of exact numbers, or / of
/// numerics.
Function compile_arithmetic(Bound call, Arguments& arguments) {
  const auto is_exact = [](Bound bound) {
    return is_exact_number_type(bound->type.id) && !bound->type.is_array;
  };
  if (!is_exact(call) || arguments.size() != 2 || !std::ranges::all_of(call->arguments, is_exact))
    return {};
  const auto compile = [&](auto apply) {
    return make_strict(
        std::move(arguments),
        [apply, type = call->type](const Datum& left, const Datum& right, Evaluation&) {
          return check_range(apply(left, right), type);
        });
  };
  if (call->name == "+") return compile(add_numbers);
  if (call->name == "*") return compile(multiply_numbers);
  if (call->name == "-") {
    return compile([](const Datum& left, const Datum& right) {
      return add_numbers(left, multiply_numbers(right, Datum(-1)));
    });
  }
  if (call->name == "/" && call->type == DataType{kNumeric}) {
    return make_strict(std::move(arguments),
                       [](const Datum& left, const Datum& right, Evaluation& evaluation) {
                         evaluation.work_count += kKernelWorkCount;
                         return divide_numbers(left, right);
                       });
  }
  if (call->name != "round") return {};
  return compile([](const Datum& value, const Datum& scale) {
    return rescale_number(value, static_cast<int>(scale.number));
  });
}

Function compile_extreme(bool is_greatest, Arguments arguments) {
  return [is_greatest, arguments = std::move(arguments)](const Row* row, Evaluation& evaluation) {
    Datum extreme;
    for (const Expression& argument : arguments) {
      const Datum value = argument.evaluate(row, evaluation);
      if (value.is_null()) continue;
      if (extreme.is_null() ||
          std::is_gt(is_greatest ? compare_datums(value, extreme) : compare_datums(extreme, value)))
        extreme = value;
    }
    return extreme;
  };
}

Function compile_output(const DataType& type, Expression argument) {
  return make_strict(std::move(argument), [type](const Datum& value, Evaluation& evaluation) {
    if (value.kind == Datum::Kind::kBytes) evaluation.work_count += value.bytes.size();
    evaluation.work_count += kKernelWorkCount;
    return evaluation.copy_bytes(
        format_text(type, to_value(value, type), evaluation.context.settings->format_options));
  });
}

Function compile_input(const DataType& type, Expression text) {
  return make_strict(std::move(text), [type](const Datum& value, Evaluation& evaluation) {
    // An exponent can make the text of a numeric long.
    decline_unless(
        value.bytes.size() <= kMaxPatternSize &&
        (type.id != kNumeric || value.bytes.find_first_of("eE") == std::string_view::npos));
    evaluation.work_count += kKernelWorkCount;
    return evaluation.copy_value(
        get_or_throw(parse_text(type, value.bytes, evaluation.context.settings->format_options)),
        type);
  });
}

/// `concat` and, if `has_separator`, `concat_ws`.
Function compile_concat(bool has_separator, Arguments texts) {
  return [has_separator, texts = std::move(texts)](const Row* row, Evaluation& evaluation) {
    const Datum separator =
        has_separator ? texts[0].evaluate(row, evaluation) : Datum(std::string_view());
    if (separator.is_null()) return separator;
    std::optional<Datum> result;
    for (const Expression& text : std::span(texts).subspan(has_separator ? 1 : 0)) {
      const Datum value = text.evaluate(row, evaluation);
      if (!value.is_null())
        result =
            !result ? value
                    : evaluation.copy_bytes(
                          evaluation.copy_bytes(result->bytes, separator.bytes).bytes, value.bytes);
    }
    return result.value_or(Datum(std::string_view()));
  };
}

Function compile_generic_call(Bound call, Arguments arguments) {
  if (call->name == "greatest" || call->name == "least") {
    decline_unless(is_comparable(call->type));
    return compile_extreme(call->name == "greatest", std::move(arguments));
  }
  decline_unless(call->name == "concat" || call->name == "concat_ws");
  for (auto&& [argument, bound] : std::views::zip(arguments, call->arguments)) {
    decline_unless(is_comparable(bound->type));
    if (!is_text_type(bound->type.id))
      argument = {compile_output(bound->type, std::move(argument))};
  }
  return compile_concat(call->name == "concat_ws", std::move(arguments));
}

/// Casts a date to a timestamp. Calls the kernel only for a distant date, or a zone other than UTC.
Function compile_date_cast(const FunctionSignature& cast, Expression argument) {
  constexpr std::int64_t kMaxDayCount = 500'000;
  return make_strict(std::move(argument), [call = compile_kernel_call(cast, {Expression()}),
                                           has_zone = cast.result_type.id == kTimestampTz](
                                              const Datum& day, Evaluation& evaluation) {
    if (day.number >= -kMaxDayCount && day.number <= kMaxDayCount &&
        (!has_zone || evaluation.context.settings->format_options.time_zone == absl::UTCTimeZone()))
      return Datum(day.number * kMicrosecondsPerDay);
    const Row row{.values = &day};
    return call(&row, evaluation);
  });
}

}  // namespace

Function compile_cast(const DataType& source, const DataType& target, Expression argument) {
  const auto is_supported = [](const DataType& type) {
    return is_comparable(type) || type == DataType{kInterval};
  };
  decline_unless(is_supported(source) && is_supported(target) && target.max_length == 0);
  if (is_exact_number_type(source.id) && is_exact_number_type(target.id)) {
    return make_strict(std::move(argument), [target](const Datum& value, Evaluation&) {
      return check_range(rescale_number(value, target.scale), target);
    });
  }
  if (source.id == kBoolean && is_text_type(target.id)) {
    return make_strict(std::move(argument), [](const Datum& value, Evaluation&) {
      return Datum(std::string_view(value.is_true() ? "true" : "false"));
    });
  }
  if (is_text_type(target.id)) return compile_output(source, std::move(argument));
  if (is_text_type(source.id)) return compile_input(target, std::move(argument));
  if (is_exact_number_type(source.id) && is_float_type(target.id))
    return compile_input(target, {compile_output(source, std::move(argument))});
  for (const FunctionSignature& cast : dialect::find_builtin_functions("cast")) {
    if (cast.argument_types[0] != source || cast.result_type != target) continue;
    if (source.id == kDate && (target.id == kTimestamp || target.id == kTimestampTz))
      return compile_date_cast(cast, std::move(argument));
    return compile_kernel_call(cast, {std::move(argument)});
  }
  decline_lookup();
}

Function compile_call(Bound call, Arguments arguments) {
  if (call->kind == BoundKind::kGenericCall)
    return compile_generic_call(call, std::move(arguments));
  if (Function arithmetic = compile_arithmetic(call, arguments)) return arithmetic;
  if (call->name == "||" && call->type == DataType{kText}) {
    return make_strict(std::move(arguments),
                       [](const Datum& left, const Datum& right, Evaluation& evaluation) {
                         return evaluation.copy_bytes(left.bytes, right.bytes);
                       });
  }
  if (call->name == "fenceline_replay_lsn")
    return [](const Row*, Evaluation& evaluation) {
      return Datum(evaluation.context.snapshot->get_lsn().value);
    };
  return compile_kernel_call(*call->function, std::move(arguments));
}

}  // namespace fenceline::lookup
