#include "fuzzer.h"

#include <google/protobuf/message.h>

#include <bit>
#include <string>

namespace fenceline {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr int kMaxElementCount = 3;

std::uint64_t consume_number(FuzzedDataProvider& provider) {
  const auto number = provider.ConsumeIntegral<std::uint8_t>();
  if (number < 0xc0) return number % 4;
  if (number < 0xe0) return provider.ConsumeIntegral<std::uint8_t>();
  return provider.ConsumeIntegral<std::uint64_t>();
}

std::string consume_string(FuzzedDataProvider& provider, const FieldDescriptor& field) {
  std::string bytes = provider.ConsumeRandomLengthString(32);
  // Protobuf rejects a string field that is not UTF-8.
  if (field.type() == FieldDescriptor::TYPE_STRING) {
    for (char& byte : bytes) byte &= 0x7f;
  }
  return bytes;
}

/// Sets a singular field, or appends to a repeated one.
void add_value(FuzzedDataProvider& provider, Message& message, const FieldDescriptor& field) {
  using google::protobuf::Reflection;
  const Reflection& reflection = *message.GetReflection();
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, std::string) const;
  const auto store = [&]<typename Function>(Function set, Function add, auto value) {
    (reflection.*(field.is_repeated() ? add : set))(&message, &field, value);
  };
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill_message(provider, field.is_repeated()
                                        ? *reflection.AddMessage(&message, &field)
                                        : *reflection.MutableMessage(&message, &field));
    case FieldDescriptor::CPPTYPE_STRING:
      return store(Setter{&Reflection::SetString}, Setter{&Reflection::AddString},
                   consume_string(provider, field));
    case FieldDescriptor::CPPTYPE_BOOL:
      return store(&Reflection::SetBool, &Reflection::AddBool, provider.ConsumeBool());
    case FieldDescriptor::CPPTYPE_ENUM:
      return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue,
                   provider.ConsumeIntegralInRange(0, field.enum_type()->value_count()));
    case FieldDescriptor::CPPTYPE_INT32:
      return store(&Reflection::SetInt32, &Reflection::AddInt32, consume_number(provider));
    case FieldDescriptor::CPPTYPE_INT64:
      return store(&Reflection::SetInt64, &Reflection::AddInt64, consume_number(provider));
    case FieldDescriptor::CPPTYPE_UINT32:
      return store(&Reflection::SetUInt32, &Reflection::AddUInt32, consume_number(provider));
    case FieldDescriptor::CPPTYPE_UINT64:
      return store(&Reflection::SetUInt64, &Reflection::AddUInt64, consume_number(provider));
    default:
      return store(&Reflection::SetDouble, &Reflection::AddDouble,
                   std::bit_cast<double>(consume_number(provider)));
  }
}

}  // namespace

void fill_message(FuzzedDataProvider& provider, Message& message) {
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *message.GetDescriptor()->field(index);
    int count = provider.ConsumeIntegralInRange(0, field.is_repeated() ? kMaxElementCount : 1);
    while (count-- > 0) add_value(provider, message, field);
  }
}

}  // namespace fenceline

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  fenceline::check_input({data, size});
  return 0;
}
