#include "random/generator.h"

#include <fmt/format.h>

#include <algorithm>

#include "language/frontend.h"
#include "random/drafts.h"
#include "random/survey.h"

namespace ringcheck {
namespace generator {
namespace {

constexpr size_t kLeastStates = 100;
constexpr size_t kMostObservations = 48;

// What the variant should turn out to be.
enum class Aim : uint8_t { kSafe, kRareObservation, kOwnViolation };

// What a property looks at, and when. A thread's own check leaves the merges most free, since no property
// then reads memory.
class Probe {
 public:
  enum Place : uint8_t { kThread, kFinal, kInvariant };

  explicit Probe(World& world) : world_(world), dice_(world.dice), endings_(world.actors.size()) {
    std::vector<size_t> observers;
    for (size_t i = 0; i < world.actors.size(); ++i) {
      if (world.actors[i].ends && world.actors[i].observations > 0) {
        observers.push_back(i);
      }
    }
    place_ = observers.empty()
                 ? dice_.one_of({kFinal, kInvariant})
                 : dice_.one_of({kThread, kThread, kThread, kThread, kFinal, kFinal, kInvariant});
    if (place_ == kThread) {
      // Of two, the one that observed more.
      thread_ = std::ranges::max({dice_.among(observers), dice_.among(observers)}, {},
                                 [&](size_t i) { return world.actors[i].observations; });
      observers = {thread_};
    }
    for (const size_t i : observers) {
      if (place_ == kThread || dice_.chance(place_ == kFinal ? 75 : 30)) {
        terms_.push_back(fmt::format("{}.seen{}", world.actors[i].host, i));
        endings_[i] = fmt::format("{} = {};", terms_.back(), registers_of(i));
      }
    }
    const int words = place_ == kThread ? 0 : terms_.empty() ? dice_.between(2, 3) : dice_.between(0, 2);
    for (int i = 0; i < words; ++i) {
      terms_.push_back(world.touched.empty() ? "a.x" : dice_.among(world.touched));
    }
  }

  bool at_rest() const { return place_ == kFinal; }

  // The draft, with each term as a cover.
  std::string for_survey() const {
    std::string covers;
    for (const std::string& term : terms_) {
      covers += fmt::format("cover \"{0}\": {0};\n", term);
    }
    return world_.render(endings_, covers);
  }

  // The draft with nothing added.
  std::string bare() const { return world_.render(std::vector<std::string>(endings_.size()), ""); }

  // Leaves out the states in which the thread has not yet reached its check.
  void discard_unfinished(std::map<Observation, double>& likelihood) const {
    if (place_ == kThread) {
      likelihood.erase(Observation{0});
    }
  }

  std::string forbidding(const Observation& rare) const { return requiring("!(" + matches(rare) + ")", ""); }

  // Each observation is also a cover, so that an engine which loses one can be caught on a safe variant.
  std::string allowing_only(const std::map<Observation, double>& possible) const {
    std::vector<std::string> alternatives;
    std::string covers;
    const bool has_covers = place_ == kThread || (place_ == kInvariant && dice_.chance(50));
    for (const auto& [observation, likelihood] : possible) {
      alternatives.push_back(matches(observation));
      if (has_covers) {
        covers += fill(place_ == kThread ? "if ($2) { cover(\"saw $1\"); }\n  " : "cover \"saw $1\": $2;\n",
                       {fmt::format("{}", fmt::join(observation, " ")), alternatives.back()});
      }
    }
    return requiring(fmt::format("{}", fmt::join(alternatives, " || ")), covers);
  }

 private:
  // A thread's registers as one number from 1 to 64.
  std::string registers_of(size_t thread) const {
    std::string code = "1";
    for (int i = 0; i < std::min(world_.actors[thread].observations, kRegisters); ++i) {
      code += fmt::format(" + {} * (r{} - {})", 1 << (2 * i), i, world_.low);
    }
    return code;
  }

  std::string matches(const Observation& observation) const {
    std::vector<std::string> parts;
    if (place_ == kThread) {
      for (int i = 0; i < std::min(world_.actors[thread_].observations, kRegisters); ++i) {
        parts.push_back(fmt::format("r{} == {}", i, world_.low + ((observation[0] - 1) >> (2 * i) & 3)));
      }
    } else {
      for (size_t i = 0; i < terms_.size(); ++i) {
        parts.push_back(fmt::format("{} == {}", terms_[i], observation[i]));
      }
    }
    return fmt::format("{}", fmt::join(parts, " && "));
  }

  std::string requiring(const std::string& holds, const std::string& covers) const {
    if (place_ != kThread) {
      return world_.render(endings_, fill("$1$2 $3;\n", {covers, at_rest() ? "final" : "invariant", holds}));
    }
    const bool must_end = !world_.actors[thread_].is_service;
    const char* check =
        dice_.one_of({"assert($1);", "assert($1);", "assert($1);", "assert($1, \"observed\");",
                      "var fits: 1..1 = $1;", "if (!($1)) { loop { } }"});
    if (must_end && dice_.chance(30)) {
      check = dice_.one_of(
          {"await ($1);", "await ($1);", "while (!($1)) { mfence; }", "choose { when ($1) { } }"});
    } else if (dice_.chance(8)) {
      check = "if (!($1)) { abort; }";
    }
    std::vector<std::string> endings(endings_.size());
    endings[thread_] = covers + fill(check, {holds});
    return world_.render(endings, "");
  }

  World& world_;
  Dice& dice_;
  Place place_ = kThread;
  size_t thread_ = 0;
  std::vector<std::string> terms_;
  std::vector<std::string> endings_;
};

void draft(World& world, bool is_free_form) { (is_free_form ? draft_free_form : draft_skeleton)(world); }

// Mostly the least likely one.
Observation rare_observation(Dice& dice, const std::map<Observation, double>& likelihood) {
  std::vector<std::pair<double, Observation>> ranked;
  ranked.reserve(likelihood.size());
  for (const auto& [observation, odds] : likelihood) {
    ranked.emplace_back(odds, observation);
  }
  std::ranges::sort(ranked);
  return ranked[dice.chance(55) ? 0 : dice.between(0, (static_cast<int>(ranked.size()) - 1) * 2 / 3)].second;
}

// Gives nothing if this draft does not suit the aim.
std::optional<std::string> attempt(Dice& dice, Aim aim, bool is_free_form, size_t max_states) {
  World world(dice);
  draft(world, is_free_form);
  const Probe probe(world);
  const std::string text = aim == Aim::kOwnViolation ? probe.bare() : probe.for_survey();
  Survey found = survey(build_program({{{"draft.ring", text}}, {}}), probe.at_rest(), max_states);
  if (found.too_large || found.states < kLeastStates) {
    return std::nullopt;
  }
  if (aim == Aim::kOwnViolation) {
    // Drafts that hang or overrun a type are common, and most do so on every schedule.
    const int percent = found.may_hang                             ? 20
                        : found.violation == ViolationKind::kRange ? 25
                        : found.violation                          ? 100
                                                                   : 0;
    return dice.chance(percent) ? std::optional(text) : std::nullopt;
  }
  probe.discard_unfinished(found.likelihood);
  const size_t observations = found.likelihood.size();
  if (found.violation || found.may_hang || observations < (dice.chance(75) ? 3U : 2U)) {
    return std::nullopt;
  }
  if (aim == Aim::kRareObservation) {
    return probe.forbidding(rare_observation(dice, found.likelihood));
  }
  if (observations > kMostObservations) {
    return std::nullopt;
  }
  return dice.chance(10) ? probe.bare() : probe.allowing_only(found.likelihood);
}

}  // namespace
}  // namespace generator

std::string random_variant(uint64_t seed) {
  using generator::Aim;
  generator::Dice dice(seed);
  const Aim aim = dice.chance(48) ? Aim::kSafe : dice.chance(72) ? Aim::kRareObservation : Aim::kOwnViolation;
  const bool is_free_form = dice.chance(55);
  const size_t max_states = dice.one_of({1'500, 3'000, 3'000, 8'000, 8'000, 20'000, 50'000});
  while (true) {
    if (const std::optional<std::string> text = generator::attempt(dice, aim, is_free_form, max_states)) {
      return fmt::format("// Random variant {}.\n{}", seed, *text);
    }
  }
}

std::string random_draft(uint64_t seed) {
  generator::Dice dice(seed);
  generator::World world(dice);
  generator::draft(world, dice.chance(55));
  return generator::Probe(world).for_survey();
}

}  // namespace ringcheck
