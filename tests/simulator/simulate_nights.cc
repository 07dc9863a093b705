// Runs a range of the simulator's seeds. See README.md.
#include <algorithm>
#include <thread>

#include "simulator/night.h"

namespace ringcheck::simulator {
namespace {

constexpr const char* kUsage =
    "usage: simulate_nights FIRST [COUNT] [--threads N] [--keep-going] [--answers-only] [--walks] "
    "[--time-limits] [--proofs] [--cells] [--hunts] [--late-holder] [--blackouts] [--story N] [--log]\n";

Campaign parse_campaign(const std::vector<std::string>& arguments) {
  Campaign campaign{.first_seed = std::stoull(arguments.at(0)),
                    .threads = std::thread::hardware_concurrency()};
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    if (argument == "--threads") {
      campaign.threads = std::stoul(arguments.at(++index));
    } else if (argument == "--keep-going") {
      campaign.keep_going = true;
    } else if (argument == "--answers-only") {
      campaign.options.answers_only = true;
    } else if (argument == "--walks") {
      campaign.options.walks = true;
    } else if (argument == "--time-limits") {
      campaign.options.time_limits = true;
    } else if (argument == "--hunts") {
      campaign.options.proofs = campaign.options.hunts = true;
    } else if (argument == "--proofs") {
      campaign.options.proofs = true;
    } else if (argument == "--cells") {
      campaign.options.proofs = campaign.options.cells = true;
    } else if (argument == "--late-holder") {
      campaign.options.late_holder = true;
    } else if (argument == "--blackouts") {
      campaign.options.blackouts = true;
    } else if (argument == "--story") {
      campaign.options.story = static_cast<Story>(std::stoul(arguments.at(++index)));
    } else if (argument == "--log") {
      campaign.options.print_log = true;
    } else if (index == 1) {
      campaign.seeds = std::stoull(argument);
    } else {
      throw std::invalid_argument(argument);
    }
  }
  campaign.threads = campaign.options.print_log ? 1 : std::max(campaign.threads, 1U);
  return campaign;
}

int run_campaign(const Campaign& campaign) {
  if (campaign.options.print_log) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Summary summary = simulate_nights(campaign);
  for (const auto& [what, count] : summary.total.counts) fmt::print("{:>12} {}\n", count, what);
  fmt::print("{} nights, {} simulated seconds, digest {:016x}, {} failed\n", summary.nights,
             summary.total.simulated_us / kSecond, summary.total.digest, summary.failures.size());
  return summary.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace ringcheck::simulator

int main(int argc, char** argv) try {
  using namespace ringcheck::simulator;
  return run_campaign(parse_campaign({argv + 1, argv + argc}));
} catch (const std::exception&) {
  std::fputs(ringcheck::simulator::kUsage, stderr);
  return 2;
}
