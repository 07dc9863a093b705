// The encoding of messages between nodes and of the search's log records. Only programs of one build exchange
// these bytes.
//
// A number is base-128, low digits first. A string, a container, an optional or a pointer is its size and
// then its items, and a variant is its index and then its value. A struct is all of its members in order,
// unless a function fields(it, io) beside it lists fewer.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/varint.h"

namespace ringcheck::wire {

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;

void for_each_field(auto& record, auto& io) {
  if constexpr (requires { fields(record, io); }) {
    fields(record, io);
  } else {
    boost::pfr::for_each_field(record, [&](auto& field) { io(field); });
  }
}

class Writer {
 public:
  void operator()(const auto&... values) { (put(values), ...); }

  std::string bytes;

 private:
  template <Number T>
  void put(const T& number) {
    write_varint(static_cast<uint64_t>(number), bytes);
  }
  void put(const double& number) { put(std::bit_cast<uint64_t>(number)); }
  void put(const std::string& text) {
    put(text.size());
    bytes += text;
  }
  template <class... T>
  void put(const std::variant<T...>& choice) {
    put(choice.index());
    std::visit(*this, choice);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (requires { value.second; }) {
      (*this)(value.first, value.second);
    } else if constexpr (requires { typename T::allocator_type; }) {
      put(value.size());
      for (const auto& item : value) put(item);
    } else if constexpr (requires { *value; }) {
      put(static_cast<bool>(value));
      if (value) put(*value);
    } else {
      for_each_field(value, *this);
    }
  }
};

// Reads what a Writer wrote. After anything malformed, ok() is false and the values mean nothing.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  void operator()(auto&... values) { (get(values), ...); }
  bool ok() const { return ok_; }
  std::string_view rest() const { return rest_; }

 private:
  uint64_t number() {
    const std::optional<uint64_t> value = read_varint(rest_);
    ok_ = ok_ && value.has_value();
    return value.value_or(0);
  }
  // Every item takes at least a byte, so a false size cannot make the reader allocate much.
  size_t size() {
    const uint64_t items = number();
    ok_ = ok_ && items <= rest_.size();
    return ok_ ? items : 0;
  }
  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

  template <Number T>
  void get(T& value) {
    const uint64_t read = number();
    value = static_cast<T>(read);
    ok_ = ok_ && static_cast<uint64_t>(value) == read;
  }
  void get(double& value) { value = std::bit_cast<double>(number()); }
  void get(std::string& text) {
    const size_t bytes = size();
    text = rest_.substr(0, bytes);
    rest_.remove_prefix(bytes);
  }
  template <class T>
  void get(std::vector<T>& items) {
    items.clear();
    for (size_t left = size(); left > 0 && ok_; --left) get(items.emplace_back());
  }
  template <class Key, class T>
  void get(std::map<Key, T>& items) {
    items.clear();
    for (size_t left = size(); left > 0 && ok_; --left) get(items[next<Key>()]);
  }
  template <class First, class Second>
  void get(std::pair<First, Second>& pair) {
    (*this)(pair.first, pair.second);
  }
  template <class T>
  void get(std::optional<T>& item) {
    item = next<bool>() ? std::optional(next<T>()) : std::nullopt;
  }
  // A null pointer is malformed.
  template <class T>
  void get(std::shared_ptr<const T>& item) {
    ok_ = next<bool>() && ok_;
    item = std::make_shared<T>(next<T>());
  }
  template <class... T>
  void get(std::variant<T...>& choice) {
    uint64_t index = number();
    ok_ = ok_ && index < sizeof...(T);
    ((index-- == 0 ? get(choice.template emplace<T>()) : void()), ...);
  }
  template <class T>
  void get(T& record) {
    for_each_field(record, *this);
  }

  std::string_view rest_;
  bool ok_ = true;
};

std::string encode(const auto&... values) {
  Writer writer;
  writer(values...);
  return std::move(writer.bytes);
}

// Nothing, unless the bytes are exactly one T.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  Reader reader(bytes);
  T value{};
  reader(value);
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace ringcheck::wire
