#include "language/syntax/text.h"

#include <nlohmann/json.hpp>

namespace ringcheck::language {

std::string normalized(std::string_view text) {
  while (text.starts_with("\xef\xbb\xbf")) {
    text.remove_prefix(3);
  }
  std::string lines;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text.substr(i, 2) != "\r\n") {
      lines += text[i] == '\r' ? '\n' : text[i];
    }
  }
  using nlohmann::json;
  return json::parse(json(lines).dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace ringcheck::language
