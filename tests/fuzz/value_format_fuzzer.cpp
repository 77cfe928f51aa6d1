// Input: one value, which is read as every type in the text format and in the binary format.

#include <vector>

#include "fuzzer.h"
#include "schema/binary_format.h"
#include "schema/key_encoding.h"
#include "schema/text_format.h"

namespace fenceline {
namespace {

std::vector<DataType> list_types() {
  std::vector<DataType> types{{TypeId::kNumeric, 9, 2},
                              {TypeId::kNumeric, 18, 18},
                              {TypeId::kNumeric, 38, 10},
                              {.id = TypeId::kVarchar, .max_length = 3},
                              {.id = TypeId::kBpchar, .max_length = 3}};
  for (const TypeDescription& description : get_type_descriptions()) {
    const DataType type{description.id};
    if (is_catalog_type(type)) continue;
    types.push_back(type);
    if (const auto array_type = find_type_by_oid(description.array_oid))
      types.push_back(*array_type);
  }
  return types;
}

/// Both output formats of an accepted value must be read back as that value.
void check_round_trip(const DataType& type, const Value& value, const FormatOptions& options) {
  const std::string text = format_text(type, value, options);
  const auto check_result = [&](std::string_view format, const Result<Value>& result) {
    const std::string actual =
        result ? format_text(type, *result, options) : result.error().message;
    if (actual == text) return;
    fail_assertion(fmt::format("{} {:?} is read back from {} as {:?}", type, text, format, actual));
  };
  check_result("text", parse_text(type, text, options));
  ColumnVector column(type.get_physical_type());
  column.append_value(value);
  std::string bytes;
  append_binary(bytes, type, column, 0);
  check_result("binary", parse_binary(type, bytes));

  if (!is_column_type(type)) return;
  const EncodedKey key = encode_key_value(value);
  std::string_view rest = key;
  const std::optional<Value> decoded = consume_key_value(rest, type.get_physical_type());
  FENCELINE_ASSERT(decoded && rest.empty() && compare_values(*decoded, value) == 0);
}

}  // namespace

void check_input(std::string_view input) {
  static const std::vector<DataType> types = list_types();
  const FormatOptions options{absl::FixedTimeZone(input.size() % 2 == 0 ? 0 : -12'600)};
  for (const DataType& type : types) {
    for (const Result<Value>& value :
         {parse_text(type, input, options), parse_binary(type, input)}) {
      if (value) check_round_trip(type, *value, options);
    }
    std::string_view key = input;
    consume_key_value(key, type.get_physical_type());
  }
}

}  // namespace fenceline
