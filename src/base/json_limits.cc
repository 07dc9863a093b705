#include "base/json_limits.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace ringcheck {
namespace {

// Receives the parser's events, and stops it at a limit.
struct JsonCounter final : nlohmann::json::json_sax_t {
  JsonCounter(size_t max_depth, size_t max_values) : max_depth(max_depth), max_values(max_values) {}

  bool null() override { return ++values <= max_values; }
  bool boolean(bool) override { return null(); }
  bool number_integer(number_integer_t) override { return null(); }
  bool number_unsigned(number_unsigned_t) override { return null(); }
  bool number_float(number_float_t, const string_t&) override { return null(); }
  bool string(string_t&) override { return null(); }
  bool binary(binary_t&) override { return null(); }
  bool key(string_t&) override { return true; }
  bool start_object(size_t) override { return ++depth <= max_depth && null(); }
  bool start_array(size_t size) override { return start_object(size); }
  bool end_object() override { return depth-- > 0; }
  bool end_array() override { return end_object(); }
  bool parse_error(size_t, const std::string&, const nlohmann::json::exception&) override { return false; }

  const size_t max_depth;
  const size_t max_values;
  size_t depth = 0;
  size_t values = 0;
};

}  // namespace

std::optional<std::string> json_excess(std::string_view text, size_t max_depth, size_t max_values) {
  JsonCounter counter(max_depth, max_values);
  nlohmann::json::sax_parse(text, &counter);
  if (counter.depth > max_depth) return fmt::format("is nested more than {} deep", max_depth);
  if (counter.values > max_values) return fmt::format("holds more than {} values", max_values);
  return std::nullopt;
}

}  // namespace ringcheck
