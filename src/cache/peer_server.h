#pragma once

#include "cache/cache_pool.h"

namespace fenceline {

/// Answers the requests of other servers, on the executor of each one's channel. A request of
/// another kind than those of `handlers` fails. `pool` is this server's; it paces the replies to
/// background requests, and gets `handlers` for its own hedges.
void serve_peers(ChannelNetwork& network, PeerHandlers handlers, CachePool& pool);

}  // namespace fenceline
