#pragma once

#include <fmt/format.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/assertion.h"

namespace google::protobuf {
class Message;
}

namespace fenceline {

/// Defined once by each fuzzer. Aborts if `input` exposes a defect.
void check_input(std::string_view input);

inline FuzzedDataProvider make_provider(std::string_view input) {
  return {reinterpret_cast<const std::uint8_t*>(input.data()), input.size()};
}

/// Sets any subset of the fields of `message`. Most numbers are small, so that they often match.
void fill_message(FuzzedDataProvider& provider, google::protobuf::Message& message);

template <typename Message>
Message make_message(FuzzedDataProvider& provider) {
  Message message;
  fill_message(provider, message);
  return message;
}

}  // namespace fenceline
