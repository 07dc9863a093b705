#include "report/page.h"

#include <fmt/core.h>

#include "report/words.h"

namespace ringcheck {

std::string_view trace_page_file(std::string_view name);

std::string filled_page(std::string_view name, const std::map<std::string_view, std::string>& parts) {
  std::string page;
  std::string_view rest = trace_page_file(name);
  for (size_t open = rest.find("{{"); open != std::string_view::npos; open = rest.find("{{")) {
    const size_t close = rest.find("}}", open);
    const std::string_view key = rest.substr(open + 2, close - open - 2);
    page += rest.substr(0, open);
    page += parts.contains(key) ? parts.at(key) : trace_page_file(key);
    rest.remove_prefix(close + 2);
  }
  return page += rest;
}

std::string verdict_badge(const std::string& verdict) {
  return fmt::format(R"(<span class="badge {}">{}</span>)",
                     markup_escaped(verdict.substr(0, verdict.find(' '))), markup_escaped(verdict));
}

}  // namespace ringcheck
