// The encoding of the search's messages and log records. Numbers are base-128, low digits first; a string, a
// vector or an optional is its size and then its items; a struct is whatever its fields() lists.
#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/varint.h"
#include "shard/shard.h"

namespace ringcheck::search {

uint64_t checksum(std::string_view bytes, uint64_t seed);

template <class T, class Plain>
concept Like = std::same_as<std::remove_const_t<T>, Plain>;

template <class T>
concept Number = std::is_unsigned_v<T> || std::is_enum_v<T>;

void fields(Like<Tally> auto& it, auto& io) { io(it.count, it.digest); }
void fields(Like<Layout> auto& it, auto& io) { io(it.projection, it.partitions); }
void fields(Like<StateFinding> auto& it, auto& io) { io(it.state, it.kind, it.step); }

class Writer {
 public:
  void operator()(const auto&... values) { (put(values), ...); }

  std::string bytes;

 private:
  template <Number T>
  void put(const T& number) {
    write_varint(static_cast<uint64_t>(number), bytes);
  }
  void put(const std::string& text) {
    put(text.size());
    bytes += text;
  }
  template <class T>
  void put(const std::vector<T>& items) {
    put(items.size());
    for (const T& item : items) {
      put(item);
    }
  }
  template <class T>
  void put(const std::optional<T>& item) {
    put(item.has_value());
    if (item) {
      put(*item);
    }
  }
  template <class T>
  void put(const T& record) {
    fields(record, *this);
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
  uint64_t number();
  size_t size();

  template <Number T>
  void get(T& value) {
    const uint64_t read = number();
    value = static_cast<T>(read);
    ok_ = ok_ && static_cast<uint64_t>(value) == read;
  }
  void get(std::string& text) {
    const size_t bytes = size();
    text = rest_.substr(0, bytes);
    rest_.remove_prefix(bytes);
  }
  template <class T>
  void get(std::vector<T>& items) {
    items.clear();
    for (size_t left = size(); left > 0 && ok_; --left) {
      get(items.emplace_back());
    }
  }
  template <class T>
  void get(std::optional<T>& item) {
    item.reset();
    if (number() != 0) {
      item = T{};
      get(*item);
    }
  }
  template <class T>
  void get(T& record) {
    fields(record, *this);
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
  if (!reader.ok() || !reader.rest().empty()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace ringcheck::search
