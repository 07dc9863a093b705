// Fills in the pages of web/trace, which are built into the program. Thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace ringcheck {

// The file `name`, with each {{key}} replaced by the part of that key, or else by the file of that name.
// What is put in is neither escaped nor searched for keys.
std::string filled_page(std::string_view name, const std::map<std::string_view, std::string>& parts);

// Takes what verdict_label() gives.
std::string verdict_badge(const std::string& verdict);

}  // namespace ringcheck
