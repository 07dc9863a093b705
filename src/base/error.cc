#include "base/error.h"

#include <fmt/core.h>

#include <cstdlib>

namespace ringcheck {

void die(std::string_view what, std::source_location where) {
  fmt::print(stderr, "ringcheck: internal error at {}:{}: {}\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace ringcheck
