// Measures the request rate of a store emulator through the store client.

#include "object_store/s3_store.h"
#include "throughput.h"

namespace fenceline {
namespace {

constexpr std::size_t kThreadCount = 8;

/// Writes and reads `small_object_count` objects of 1 KB, and then 20,000 of 30 KB.
void run_benchmark(const std::string& endpoint, std::size_t small_object_count) {
  Runtime runtime(kThreadCount, 0);
  const StoreCredentials credentials{"candidate", "candidate-secret", "", "us-east-1"};
  const auto store =
      create_s3_store({"s3://fenceline/benchmark", endpoint, kThreadCount}, credentials, nullptr)
          .value();
  const auto make_options = [] {
    return RequestOptions{.deadline = make_deadline(std::chrono::seconds(30))};
  };
  for (const auto& [size, count] :
       {std::pair(1'000UZ, small_object_count), std::pair(30'000UZ, 20'000UZ)}) {
    const SharedBytes bytes(std::string(size, 'x'));
    const auto make_key = [&](std::size_t index) { return fmt::format("{}/{}", size, index); };
    measure_throughput(
        runtime, {fmt::format("PUT size={}", size), count, kThreadCount, 32},
        [&](std::size_t index) {
          return discard_value(store->write_object(make_key(index), bytes, {}, make_options()));
        });
    measure_throughput(runtime, {fmt::format("GET size={}", size), 200'000, kThreadCount, 16},
                       [&](std::size_t index) {
                         return discard_value(store->read_range(make_key(index * 7919 % count),
                                                                {0, size}, make_options()));
                       });
  }
}

}  // namespace
}  // namespace fenceline

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3)
    throw std::invalid_argument("usage: store_benchmark http://HOST:PORT [OBJECT_COUNT]");
  fenceline::run_benchmark(argv[1], argc == 3 ? std::stoul(argv[2]) : 100'000);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
