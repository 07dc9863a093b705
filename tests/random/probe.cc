#include "random/probe.h"

#include <fmt/format.h>

#include <algorithm>

namespace ringcheck::generator {

Probe::Probe(World& world) : world_(world), dice_(world.dice), endings_(world.actors.size()) {
  std::vector<size_t> observers;
  for (size_t i = 0; i < world.actors.size(); ++i) {
    if (world.actors[i].ends && world.actors[i].observations > 0) {
      observers.push_back(i);
    }
  }
  place_ = observers.empty() ? dice_.one_of({kFinal, kInvariant})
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

std::string Probe::for_survey() const {
  std::string covers;
  for (const std::string& term : terms_) {
    covers += fmt::format("cover \"{0}\": {0};\n", term);
  }
  return world_.render(endings_, covers);
}

std::string Probe::bare() const { return world_.render(std::vector<std::string>(endings_.size()), ""); }

void Probe::discard_unfinished(Likelihoods& likelihood) const {
  if (place_ == kThread) {
    likelihood.erase(Observation{0});
  }
}

std::string Probe::forbidding(const Observation& rare) const {
  return requiring("!(" + matches(rare) + ")", "");
}

std::string Probe::allowing_only(const Likelihoods& possible) const {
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

// A thread's registers as one number from 1 to 64.
std::string Probe::registers_of(size_t thread) const {
  std::string code = "1";
  for (int i = 0; i < std::min(world_.actors[thread].observations, kRegisters); ++i) {
    code += fmt::format(" + {} * (r{} - {})", 1 << (2 * i), i, world_.low);
  }
  return code;
}

std::string Probe::matches(const Observation& observation) const {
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

std::string Probe::requiring(const std::string& holds, const std::string& covers) const {
  if (place_ != kThread) {
    return world_.render(endings_, fill("$1$2 $3;\n", {covers, at_rest() ? "final" : "invariant", holds}));
  }
  const bool must_end = !world_.actors[thread_].is_service;
  const char* check = dice_.one_of({"assert($1);", "assert($1);", "assert($1);", "assert($1, \"observed\");",
                                    "var fits: 1..1 = $1;", "if (!($1)) { loop { } }"});
  if (must_end && dice_.chance(30)) {
    check =
        dice_.one_of({"await ($1);", "await ($1);", "while (!($1)) { mfence; }", "choose { when ($1) { } }"});
  } else if (dice_.chance(8)) {
    check = "if (!($1)) { abort; }";
  }
  std::vector<std::string> endings(endings_.size());
  endings[thread_] = covers + fill(check, {holds});
  return world_.render(endings, "");
}

}  // namespace ringcheck::generator
