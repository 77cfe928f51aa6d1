#include "store_emulator/socket_owner.h"

#include <absl/cleanup/cleanup.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

namespace fenceline::emulator {
namespace {

template <typename Payload>
struct NetlinkMessage {
  nlmsghdr header;
  Payload payload;
};

void copy_address(const boost::asio::ip::address& address, void* target) {
  if (address.is_v4()) {
    std::memcpy(target, address.to_v4().to_bytes().data(), sizeof(in_addr));
  } else {
    std::memcpy(target, address.to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

}  // namespace

std::optional<uid_t> find_socket_owner(const boost::asio::ip::tcp::endpoint& local,
                                       const boost::asio::ip::tcp::endpoint& remote) {
  NetlinkMessage<inet_diag_req_v2> request{
      {.nlmsg_len = sizeof(request),
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<std::uint8_t>(local.protocol().family()),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = htons(local.port()),
              .idiag_dport = htons(remote.port()),
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_address(local.address(), &request.payload.id.idiag_src);
  copy_address(remote.address(), &request.payload.id.idiag_dst);
  const int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (descriptor < 0) return std::nullopt;
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  NetlinkMessage<inet_diag_msg> reply{};
  if (send(descriptor, &request, sizeof(request), 0) < 0 ||
      recv(descriptor, &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return std::nullopt;
  }
  // A socket that its process has closed has no inode, and can report uid=0.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.payload.idiag_inode == 0)
    return std::nullopt;
  return reply.payload.idiag_uid;
}

}  // namespace fenceline::emulator
