#include "sql/dialect/functions/scalar_kernel.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/assertion.h"
#include "sql/query/statement_context.h"

fenceline::ExecutionSettings fenceline::make_execution_settings(const StatementContext& context) {
  return {context.settings->format_options, absl::ToUnixMicros(context.transaction_start_time),
          absl::ToUnixMicros(context.statement_start_time), context.settings->time_zone_name};
}

namespace fenceline::dialect {
namespace {

// A kernel reads a narrow integer from the first bytes of a Value's 64-bit integer.
static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kInlineArgumentCount = 8;

/// `real_storage` receives a `real`, which a Value holds as a double.
InputColumn make_input_column(const DataType& type, const Value& value, float& real_storage) {
  static constexpr std::uint64_t kNullValidity = 0;
  if (is_null(value)) return {.validity = &kNullValidity};
  if (type.id == TypeId::kReal) {
    real_storage = static_cast<float>(std::get<double>(value));
    return {.values = &real_storage};
  }
  FENCELINE_ASSERT(value.index() == std::to_underlying(type.get_physical_type()));
  return {.values = std::visit([](const auto& held) -> const void* { return &held; }, value),
          .read_string = [](const void* text, std::size_t) {
            return std::string_view(*static_cast<const std::string*>(text));
          }};
}

class SingleOutput final : public OutputColumn {
 public:
  SingleOutput() { values = &bits_; }
  SingleOutput(const SingleOutput&) = delete;

  void set_null(std::size_t) override { is_null_ = true; }
  void set_string(std::size_t, std::string_view value) override { text_ = value; }
  std::pair<OutputColumn&, std::size_t> allocate_array(std::size_t, std::size_t) override {
    fail_assertion("ScalarKernel::evaluate requires has_scalar_types");
  }

  Value take_value(const DataType& type) {
    if (is_null_) return Null();
    if (type.id == TypeId::kSmallint) return std::int64_t{load<std::int16_t>()};
    if (type.id == TypeId::kInteger || type.id == TypeId::kDate)
      return std::int64_t{load<std::int32_t>()};
    if (type.id == TypeId::kReal) return double{load<float>()};
    switch (type.get_physical_type()) {
      case PhysicalType::kInteger:
        return load<std::int64_t>();
      case PhysicalType::kWideInteger:
        return bits_;
      case PhysicalType::kDouble:
        return load<double>();
      default:
        return std::move(text_);
    }
  }

 private:
  template <typename T>
  T load() const {
    T value;
    std::memcpy(&value, &bits_, sizeof(T));
    return value;
  }

  Int128 bits_ = 0;
  std::string text_;
  bool is_null_ = false;
};

}  // namespace

bool ScalarKernel::has_scalar_types() const {
  return !result_type.is_array && std::ranges::none_of(argument_types, &DataType::is_array);
}

Value ScalarKernel::evaluate(const ExecutionSettings& settings,
                             std::span<const Value> arguments) const {
  FENCELINE_ASSERT(arguments.size() == argument_types.size());
  absl::FixedArray<InputColumn, kInlineArgumentCount> columns(arguments.size());
  absl::FixedArray<float, kInlineArgumentCount> reals(arguments.size());
  for (std::size_t index = 0; index < arguments.size(); ++index)
    columns[index] = make_input_column(argument_types[index], arguments[index], reals[index]);
  SingleOutput output;
  evaluate_rows(&settings, columns, 1, output);
  return output.take_value(result_type);
}

}  // namespace fenceline::dialect
