// compare_variants FIRST COUNT [SOURCE] [--pulled | --proof] [--texts=FOLDER]: compares the engines on the
// variants of those seeds, and counts the variants that reach each rule for dead values. With --pulled it
// compares only pulled steps with small ones, which is much quicker; with --proof, only a proof with pulled
// steps. To draw a variant can take twice as long as to compare it, so FOLDER keeps the texts for later runs.
// compare_variants SEED [SOURCE]: prints that variant.
// compare_variants FILE.ring [NAME=VALUE]...: compares the engines on a file.
// compare_variants --sources: lists the sources.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iterator>
#include <stdexcept>
#include <string>
#include <vector>

#include "differential/comparison.h"
#include "differential/dead_rules.h"
#include "language/frontend.h"
#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/bystanders.h"
#include "random/consumers.h"
#include "random/crashes.h"
#include "random/doorbells.h"
#include "random/event_loops.h"
#include "random/exemptions.h"
#include "random/failures.h"
#include "random/gates.h"
#include "random/generator.h"
#include "random/giving_up.h"
#include "random/handshakes.h"
#include "random/idlers.h"
#include "random/mutants.h"
#include "random/pieces.h"
#include "random/races.h"
#include "random/reorderings.h"
#include "random/rests.h"
#include "random/scenes.h"
#include "random/signals.h"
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

template <std::string (*text_of)(uint64_t)>
Variant file_of(uint64_t seed) {
  return {{{"random.ring", text_of(seed)}}, {}};
}

std::string random_reordering(uint64_t seed) {
  return seed % 3 == 0   ? random_relaxed_atomics(seed)
         : seed % 3 == 1 ? random_late_loads(seed)
                         : random_early_tests(seed);
}

std::string random_dates(uint64_t seed) {
  return seed % 4 == 3   ? small::variant_of(small::random_threads(seed), 2)
         : seed % 8 == 2 ? random_dependent_tests(seed)
                         : random_dated_loads(seed);
}

struct VariantSource {
  std::string_view option;
  Variant (*variant_of)(uint64_t seed);
  std::string_view aim;
};

const std::vector<VariantSource> kVariantSources = {
    {"--random", file_of<random_variant>, "anything; the default"},
    {"--leftovers", file_of<random_leftovers>, "dead values"},
    {"--pending", file_of<random_pending>, "pulled steps"},
    {"--loops", file_of<random_event_loop>, "deferred polls"},
    {"--tickets", file_of<random_ticket_draws>, "outrun values"},
    {"--rests", file_of<random_rests>, "quiet states and the edges of ranges"},
    {"--timed", file_of<random_timed>, "timers, datagrams, assumptions and atomic blocks"},
    {"--exemptions", file_of<random_exemptions>, "lanes that hang or are shut down, with `exempt` lines"},
    {"--giving-up", file_of<random_giving_up>, "aborts after faults of several kinds, and several goals"},
    {"--reorderings", file_of<random_reordering>, "relaxed atomics, and stores or tests that pass loads"},
    {"--dates", file_of<random_dates>, "dependent loads and locks under `arm`"},
    {"--calls", random_buffered_calls, "polls, receives and posts behind buffered stores"},
    {"--aftermaths", random_aftermath, "what outlasts a revocation, an error or a reset"},
    {"--bystanders", random_bystanders, "events that a step need not pull"},
    {"--credits", random_credits, "words that a proof places early"},
    {"--crashes", random_crashes, "hosts that crash and words that persist"},
    {"--pieces", random_pieces, "the events of `srd` and `ud`"},
    {"--rails", random_rails, "what a dead rail leaves behind"},
    {"--strays", random_strays, "copies and old answers that outlive a reset"},
    {"--signals", random_signals, "timers and armed queues"},
    {"--handshakes", random_handshakes, "resets that name their connections"},
    {"--doorbells", random_doorbells, "news of a receive that can outrun it"},
    {"--failures", random_failure, "the completions and the words of failed requests"},
    {"--late-runs", random_late_run, "dead adapters that still serve, late results and orphans"},
    {"--unheeded", random_unheeded_run, "reads that are sent again, and dead adapters that ignore a close"},
    {"--scenes", file_of<random_scene>, "tiny mixes of shared ends, faults, regions and results"},
    {"--consumers", random_consumers, "deliveries that only seem due"},
    {"--gates", random_gates, "commits that only seem gated"},
    {"--heartbeats", random_heartbeats, "hangs beside steps that a proof joins or defers"},
    {"--standoffs", random_standoffs, "hangs behind time-outs that only seem heeded"},
    {"--watchers", random_watchers, "hangs behind time-outs that only seem watched"},
    {"--read-backs", random_read_backs, "reads and waits on device memory that has yet to drain"},
    {"--cut-samples", random_cut_samples, "reads and flushes that an error cuts off"},
    {"--reconnections", random_reconnections, "writes that a fresh connection can pass"},
    {"--idlers", random_idlers, "hangs in which threads go on moving"},
    {"--quitters", random_quitters, "loops that may or may not put off an `abort`"},
    {"--last-writes", random_last_writes, "ways out that depend on the order of racing writes"},
    {"--races", random_races, "readers that a proof lets run ahead"},
    {"--mark-edges", random_marked_edges, "the rarer conditions of marks"},
    {"--protocols", mutant_of_protocol, "mutants of the coupled night"},
    {"--outsiders", mutant_of_outsider, "mutants of an outsider's rings"},
    {"--triggers", mutant_of_trigger, "mutants of the variants on which a reduction once lost a run"},
    {"--litmus", litmus_test, "the `expect` lines of the litmus tests"},
};

// A variant with imports or defines is cheap to draw, and is not kept.
Variant kept_variant(const VariantSource& source, uint64_t seed, const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / fmt::format("{}-{}.ring", source.option.substr(2), seed);
  if (std::ifstream kept(path); kept) {
    return {{{"random.ring", std::string(std::istreambuf_iterator<char>(kept), {})}}, {}};
  }
  Variant variant = source.variant_of(seed);
  if (variant.files.size() == 1 && variant.defines.empty()) {
    const std::string draft = fmt::format("{}.{}", path.string(), getpid());
    if (!(std::ofstream(draft) << variant.files[0].text << std::flush))
      throw std::runtime_error("cannot write " + draft);
    std::filesystem::rename(draft, path);
  }
  return variant;
}

int print_variant(const Variant& variant) {
  for (const auto& [name, value] : variant.defines) {
    fmt::print("// -D {}={}\n", name, value);
  }
  std::fputs(variant.files[0].text.c_str(), stdout);
  return 0;
}

int compare_seeds(const std::function<Variant(uint64_t)>& variant_of, uint64_t first, uint64_t count,
                  std::string_view judge) {
  const bool only_pulled = judge != "literal";
  std::map<std::string_view, uint64_t> rules;
  uint64_t judged = 0;
  uint64_t unjudged = 0;
  uint64_t safe = 0;
  uint64_t failed = 0;
  uint64_t deferring = 0;
  uint64_t outrunning = 0;
  std::map<Haste, uint64_t> hasty;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const Program program = build_program(variant_of(seed));
    const Comparison result = judge == "pulled"
                                  ? compare_first_proof(program, kMaxPulledStates, kMaxRandomStates)
                              : only_pulled ? compare_pulled_steps(program, kMaxPulledStates)
                                            : compare_engines(program, kMaxRandomStates, seed % 4 == 0);
    for (const auto& [rule, reached] :
         only_pulled ? decltype(dead_rules_reached(program))() : dead_rules_reached(program)) {
      rules[rule] += reached && result.judged ? 1 : 0;
    }
    judged += result.judged ? 1 : 0;
    unjudged += !result.judged && result.disagreement.empty() ? 1 : 0;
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
  fmt::print("{} too large or undecided\n", unjudged);
  fmt::print("{} with deferred polls\n{} with outrun values\n", deferring, outrunning);
  fmt::print("{} with hasty searches that were decided\n{} with undecided ones\n", hasty[Haste::kDecided],
             hasty[Haste::kUndecided]);
  for (const auto& [rule, variants] : rules) {
    fmt::print("{} with dead {}\n", variants, rule);
  }
  return failed == 0 ? 0 : 1;
}

int run_comparison(const std::vector<std::string>& arguments) {
  if (arguments.at(0).ends_with(".ring")) return compare_file(arguments);
  if (arguments[0] == "--sources") {
    for (const VariantSource& source : kVariantSources) fmt::print("{:14} {}\n", source.option, source.aim);
    return 0;
  }
  auto source = kVariantSources.begin();
  std::string_view judge = "literal";
  std::filesystem::path folder;
  std::vector<uint64_t> numbers;
  for (const std::string& argument : arguments) {
    if (!argument.starts_with("--")) {
      numbers.push_back(std::stoull(argument));
    } else if (argument == "--proof" || argument == "--pulled") {
      judge = argument == "--proof" ? "pulled" : "small";
    } else if (argument.starts_with("--texts=")) {
      folder = argument.substr(argument.find('=') + 1);
    } else {
      source = std::ranges::find(kVariantSources, argument, &VariantSource::option);
      if (source == kVariantSources.end()) throw std::invalid_argument("no source is called " + argument);
    }
  }
  const auto variant_of = [&](uint64_t seed) {
    return folder.empty() ? source->variant_of(seed) : kept_variant(*source, seed, folder);
  };
  return numbers.size() == 1 ? print_variant(variant_of(numbers[0]))
                             : compare_seeds(variant_of, numbers.at(0), numbers.at(1), judge);
}

}  // namespace
}  // namespace ringcheck

int main(int argc, char** argv) try {
  return ringcheck::run_comparison({argv + 1, argv + argc});
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
