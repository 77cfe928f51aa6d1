#include "sql/engine/aggregate_tracking.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <atomic>
#include <duckdb/execution/aggregate_hook.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <list>
#include <mutex>
#include <span>

#include "common/allocation_guard.h"
#include "common/memory_account.h"
#include "sql/dialect/sql_exception.h"

namespace fenceline {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::FunctionData;
using duckdb::idx_t;
using duckdb::Vector;

class StateStore;

/// The states that one call has created. It is freed with the last of them.
struct Slab {
  StateStore* store = nullptr;
  std::list<Slab>::iterator position;
  duckdb::AllocatedData data;
  std::size_t state_count = 0;
  std::atomic<std::size_t> live_count = 0;
};

/// Precedes each state of the wrapped function.
struct StateHeader {
  /// Null once the state is destroyed.
  Slab* slab;
};

/// The state that DuckDB holds. Null until its first use.
using StatePointer = StateHeader*;

/// Returns the address of the `StatePointer` of each row.
absl::FixedArray<StatePointer*> list_pointers(Vector& vector, idx_t row_count) {
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(row_count, format);
  absl::FixedArray<StatePointer*> pointers(row_count);
  for (idx_t row = 0; row < row_count; ++row)
    pointers[row] = reinterpret_cast<StatePointer**>(format.data)[format.sel->get_index(row)];
  return pointers;
}

duckdb::data_ptr_t get_state(StateHeader* header) { return duckdb::data_ptr_cast(header + 1); }

/// States as the wrapped function receives them.
struct StateAddresses {
  explicit StateAddresses(std::span<StatePointer* const> pointers) : addresses(pointers.size()) {
    for (std::size_t row = 0; row < pointers.size(); ++row)
      addresses[row] = get_state(*pointers[row]);
  }

  absl::FixedArray<duckdb::data_ptr_t> addresses;
  Vector vector{duckdb::LogicalType::POINTER, duckdb::data_ptr_cast(addresses.data())};
};

/// Owns the states of one aggregate of a plan. Thread-safe.
class StateStore {
 public:
  StateStore(AggregateFunction wrapped_function, duckdb::unique_ptr<FunctionData> wrapped_data)
      : function(std::move(wrapped_function)),
        bind_data(std::move(wrapped_data)),
        stride_(sizeof(StateHeader) + duckdb::AlignValue(function.state_size(function))) {}
  StateStore(const StateStore&) = delete;

  ~StateStore() {
    for (Slab& slab : slabs_) {
      std::vector<duckdb::data_ptr_t> addresses;
      for (std::size_t index = 0; index < slab.state_count; ++index) {
        StateHeader* const header = get_header(slab, index);
        if (header->slab != nullptr) addresses.push_back(get_state(header));
      }
      if (addresses.empty()) continue;
      Vector states(duckdb::LogicalType::POINTER, duckdb::data_ptr_cast(addresses.data()));
      call_destructor(states, addresses.size());
    }
  }

  /// Gives a state to each of `pointers` that is null. They may repeat.
  void create_states(std::span<StatePointer* const> pointers) {
    std::vector<StatePointer*> missing;
    StateHeader marker{};
    for (StatePointer* pointer : pointers) {
      if (*pointer == nullptr) *missing.emplace_back(pointer) = &marker;
    }
    for (StatePointer* pointer : missing) *pointer = nullptr;
    if (missing.empty()) return;
    Slab& slab = add_slab(missing.size());
    for (StatePointer* pointer : missing) {
      auto* const header = new (get_header(slab, slab.state_count)) StateHeader{&slab};
      function.initialize(function, get_state(header));
      ++slab.state_count;
      *pointer = header;
    }
  }

  /// None of `pointers` is null. Never throws, because DuckDB's destructors call it.
  void destroy_states(std::span<StatePointer* const> pointers) {
    AllocationGuard guard(kPurpose, nullptr);
    std::ignore = guard.call_function([&] {
      StateAddresses states(pointers);
      call_destructor(states.vector, pointers.size());
    });
    std::ignore = add_heap_size(guard.get_net_size());
    for (StatePointer* pointer : pointers) {
      Slab& slab = *std::exchange(std::exchange(*pointer, nullptr)->slab, nullptr);
      if (--slab.live_count > 0) continue;
      const std::scoped_lock lock(mutex_);
      slabs_.erase(slab.position);
      if (slabs_.empty()) memory_.shrink(heap_size_ = 0);
    }
  }

  /// Calls `callback` with the input data of the wrapped function, and counts what it allocates.
  void call_counted(const AggregateInputData& input, auto callback) {
    AggregateInputData wrapped_input(bind_data.get(), input.allocator, input.combine_type);
    std::ptrdiff_t size = 0;
    {
      AllocationGuard guard(kPurpose, nullptr);
      get_or_throw(guard.call_function([&] { callback(wrapped_input); }));
      size = guard.get_net_size();
    }
    get_or_throw(add_heap_size(size));
  }

  const AggregateFunction function;
  const duckdb::unique_ptr<FunctionData> bind_data;

 private:
  static constexpr std::string_view kPurpose = "aggregate states";

  StateHeader* get_header(Slab& slab, std::size_t index) const {
    return reinterpret_cast<StateHeader*>(slab.data.get() + index * stride_);
  }

  Slab& add_slab(std::size_t state_count) {
    auto data = duckdb::Allocator::DefaultAllocator().Allocate(state_count * stride_);
    const std::scoped_lock lock(mutex_);
    Slab& slab = slabs_.emplace_front(this);
    slab.position = slabs_.begin();
    slab.data = std::move(data);
    slab.live_count = state_count;
    return slab;
  }

  void call_destructor(Vector& states, std::size_t count) const {
    duckdb::ArenaAllocator arena(duckdb::Allocator::DefaultAllocator());
    AggregateInputData input(bind_data.get(), arena);
    function.destructor(states, input, count);
  }

  Status add_heap_size(std::ptrdiff_t size) {
    if (size == 0) return {};
    const std::scoped_lock lock(mutex_);
    heap_size_ = static_cast<std::size_t>(
        std::max<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(heap_size_) + size, 0));
    return memory_.resize(heap_size_);
  }

  const std::size_t stride_;
  std::mutex mutex_;
  std::list<Slab> slabs_;
  /// What the states have from operator new. DuckDB's allocator counts the rest.
  std::size_t heap_size_ = 0;
  MemoryReservation memory_{kPurpose};
};

struct TrackingData final : FunctionData {
  explicit TrackingData(std::shared_ptr<StateStore> state_store) : store(std::move(state_store)) {}

  duckdb::unique_ptr<FunctionData> Copy() const override {
    return duckdb::make_uniq<TrackingData>(store);
  }
  bool Equals(const FunctionData& other) const override {
    const StateStore& other_store = *other.Cast<TrackingData>().store;
    return store->function == other_store.function &&
           FunctionData::Equals(store->bind_data.get(), other_store.bind_data.get());
  }

  std::shared_ptr<StateStore> store;
};

StateStore& get_store(const AggregateInputData& input) {
  return *input.bind_data->Cast<TrackingData>().store;
}

void update_states(Vector arguments[], AggregateInputData& input, idx_t argument_count,
                   Vector& vector, idx_t row_count) {
  if (row_count == 0) return;
  StateStore& store = get_store(input);
  const auto pointers = list_pointers(vector, row_count);
  store.create_states(pointers);
  StateAddresses states(pointers);
  store.call_counted(input, [&](AggregateInputData& data) {
    store.function.update(arguments, data, argument_count, states.vector, row_count);
  });
  // The allocator never refuses small values, and one task can store 100,000 of them.
  if (const auto account = MemoryAccountScope::get_current_account())
    get_or_throw(account->check_overdraft());
}

void update_single_state(Vector arguments[], AggregateInputData& input, idx_t argument_count,
                         duckdb::data_ptr_t state, idx_t row_count) {
  StateStore& store = get_store(input);
  auto* const pointer = reinterpret_cast<StatePointer*>(state);
  store.create_states({&pointer, 1});
  store.call_counted(input, [&](AggregateInputData& data) {
    store.function.simple_update(arguments, data, argument_count, get_state(*pointer), row_count);
  });
}

/// The threads of a window share the sources, so this must not create them.
void combine_states(Vector& source_vector, Vector& target_vector, AggregateInputData& input,
                    idx_t row_count) {
  auto source_pointers = list_pointers(source_vector, row_count);
  auto target_pointers = list_pointers(target_vector, row_count);
  StateStore& store = get_store(input);
  // In a window, a source can be the target of an earlier row of the same call.
  store.create_states(target_pointers);
  std::size_t count = 0;
  for (idx_t row = 0; row < row_count; ++row) {
    if (*source_pointers[row] == nullptr) continue;
    source_pointers[count] = source_pointers[row];
    target_pointers[count++] = target_pointers[row];
  }
  if (count == 0) return;
  StateAddresses sources({source_pointers.data(), count});
  StateAddresses targets({target_pointers.data(), count});
  store.call_counted(input, [&](AggregateInputData& data) {
    store.function.combine(sources.vector, targets.vector, data, count);
  });
}

void finalize_states(Vector& vector, AggregateInputData& input, Vector& output, idx_t row_count,
                     idx_t offset) {
  if (row_count == 0) return;
  StateStore& store = get_store(input);
  const auto pointers = list_pointers(vector, row_count);
  store.create_states(pointers);
  StateAddresses states(pointers);
  store.call_counted(input, [&](AggregateInputData& data) {
    store.function.finalize(states.vector, data, output, row_count, offset);
  });
}

/// DuckDB may have destroyed the bind data already.
void destroy_states(Vector& vector, AggregateInputData&, idx_t row_count) {
  auto pointers = list_pointers(vector, row_count);
  const auto is_unused = [](const StatePointer* pointer) { return *pointer == nullptr; };
  const std::size_t count = row_count - std::ranges::remove_if(pointers, is_unused).size();
  if (count > 0) (*pointers[0])->slab->store->destroy_states({pointers.data(), count});
}

/// Keeps the stores of a plan, whose operators destroy their bind data before their states.
struct PlanStores final : duckdb::ClientContextState {
  std::vector<std::shared_ptr<StateStore>> stores;
};

void track_planned_aggregate(duckdb::ClientContext& context, AggregateFunction& function,
                             duckdb::unique_ptr<FunctionData>& bind_data) {
  track_aggregate_states(function, bind_data);
  if (function.destructor != destroy_states) return;
  context.registered_state->GetOrCreate<PlanStores>("fenceline_aggregate_states")
      ->stores.push_back(bind_data->Cast<TrackingData>().store);
}

}  // namespace

void track_aggregate_states(AggregateFunction& function,
                            duckdb::unique_ptr<FunctionData>& bind_data) {
  if (function.destructor == nullptr || function.destructor == destroy_states) return;
  // The state of a function that is only for windows has an owner that always destroys it.
  if (!function.CanAggregate()) return;
  bind_data =
      duckdb::make_uniq<TrackingData>(std::make_shared<StateStore>(function, std::move(bind_data)));
  function.state_size = [](const AggregateFunction&) -> idx_t { return sizeof(StatePointer); };
  function.initialize = [](const AggregateFunction&, duckdb::data_ptr_t state) {
    new (state) StatePointer(nullptr);
  };
  function.update = update_states;
  if (function.simple_update != nullptr) function.simple_update = update_single_state;
  if (function.combine != nullptr) function.combine = combine_states;
  function.finalize = finalize_states;
  function.destructor = destroy_states;
  // These optional callbacks would receive a `StatePointer`.
  function.window = nullptr;
  function.window_init = nullptr;
}

void enable_aggregate_tracking() {
  static std::once_flag has_callback;
  std::call_once(has_callback, [] { duckdb::AggregateHook::callback = track_planned_aggregate; });
}

}  // namespace fenceline
