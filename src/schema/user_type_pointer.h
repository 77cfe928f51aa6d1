#pragma once

#include <concepts>
#include <utility>

namespace fenceline {

struct UserType;

/// Shares the ownership of a result of `intern_user_type`, and converts to and from its address.
/// Unlike `std::shared_ptr`, it can be a member of a constant. Copies may be used on any thread.
class UserTypePointer {
 public:
  constexpr UserTypePointer() = default;
  /// `type` is null, or has another owner, or outlives each copy of the result.
  constexpr UserTypePointer(const UserType* type) : type_(type) {  // NOLINT(*-explicit-*)
    if (type_ != nullptr) add_reference(*type_);
  }
  constexpr UserTypePointer(const UserTypePointer& other) : UserTypePointer(other.type_) {}
  constexpr UserTypePointer(UserTypePointer&& other) noexcept
      : type_(std::exchange(other.type_, nullptr)) {}
  constexpr UserTypePointer& operator=(UserTypePointer other) noexcept {
    std::swap(type_, other.type_);
    return *this;
  }
  constexpr ~UserTypePointer() {
    if (type_ != nullptr) remove_reference(*type_);
  }

  constexpr operator const UserType*() const { return type_; }  // NOLINT(*-explicit-*)
  constexpr const UserType* operator->() const { return type_; }
  /// A template, so that a comparison with an address uses the conversion above.
  template <std::same_as<UserTypePointer> Other>
  constexpr bool operator==(const Other& other) const {
    return type_ == other.type_;
  }

 private:
  /// In table_definition.cpp.
  static void add_reference(const UserType& type) noexcept;
  static void remove_reference(const UserType& type) noexcept;

  const UserType* type_ = nullptr;
};

}  // namespace fenceline
