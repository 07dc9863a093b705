#include "report/result_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace ringcheck {

using nlohmann::json;

// No string holds a bare quote, so this text is the key, and a list of numbers ends at the first bracket.
json parse_result(const std::string& text) {
  constexpr std::string_view kKey = R"(,"levels":[)";
  const size_t key = text.find(kKey);
  if (key == std::string::npos) return json::parse(text);
  const size_t begin = key + kKey.size();
  const size_t end = std::min(text.find(']', key), text.size());
  json result = json::parse(text.substr(0, begin) + text.substr(end));
  if (end > begin) result["levels"] = text.substr(begin, end - begin);
  return result;
}

json levels_json(std::span<const uint64_t> widths) { return fmt::format("{}", fmt::join(widths, ",")); }

std::string json_line(const json& value) {
  std::string line = value.dump(-1, ' ', true, json::error_handler_t::replace);
  if (const auto levels = value.find("levels"); levels != value.end() && levels->is_string()) {
    constexpr std::string_view kKey = R"("levels":")";
    const auto& widths = levels->get_ref<const std::string&>();
    const size_t begin = line.find(fmt::format("{}{}\"", kKey, widths)) + kKey.size();
    line.at(begin - 1) = '[';
    line.at(begin + widths.size()) = ']';
  }
  return line;
}

}  // namespace ringcheck
