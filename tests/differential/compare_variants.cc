// compare_variants FIRST COUNT [SOURCE]: compares the engines on the variants of those seeds, and counts the
// variants that reach each rule for dead values. They are random ones, unless SOURCE is --leftovers, for only
// those aimed at dead values; --pending, for those aimed at pulled steps; --loops, at deferred polls;
// --tickets, at outrun values; --rests, at quiet states and the edges of ranges; --timed, for those with
// timers, datagrams, assumptions and atomic blocks;
// --reorderings, for those with relaxed atomics or late loads; --protocols, for mutants of the coupled night;
// --aftermaths, for what outlasts a revocation, an error or a reset;
// --strays, for copies and old answers that outlive a reset;
// --pieces, for the events of `srd` and `ud`; --rails, for what a rail leaves behind;
// --crashes, for hosts that crash and words that persist;
// --handshakes, for resets that name their connections;
// --doorbells, for news of a receive that can outrun it;
// --calls, for polls, receives and posts behind buffered stores;
// --dates, for dependent loads and locks under `arm`;
// --failures, for the completions and the words of failed requests;
// --consumers, for deliveries that only seem due;
// --quitters, for loops beside an `abort`;
// --last-writes, for ways out that depend on a race;
// --idlers, for hangs in which threads go on moving;
// --races, for readers that a proof lets run ahead;
// --triggers, for mutants of variants that once lost a run; or
// --litmus, for `expect` lines. With --pulled before SOURCE, it compares only pulled steps with small ones,
// which is much quicker; with --proof, only a proof with pulled steps. compare_variants SEED [SOURCE]: prints
// that variant. compare_variants FILE.ring [NAME=VALUE]...: compares them on a file.
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "differential/comparison.h"
#include "differential/dead_rules.h"
#include "language/frontend.h"
#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/consumers.h"
#include "random/crashes.h"
#include "random/doorbells.h"
#include "random/event_loops.h"
#include "random/excuses.h"
#include "random/failures.h"
#include "random/generator.h"
#include "random/handshakes.h"
#include "random/idlers.h"
#include "random/mutants.h"
#include "random/pieces.h"
#include "random/races.h"
#include "random/reorderings.h"
#include "random/rests.h"
#include "random/small_programs.h"
#include "random/strays.h"
#include "random/ticket_draws.h"
#include "random/ways_out.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMaxRandomStates = 100'000;
constexpr uint64_t kMaxPulledStates = 40'000;
constexpr uint64_t kMaxFileStates = 2'000'000;

int compare_file(const std::vector<std::string>& arguments) {
  std::map<std::string, std::string> defines;
  for (size_t index = 1; index < arguments.size(); ++index) {
    const size_t equals = arguments[index].find('=');
    defines[arguments[index].substr(0, equals)] = arguments[index].substr(equals + 1);
  }
  const Comparison result =
      compare_engines(build_program(load_variant(arguments[0], defines)), kMaxFileStates, true);
  fmt::print("{}: {} literal states, {} merged; {}\n", arguments[0], result.literal_states,
             result.merged_states, result.disagreement.empty() ? "the engines agree" : result.disagreement);
  return result.disagreement.empty() ? 0 : 1;
}

Variant random_file(uint64_t seed) { return {{{"random.ring", random_variant(seed)}}, {}}; }

Variant pending_file(uint64_t seed) { return {{{"random.ring", random_pending(seed)}}, {}}; }
Variant loops_file(uint64_t seed) { return {{{"random.ring", random_event_loop(seed)}}, {}}; }
Variant timed_file(uint64_t seed) { return {{{"random.ring", random_timed(seed)}}, {}}; }
Variant tickets_file(uint64_t seed) { return {{{"random.ring", random_ticket_draws(seed)}}, {}}; }
Variant rests_file(uint64_t seed) { return {{{"random.ring", random_rests(seed)}}, {}}; }
Variant excuses_file(uint64_t seed) { return {{{"random.ring", random_excuses(seed)}}, {}}; }
Variant reorderings_file(uint64_t seed) {
  const std::string text = seed % 3 == 0   ? random_relaxed_atomics(seed)
                           : seed % 3 == 1 ? random_late_loads(seed)
                                           : random_early_tests(seed);
  return {{{"random.ring", text}}, {}};
}
Variant dates_file(uint64_t seed) {
  return {{{"random.ring", seed % 4 == 3   ? small::variant_of(small::random_threads(seed), 2)
                           : seed % 8 == 2 ? random_dependent_tests(seed)
                                           : random_dated_loads(seed)}},
          {}};
}
Variant leftovers_file(uint64_t seed) { return {{{"random.ring", random_leftovers(seed)}}, {}}; }

int print_variant(const Variant& variant) {
  for (const auto& [name, value] : variant.defines) {
    fmt::print("// -D {}={}\n", name, value);
  }
  std::fputs(variant.files[0].text.c_str(), stdout);
  return 0;
}

int compare_seeds(Variant (*variant_of)(uint64_t), uint64_t first, uint64_t count, std::string_view judge) {
  const bool only_pulled = judge != "literal";
  std::map<std::string_view, uint64_t> rules;
  uint64_t judged = 0;
  uint64_t safe = 0;
  uint64_t failed = 0;
  uint64_t deferring = 0;
  uint64_t outrunning = 0;
  std::map<Haste, uint64_t> hasty;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const Program program = build_program(variant_of(seed));
    const Comparison result = judge == "pulled" ? compare_first_proof(program, kMaxPulledStates)
                              : only_pulled     ? compare_pulled_steps(program, kMaxPulledStates)
                                                : compare_engines(program, kMaxRandomStates, seed % 4 == 0);
    for (const auto& [rule, reached] :
         only_pulled ? decltype(dead_rules_reached(program))() : dead_rules_reached(program)) {
      rules[rule] += reached && result.judged ? 1 : 0;
    }
    judged += result.judged ? 1 : 0;
    safe += result.safe ? 1 : 0;
    deferring += result.judged && result.reached.deferred_polls ? 1 : 0;
    outrunning += result.judged && result.reached.outrun_values ? 1 : 0;
    ++hasty[result.haste];
    if (!result.disagreement.empty()) {
      ++failed;
      fmt::print("seed {} ({} states): {}\n", seed, result.merged_states, result.disagreement);
      std::fflush(stdout);
    }
  }
  fmt::print("{} variants, {} judged by {} steps, {} safe, {} disagreements\n", count, judged, judge, safe,
             failed);
  fmt::print("{} with deferred polls\n{} with outrun values\n", deferring, outrunning);
  fmt::print("{} with hasty searches that were decided\n{} with undecided ones\n", hasty[Haste::kDecided],
             hasty[Haste::kUndecided]);
  for (const auto& [rule, variants] : rules) {
    fmt::print("{} with dead {}\n", variants, rule);
  }
  return failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace ringcheck

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.at(0).ends_with(".ring")) {
    return ringcheck::compare_file(arguments);
  }
  const auto variant_of = arguments.back() == "--protocols"     ? ringcheck::mutant_of_protocol
                          : arguments.back() == "--leftovers"   ? ringcheck::leftovers_file
                          : arguments.back() == "--pending"     ? ringcheck::pending_file
                          : arguments.back() == "--tickets"     ? ringcheck::tickets_file
                          : arguments.back() == "--triggers"    ? ringcheck::mutant_of_trigger
                          : arguments.back() == "--excuses"     ? ringcheck::excuses_file
                          : arguments.back() == "--rests"       ? ringcheck::rests_file
                          : arguments.back() == "--reorderings" ? ringcheck::reorderings_file
                          : arguments.back() == "--dates"       ? ringcheck::dates_file
                          : arguments.back() == "--calls"       ? ringcheck::random_buffered_calls
                          : arguments.back() == "--aftermaths"  ? ringcheck::random_aftermath
                          : arguments.back() == "--crashes"     ? ringcheck::random_crashes
                          : arguments.back() == "--pieces"      ? ringcheck::random_pieces
                          : arguments.back() == "--rails"       ? ringcheck::random_rails
                          : arguments.back() == "--strays"      ? ringcheck::random_strays
                          : arguments.back() == "--handshakes"  ? ringcheck::random_handshakes
                          : arguments.back() == "--doorbells"   ? ringcheck::random_doorbells
                          : arguments.back() == "--failures"    ? ringcheck::random_failure
                          : arguments.back() == "--consumers"   ? ringcheck::random_consumers
                          : arguments.back() == "--idlers"      ? ringcheck::random_idlers
                          : arguments.back() == "--quitters"    ? ringcheck::random_quitters
                          : arguments.back() == "--last-writes" ? ringcheck::random_last_writes
                          : arguments.back() == "--races"       ? ringcheck::random_races
                          : arguments.back() == "--mark-edges"  ? ringcheck::random_marked_edges
                          : arguments.back() == "--loops"       ? ringcheck::loops_file
                          : arguments.back() == "--timed"       ? ringcheck::timed_file
                          : arguments.back() == "--litmus"      ? ringcheck::litmus_test
                                                                : ringcheck::random_file;
  const uint64_t first = std::stoull(arguments[0]);
  return arguments.size() == 1 || arguments[1].starts_with("--")
             ? ringcheck::print_variant(variant_of(first))
             : ringcheck::compare_seeds(variant_of, first, std::stoull(arguments[1]),
                                        std::ranges::count(arguments, "--proof") != 0    ? "pulled"
                                        : std::ranges::count(arguments, "--pulled") != 0 ? "small"
                                                                                         : "literal");
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
