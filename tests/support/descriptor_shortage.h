#pragma once

#include <sys/resource.h>

namespace fenceline {

/// During its lifetime, the process can open no file. Open descriptors stay usable.
class DescriptorShortage {
 public:
  DescriptorShortage() {
    getrlimit(RLIMIT_NOFILE, &previous_limit_);
    const rlimit limit{0, previous_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  DescriptorShortage(const DescriptorShortage&) = delete;
  DescriptorShortage& operator=(const DescriptorShortage&) = delete;
  ~DescriptorShortage() { setrlimit(RLIMIT_NOFILE, &previous_limit_); }

 private:
  rlimit previous_limit_{};
};

}  // namespace fenceline
