#pragma once

namespace fenceline {

/// Raises the soft limit to the hard limit, since each connection needs a file descriptor.
void raise_file_descriptor_limit();

}  // namespace fenceline
