#pragma once

// Included before every source file of a sanitizer build. Asio decrements a reference count with
// release order and then runs an acquire fence, which ThreadSanitizer does not model. A decrement
// with acquire-release order gives the last owner the same guarantee, and is modeled.

#include <atomic>
#include <boost/asio/detail/config.hpp>

#define memory_order_release memory_order_acq_rel
#include <boost/asio/detail/atomic_count.hpp>
#undef memory_order_release
