#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/memory_budget.h"
#include "common/result.h"

namespace fenceline {

struct NamedObjectKind {
  std::string_view noun;
  std::string_view memory_purpose;
  ErrorCode duplicate_error;
  ErrorCode missing_error;
  std::size_t max_count;
  std::size_t max_total_size;
};

/// A session's prepared statements or portals. The object with the empty name is replaceable.
template <typename T>
class NamedObjects {
 public:
  explicit NamedObjects(const NamedObjectKind& kind)
      : kind_(kind), memory_(kind.memory_purpose), unnamed_memory_(kind.memory_purpose) {}

  /// `size` estimates the object's memory.
  [[nodiscard]] Status add(std::string_view name, std::shared_ptr<T> object, std::size_t size) {
    if (name.empty()) {
      RETURN_IF_ERROR(unnamed_memory_.resize(size));
      unnamed_ = std::move(object);
      return {};
    }
    if (entries_.contains(name)) {
      return make_error(kind_.duplicate_error, "{} \"{}\" already exists", kind_.noun, name);
    }
    size += name.size();
    if (entries_.size() >= kind_.max_count || total_size_ + size > kind_.max_total_size) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "cannot add a {}: a session may hold {} of them, with {} MiB in total",
                        kind_.noun, kind_.max_count, kind_.max_total_size >> 20);
    }
    RETURN_IF_ERROR(memory_.resize(total_size_ + size));
    total_size_ += size;
    ++change_count_;
    entries_.emplace(name, Entry{std::move(object), size});
    return {};
  }

  [[nodiscard]] Result<std::shared_ptr<T>> find(std::string_view name) const {
    if (name.empty() && unnamed_) return unnamed_;
    if (const auto entry = entries_.find(name); entry != entries_.end())
      return entry->second.object;
    return make_error(kind_.missing_error, "{} \"{}\" does not exist", kind_.noun, name);
  }

  bool has_named_objects() const { return !entries_.empty(); }
  std::size_t get_named_count() const { return entries_.size(); }
  /// Increases whenever the named objects change.
  std::uint64_t get_change_count() const { return change_count_; }
  const std::shared_ptr<T>& get_unnamed_object() const { return unnamed_; }

  /// `visit` takes a name and its object.
  void visit_named_objects(auto visit) const {
    for (const auto& [name, entry] : entries_) visit(name, entry.object);
  }

  std::vector<std::shared_ptr<T>> list_named_objects() const {
    std::vector<std::shared_ptr<T>> objects;
    objects.reserve(entries_.size());
    for (const auto& [name, entry] : entries_) objects.push_back(entry.object);
    return objects;
  }

  void remove(std::string_view name) {
    if (name.empty()) {
      unnamed_.reset();
      unnamed_memory_.shrink(0);
    } else if (const auto node = entries_.extract(name)) {
      total_size_ -= node.mapped().size;
      ++change_count_;
      memory_.shrink(total_size_);
    }
  }

  void remove_named_if(auto predicate) {
    if (entries_.empty()) return;
    ++change_count_;
    absl::erase_if(entries_, [&](const auto& entry) {
      const bool is_removed = predicate(*entry.second.object);
      if (is_removed) total_size_ -= entry.second.size;
      return is_removed;
    });
    memory_.shrink(total_size_);
  }

  void remove_all_named() {
    remove_named_if([](const T&) { return true; });
  }

 private:
  struct Entry {
    std::shared_ptr<T> object;
    std::size_t size = 0;
  };

  const NamedObjectKind kind_;
  std::shared_ptr<T> unnamed_;
  absl::flat_hash_map<std::string, Entry> entries_;
  std::size_t total_size_ = 0;
  std::uint64_t change_count_ = 0;
  MemoryReservation memory_;
  MemoryReservation unnamed_memory_;
};

}  // namespace fenceline
