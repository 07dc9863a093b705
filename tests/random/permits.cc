#include "random/permits.h"

#include <numeric>
#include <regex>

#include "random/dice.h"

namespace ringcheck::generator {

std::string with_permit(const std::string& text, int strict_percent) {
  if (text.find("abort") == std::string::npos) return text;
  Dice dice(std::accumulate(text.begin(), text.end(), uint64_t{0},
                            [](uint64_t hash, char c) { return hash * 131 + static_cast<uint8_t>(c); }));
  if (!dice.chance(strict_percent)) return text + "\nmay_abort faults > 0;\n";
  static const std::regex kThread(R"((?:process|service) (\w+))");
  std::vector<std::string> threads;
  for (std::sregex_iterator at(text.begin(), text.end(), kThread); at != std::sregex_iterator(); ++at) {
    if ((*at)[1] != "on") threads.push_back((*at)[1]);
  }
  std::string lines = "\n";
  for (int count = dice.between(1, 3); count > 0; --count) {
    lines += fill("may_abort $1$2;\n",
                  {dice.one_of({"faults > 0", "faults > 1", "faults > 1", "loss > 0", "loss > 1",
                                "link_failures > 0", "link_failures > 1", "nic_failures + crashes > 0",
                                "loss > 0 && link_failures + nic_failures > 0",
                                "link_failures + nic_failures > 0 || loss > 1"}),
                   dice.maybe(30, " in " + dice.among(threads))});
  }
  return text + lines;
}

}  // namespace ringcheck::generator
