#pragma once

// Included before every source file of a sanitizer build. With these macros, the headers of absl
// and protobuf change the layout of their types and poison memory that their shared libraries,
// which are built without sanitizers, then use.

#include <absl/base/config.h>

#undef ABSL_HAVE_ADDRESS_SANITIZER
#undef ABSL_HAVE_THREAD_SANITIZER
