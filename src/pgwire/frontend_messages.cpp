#include "pgwire/frontend_messages.h"

#include <algorithm>

#include "common/byte_order.h"
#include "pgwire/proxy_protocol.h"

namespace fenceline::pgwire {
namespace {

constexpr std::uint32_t kGssEncryptionRequestCode = 80877104;
constexpr std::uint32_t kProtocolMajorVersion = 3;

/// Reads the fields of one message. After a malformed field, each read returns an empty value and
/// `finish` fails.
class FieldReader {
 public:
  explicit FieldReader(std::string_view body) : rest_(body) {}

  void require(bool condition) { is_valid_ &= condition; }

  std::string_view read_bytes(std::size_t size) {
    require(size <= rest_.size());
    if (!is_valid_) return {};
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T read_integer() {
    const std::string_view bytes = read_bytes(sizeof(T));
    return is_valid_ ? load_big_endian<T>(bytes.data()) : 0;
  }

  std::string_view read_string() {
    const std::string_view text = read_bytes(rest_.find('\0'));
    read_bytes(1);
    return text;
  }

  std::optional<std::string_view> read_nullable_bytes() {
    const auto size = read_integer<std::int32_t>();
    if (size == -1) return std::nullopt;
    return read_bytes(static_cast<std::uint32_t>(size));
  }

  /// Reads a 16-bit count, and calls `read_element` that many times.
  template <typename ReadElement>
  void read_list(ReadElement read_element) {
    for (auto count = read_integer<std::uint16_t>(); count > 0 && is_valid_; --count)
      read_element();
  }

  void read_format_codes(FormatCodes& formats) {
    read_list([&] {
      const auto code = read_integer<std::uint16_t>();
      require(code <= 1);
      formats.entries.push_back(code == 1);
    });
  }

  template <typename Message>
  Result<Message> finish(std::string_view message_name, Message message) const {
    if (is_valid_ && rest_.empty()) [[likely]]
      return message;
    return make_error(ErrorCode::kProtocolViolation, "invalid {} message format", message_name);
  }

 private:
  std::string_view rest_;
  bool is_valid_ = true;
};

}  // namespace

Result<std::optional<Frame>> find_frame(std::string_view input, bool has_type,
                                        std::size_t max_size) {
  const std::size_t type_size = has_type ? 1 : 0;
  constexpr std::size_t kLengthSize = sizeof(std::uint32_t);
  if (input.size() < type_size + kLengthSize) return std::nullopt;
  const std::size_t length = load_big_endian<std::uint32_t>(input.data() + type_size);
  if (length < kLengthSize) {
    return make_error(ErrorCode::kProtocolViolation, "invalid message length={}", length);
  }
  if (length > max_size) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "message length={} exceeds the limit of {} bytes", length, max_size);
  }
  if (input.size() < type_size + length) return std::nullopt;
  return Frame{has_type ? input[0] : '\0',
               input.substr(type_size + kLengthSize, length - kLengthSize), type_size + length};
}

Result<InitialMessage> decode_initial_message(std::string_view body) {
  FieldReader reader(body);
  const auto code = reader.read_integer<std::uint32_t>();
  if (code == kTlsRequestCode) return reader.finish<InitialMessage>("SSLRequest", TlsRequest());
  if (code == kGssEncryptionRequestCode) {
    return reader.finish<InitialMessage>("GSSENCRequest", GssEncryptionRequest());
  }
  if (code == kStatusRequestCode)
    return reader.finish<InitialMessage>("StatusRequest", StatusRequest());
  if (code == kCancelRequestCode) {
    const CancelKey key{reader.read_integer<std::int32_t>(), reader.read_integer<std::int32_t>()};
    return reader.finish<InitialMessage>("CancelRequest", key);
  }
  if (code >> 16 != kProtocolMajorVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "unsupported frontend protocol {}.{}: server supports 3.0", code >> 16,
                      code & 0xffff);
  }
  StartupMessage message{.minor_version = static_cast<std::uint16_t>(code)};
  for (auto name = reader.read_string(); !name.empty(); name = reader.read_string()) {
    message.parameters.emplace_back(name, reader.read_string());
  }
  return reader.finish<InitialMessage>("startup", std::move(message));
}

Result<SaslInitialResponse> decode_sasl_initial_response(std::string_view body) {
  FieldReader reader(body);
  const SaslInitialResponse message{reader.read_string(),
                                    reader.read_nullable_bytes().value_or("")};
  return reader.finish("SASLInitialResponse", message);
}

Result<std::string_view> decode_text_message(std::string_view body) {
  FieldReader reader(body);
  const std::string_view text = reader.read_string();
  return reader.finish("text", text);
}

Result<ParseMessage> decode_parse(std::string_view body) {
  FieldReader reader(body);
  ParseMessage message{reader.read_string(), reader.read_string()};
  reader.read_list([&] { message.parameter_oids.push_back(reader.read_integer<std::uint32_t>()); });
  return reader.finish("Parse", std::move(message));
}

Result<BindMessage> decode_bind(std::string_view body) {
  FieldReader reader(body);
  BindMessage message{reader.read_string(), reader.read_string()};
  reader.read_format_codes(message.parameter_formats);
  reader.read_list([&] { message.parameters.push_back(reader.read_nullable_bytes()); });
  reader.read_format_codes(message.result_formats);
  reader.require(message.parameter_formats.covers(message.parameters.size()));
  return reader.finish("Bind", std::move(message));
}

Result<TargetMessage> decode_target(std::string_view body) {
  FieldReader reader(body);
  const std::string_view kind = reader.read_bytes(1);
  reader.require(kind == "P" || kind == "S");
  const TargetMessage message{kind == "P", reader.read_string()};
  return reader.finish("Describe or Close", message);
}

Result<ExecuteMessage> decode_execute(std::string_view body) {
  FieldReader reader(body);
  ExecuteMessage message{reader.read_string()};
  message.max_row_count =
      static_cast<std::size_t>(std::max(reader.read_integer<std::int32_t>(), 0));
  return reader.finish("Execute", message);
}

}  // namespace fenceline::pgwire
