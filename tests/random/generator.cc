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
constexpr size_t kEffortOfDraft = 10;
constexpr size_t kPatience = 30'000;  // The effort after which a wish gives up one of its features.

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
      const std::string word = world.touched.empty() ? "a.x" : dice_.among(world.touched);
      if (std::ranges::count(terms_, word) == 0) {
        terms_.push_back(word);
      }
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

// What one seed asks of its variant. Without `features`, the simple drafts, which are refused least often,
// would crowd out the others.
struct Wish {
  Aim aim = Aim::kSafe;
  bool is_free_form = true;
  size_t max_states = 0;
  std::vector<std::string_view> features;  // Pieces of text.
};

Wish draw_wish(Dice& dice) {
  // clang-format off
  const std::vector<std::string_view> features = {
      "write_from(", "read(", "fetch_add(", "compare_swap(", "flush(", "recv(", "imm =", "fence =", "words =",
      " for j ", "var id", "signaled = r", "close(", "close(", "settle(", "settle(", "drained(", "drained(",
      "failed(", "failed(", "has_room(", "has_notice(", "has_completion(", "q[lane]", "loop {", "loop {", "while (",
      "for (", "choose", "await (", "any(", "abort;", "deliver(", "mfence", "+= 1", "fn f", "v[", "host d",
      "= overflow", "= early", "= any;", "= word;", "depth = 1", "loss = 1", "loss = 2", "link_failures = 1",
      "nic_failures = 1", "nic_failures = 1", "send(c, b.x", "var taken"};
  // clang-format on
  Wish wish;
  wish.aim = dice.chance(48) ? Aim::kSafe : dice.chance(72) ? Aim::kRareObservation : Aim::kOwnViolation;
  wish.is_free_form = dice.chance(55);
  wish.max_states = dice.one_of({1'500, 3'000, 3'000, 8'000, 8'000, 20'000, 50'000});
  for (int count = dice.one_of({0, 1, 1, 2, 2, 2}); count > 0; --count) {
    wish.features.push_back(dice.among(features));
  }
  return wish;
}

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

// Gives nothing if this draft does not suit the wish. Adds what it cost to `effort`, counted in states.
std::optional<std::string> attempt(Dice& dice, const Wish& wish, size_t& effort) {
  const Aim aim = wish.aim;
  World world(dice);
  draft(world, wish.is_free_form);
  const Probe probe(world);
  const std::string text = aim == Aim::kOwnViolation ? probe.bare() : probe.for_survey();
  effort += kEffortOfDraft;
  if (!std::ranges::all_of(wish.features,
                           [&](std::string_view each) { return text.find(each) != std::string::npos; })) {
    return std::nullopt;
  }
  Survey found = survey(build_program({{{"draft.ring", text}}, {}}), probe.at_rest(), wish.max_states);
  effort += found.states;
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
  return dice.chance(5) ? probe.bare() : probe.allowing_only(found.likelihood);
}

}  // namespace
}  // namespace generator

std::string random_variant(uint64_t seed) {
  generator::Dice dice(seed);
  generator::Wish wish = generator::draw_wish(dice);
  size_t effort = 0;
  while (true) {
    if (effort > generator::kPatience + wish.max_states && !wish.features.empty()) {
      wish.features.pop_back();
      wish.is_free_form = dice.chance(50);
      effort = 0;
    }
    if (const std::optional<std::string> text = generator::attempt(dice, wish, effort)) {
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
