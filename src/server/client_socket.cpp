#include "server/client_socket.h"

#include <openssl/x509.h>

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

namespace fenceline {
namespace {

using boost::system::error_code;

constexpr std::size_t kInitialBufferSize = 4 << 10;
/// An idle connection keeps no larger buffer.
constexpr std::size_t kMaxRetainedSize = 256 << 10;

Status make_status(const error_code& error) {
  if (!error) return {};
  return make_error(ErrorCode::kConnectionFailure, "connection to client lost: {}",
                    error.message());
}

auto capture_error(error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

std::string compute_channel_binding(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  const EVP_MD* digest =
      digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned int size = 0;
  if (digest != nullptr) X509_digest(certificate, digest, hash.data(), &size);
  return {hash.begin(), hash.begin() + size};
}

}  // namespace

Result<std::unique_ptr<TlsIdentity>> TlsIdentity::load(const std::string& certificate_file,
                                                       const std::string& key_file) {
  auto identity = std::make_unique<TlsIdentity>();
  identity->context_ = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
  asio::ssl::context& context = *identity->context_;
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  error_code error;
  context.use_certificate_chain_file(certificate_file, error);
  if (!error) context.use_private_key_file(key_file, asio::ssl::context::pem, error);
  if (error) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "cannot load the certificate {} with the key {}: {}", certificate_file,
                      key_file, error.message());
  }
  identity->channel_binding_ =
      compute_channel_binding(SSL_CTX_get0_certificate(context.native_handle()));
  return identity;
}

TlsIdentity::~TlsIdentity() = default;

struct ClientSocket::Tls {
  asio::ssl::stream<TcpSocket&> stream;
};

struct ClientSocket::Timer {
  asio::steady_timer timer;
};

ClientSocket::ClientSocket(TcpSocket socket) : socket_(std::move(socket)) {
  error_code ignored;
  socket_.non_blocking(true, ignored);
}

ClientSocket::~ClientSocket() = default;

Task<Status> ClientSocket::start_tls(const TlsIdentity& identity) {
  tls_ = std::make_unique<Tls>(asio::ssl::stream<TcpSocket&>(socket_, identity.get_context()));
  error_code error;
  co_await tls_->stream.async_handshake(asio::ssl::stream_base::server, capture_error(error));
  co_return make_status(error);
}

Status ClientSocket::resize_input(std::size_t capacity) {
  RETURN_IF_ERROR(input_memory_.resize(capacity));
  std::string input(capacity, '\0');
  input_end_ = get_input().copy(input.data(), capacity);
  input_start_ = 0;
  input_.swap(input);
  return {};
}

Status ClientSocket::reserve_input(std::size_t size) {
  required_input_size_ = size;
  if (size <= input_.size()) return {};
  Status status = resize_input(size);
  if (!status) required_input_size_ = 0;
  return status;
}

Task<Status> ClientSocket::discard_input(std::size_t size) {
  while (size > get_input().size()) {
    size -= get_input().size();
    input_start_ = input_end_;
    CO_RETURN_IF_ERROR(co_await receive());
  }
  consume_input(size);
  co_return Status();
}

Task<Status> ClientSocket::receive() {
  const bool was_full = input_end_ == input_.size();
  const std::size_t size = input_end_ - input_start_;
  if (input_start_ > 0) std::memmove(input_.data(), input_.data() + input_start_, size);
  input_start_ = 0;
  input_end_ = size;
  const std::size_t required_size = std::max(size + 1, std::exchange(required_input_size_, 0));
  if (size == input_.size() || (was_full && input_.size() < kMaxRetainedSize)) {
    const Status status = resize_input(std::max(kInitialBufferSize, 2 * input_.size()));
    if (!status && size == input_.size()) co_return status;
  } else if (input_.size() > kMaxRetainedSize && input_.size() / 2 > required_size) {
    CO_RETURN_IF_ERROR(resize_input(std::max(kInitialBufferSize, required_size)));
  }
  const auto buffer = asio::buffer(input_) + input_end_;
  error_code error;
  if (tls_) {
    input_end_ += co_await tls_->stream.async_read_some(buffer, capture_error(error));
  } else {
    input_end_ += co_await socket_.async_read_some(buffer, capture_error(error));
  }
  co_return make_status(error);
}

Status ClientSocket::reserve_output(std::size_t fallback_size) {
  Status status = output_memory_.resize(output_.capacity());
  if (!status) {
    output_.resize(fallback_size);
    output_.shrink_to_fit();
  }
  return status;
}

Task<Status> ClientSocket::flush() {
  if (output_.empty()) co_return Status();
  if (output_.size() > kMaxRetainedSize && !reserve_output(0)) {
    co_return make_status(asio::error::no_memory);
  }
  error_code error;
  if (tls_) {
    co_await asio::async_write(tls_->stream, asio::buffer(output_), capture_error(error));
  } else if (const std::size_t size = socket_.write_some(asio::buffer(output_), error);
             size < output_.size()) {
    co_await asio::async_write(socket_, asio::buffer(output_) + size, capture_error(error));
  }
  output_.clear();
  ++flush_count_;
  if (output_.capacity() > kMaxRetainedSize) output_.shrink_to_fit();
  output_memory_.shrink(output_.capacity());
  co_return make_status(error);
}

void ClientSocket::set_deadline(Deadline deadline) {
  timer_ = nullptr;
  if (deadline == kNoDeadline) return;
  timer_ = std::make_shared<Timer>(asio::steady_timer(socket_.get_executor(), deadline));
  timer_->timer.async_wait([this, timer = std::weak_ptr(timer_)](error_code error) {
    if (!timer.expired()) socket_.close(error);
  });
}

}  // namespace fenceline
