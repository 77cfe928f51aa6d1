#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace fenceline {

/// An immutable, reference-counted byte sequence. Copies and slices share the storage.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes)
      : storage_(std::make_shared<const std::string>(std::move(bytes))), view_(*storage_) {}

  std::string_view get_view() const { return view_; }
  std::size_t size() const { return view_.size(); }

  /// The slice keeps the whole storage alive: copy it before caching it.
  SharedBytes slice(std::size_t offset, std::size_t length) const {
    SharedBytes result = *this;
    result.view_ = view_.substr(offset, length);
    return result;
  }

  friend bool operator==(const SharedBytes& left, const SharedBytes& right) {
    return left.view_ == right.view_;
  }

 private:
  std::shared_ptr<const std::string> storage_;
  std::string_view view_;
};

}  // namespace fenceline
