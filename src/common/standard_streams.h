#pragma once

namespace fenceline {

/// Opens /dev/null for each closed standard stream, so that no file or socket gets its descriptor
/// and receives the program's messages. Reading a closed standard input still fails.
void reserve_standard_descriptors();

}  // namespace fenceline
