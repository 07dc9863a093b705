// Records as JSON text and back, with no tree in between, which takes several times as long.
//
// A record is a struct for which RINGCHECK_RECORD lists the stored members. The reader skips keys that it
// does not know, and leaves members that the text lacks as they are.
#pragma once

#include <charconv>
#include <concepts>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#define RINGCHECK_RECORD_MEMBER(name) visit(#name, record.name);
#define RINGCHECK_RECORD(Type, ...)                                                 \
  template <typename Record>                                                        \
    requires std::same_as<const Record, std::add_const_t<Type>>                     \
  void visit_members(Record& record, const auto& visit) {                           \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(RINGCHECK_RECORD_MEMBER, __VA_ARGS__)) \
  }

namespace ringcheck::coordinator {

// Throws nlohmann::json::exception for a string that is not UTF-8.
class RecordWriter {
 public:
  void write(const std::string& value);
  void write(bool value) { text += value ? "true" : "false"; }

  template <typename Item>
  void write(const std::vector<Item>& items) {
    text += '[';
    for (const Item& item : items) {
      write(item);
      text += ',';
    }
    close(']');
  }

  void write(const std::map<std::string, std::string>& pairs);

  template <typename Value>
  void write(const Value& value) {
    if constexpr (std::integral<Value>) {
      text += std::to_string(value);
    } else if constexpr (requires { value.pairs(); }) {
      write(value.pairs());
    } else {
      text += '{';
      visit_members(value, [this](std::string_view name, const auto& member) {
        text.append(1, '"').append(name).append("\":");
        this->write(member);
        text += ',';
      });
      close('}');
    }
  }

  std::string text;

 private:
  void close(char bracket);
};

// Calls throw std::exception if the text is malformed.
class RecordReader {
 public:
  explicit RecordReader(std::string_view text) : rest_(text) {}

  void read(std::string& value);
  void read(bool& value) { value = skip() == "true"; }

  template <typename Item>
  void read(std::vector<Item>& items) {
    for (expect('['); !take(']'); take(',')) read(items.emplace_back());
  }

  void read(std::map<std::string, std::string>& pairs);

  template <typename Value>
  void read(Value& value) {
    if constexpr (std::integral<Value>) {
      const std::string_view digits = skip();
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
      if (end != digits.end() || error != std::errc()) fail();
    } else if constexpr (requires { value.pairs(); }) {
      typename Value::Pairs held;
      read(held);
      value = Value(std::move(held));
    } else {
      for (expect('{'); !take('}'); take(',')) {
        const std::string_view key = skip_key();
        const size_t left = rest_.size();
        visit_members(value, [&](std::string_view name, auto& member) {
          if (name == key) this->read(member);
        });
        if (rest_.size() == left) skip();
      }
    }
  }

  // Each gives the text that it has passed: of a value, or of a key without its quotes.
  std::string_view skip();
  std::string_view skip_key();

  bool take(char token);
  std::string_view rest() const { return rest_; }

 private:
  void skip_spaces();
  void expect(char token);
  [[noreturn]] static void fail();

  std::string_view rest_;
};

}  // namespace ringcheck::coordinator
