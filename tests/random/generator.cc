#include "random/generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "language/frontend.h"
#include "random/contrasts.h"
#include "random/drafts.h"
#include "random/event_loops.h"
#include "random/probe.h"

namespace ringcheck {
namespace generator {
namespace {

constexpr uint64_t kEndlessOneIn = 16;
constexpr uint64_t kHostRaceOneIn = 16;
constexpr uint64_t kRecoveryOneIn = 16;
constexpr uint64_t kLandingOneIn = 16;
constexpr uint64_t kLeftoversOneIn = 4;
constexpr uint64_t kSlotsOneIn = 64;
constexpr size_t kLeastStates = 100;
constexpr size_t kMostObservations = 48;
constexpr size_t kEffortOfDraft = 5;
constexpr size_t kPatience = 30'000;  // The effort after which a wish gives up one of its features.

// What the variant should turn out to be.
enum class Aim : uint8_t { kSafe, kRareObservation, kOwnViolation };

using Drafter = void (*)(World& world);

Drafter draw_drafter(Dice& dice, int free_form_percent) {
  if (dice.chance(25)) {
    return draft_with_resources;
  }
  return dice.chance(free_form_percent) ? draft_free_form : dice.chance(60) ? draft_skeleton : draft_duplex;
}

// What one seed asks of its variant. Without `features`, the simple drafts, which are refused least often,
// would crowd out the others.
struct Wish {
  Aim aim = Aim::kSafe;
  Drafter draft = nullptr;
  size_t max_states = 0;
  std::vector<std::string_view> features;  // Pieces of text.
  const Contrast* contrast = nullptr;      // A rule that the verdict must depend on.
};

Wish draw_wish(Dice& dice) {
  // clang-format off
  const std::vector<std::string_view> features = {
      "write_from(", "read(", "fetch_add(", "compare_swap(", "flush(", "recv(", "imm =", "fence =", "words =",
      " for j ", "var id", "signaled = r", "close(", "close(", "settle(", "settle(", "drained(", "drained(",
      "failed(", "failed(", "has_room(", "has_notice(", "has_completion(", "q[lane]", "loop {", "loop {", "while (",
      "for (", "choose", "await (", "any(", "abort;", "deliver(", "mfence", "cpu = arm", "load_fence", "store_fence", "cpu_", "device", "device", "strict", "self", "ownership", "ownership", "+= 1", "fn f", "v[", "host d",
      "= overflow", "= early", "= any;", "= word;", "depth = 1", "loss = 1", "loss = 2", "link_failures = 1",
      "nic_failures = 1", "nic_failures = 1", "send(c, b.x", "var taken"};
  // clang-format on
  Wish wish;
  wish.aim = dice.chance(48) ? Aim::kSafe : dice.chance(72) ? Aim::kRareObservation : Aim::kOwnViolation;
  wish.draft = draw_drafter(dice, 45);
  wish.max_states = dice.one_of({1'500, 3'000, 3'000, 8'000, 8'000, 20'000, 50'000});
  if (wish.draft == draft_duplex || wish.draft == draft_with_resources) {
    wish.max_states = std::max<size_t>(wish.max_states, 8'000);
    return wish;
  }
  if (wish.aim != Aim::kOwnViolation && dice.chance(40)) {
    wish.contrast = &contrasts()[dice.between(0, static_cast<int>(contrasts().size()) - 1)];
    wish.features = wish.contrast->features;
    wish.draft = dice.chance(25) ? draft_free_form : draft_skeleton;
    wish.max_states = 1'000;
    return wish;
  }
  for (int count = dice.one_of({0, 1, 1, 2, 2, 2}); count > 0; --count) {
    wish.features.push_back(dice.among(features));
  }
  return wish;
}

// Mostly the least likely one.
Observation rare_observation(Dice& dice, const Likelihoods& likelihood) {
  std::vector<std::pair<double, Observation>> ranked;
  ranked.reserve(likelihood.size());
  for (const auto& [observation, odds] : likelihood) {
    ranked.emplace_back(odds, observation);
  }
  std::ranges::sort(ranked);
  return ranked[dice.chance(55) ? 0 : dice.between(0, (static_cast<int>(ranked.size()) - 1) * 2 / 3)].second;
}

// A variant that tells the real fabric from the changed one, if their observations differ.
std::optional<std::string> aim_at_difference(const Probe& probe, Aim aim, const Likelihoods& real,
                                             const Likelihoods& changed) {
  const auto lost =
      std::ranges::find_if(real, [&](const auto& each) { return !changed.contains(each.first); });
  if (real.empty() || (lost == real.end() && real.size() == changed.size())) {
    return std::nullopt;
  }
  const bool by_verdict = lost != real.end() && (aim == Aim::kRareObservation || probe.at_rest());
  return by_verdict ? probe.forbidding(lost->first) : probe.allowing_only(real);
}

// Gives nothing if this draft does not suit the wish. Adds what it cost to `effort`, counted in states.
std::optional<std::string> attempt(Dice& dice, const Wish& wish, size_t& effort) {
  const Aim aim = wish.aim;
  World world(dice);
  wish.draft(world);
  const Probe probe(world);
  const std::string text = aim == Aim::kOwnViolation ? probe.bare() : probe.for_survey();
  effort += kEffortOfDraft;
  if (!std::ranges::all_of(wish.features,
                           [&](std::string_view each) { return text.find(each) != std::string::npos; })) {
    return std::nullopt;
  }
  Program program = build_program({{{"draft.ring", text}}, {}});
  Survey found = survey(program, probe.at_rest(), wish.max_states);
  effort += found.states;
  if (found.too_large || found.states < (wish.contrast != nullptr ? kLeastStates / 4 : kLeastStates)) {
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
  if (found.violation || found.may_hang || observations > kMostObservations) {
    return std::nullopt;
  }
  if (wish.contrast != nullptr) {
    wish.contrast->change(program);
    // Code that dates its old answers runs on no other CPU than the one that it was built for.
    if (program.cpu != Cpu::kArm && std::ranges::any_of(program.threads, &Thread::answer_dates))
      return std::nullopt;
    Survey changed = survey(program, probe.at_rest(), 4 * wish.max_states);
    effort += changed.states;
    probe.discard_unfinished(changed.likelihood);
    return changed.too_large || changed.violation
               ? std::nullopt
               : aim_at_difference(probe, aim, found.likelihood, changed.likelihood);
  }
  if (observations < (dice.chance(75) ? 3U : 2U)) {
    return std::nullopt;
  }
  if (aim == Aim::kRareObservation) {
    return probe.forbidding(rare_observation(dice, found.likelihood));
  }
  return dice.chance(5) ? probe.bare() : probe.allowing_only(found.likelihood);
}

std::string first_valid(const std::function<std::string()>& draw) {
  for (;;) {
    const std::string text = draw();
    try {
      build_program(Variant{{{"random.ring", text}}, {}});
      return text;
    } catch (const InputError&) {
      continue;
    }
  }
}

}  // namespace
}  // namespace generator

std::string random_variant(uint64_t seed) {
  generator::Dice dice(seed);
  if (seed % generator::kEndlessOneIn == generator::kEndlessOneIn - 1) {
    return fmt::format("// Random variant {}.\n{}", seed, generator::endless_ring(dice));
  }
  if (seed % generator::kRecoveryOneIn == 6) {
    return fmt::format("// Random variant {}.\n{}", seed, generator::recovering_transfer(dice));
  }
  if (seed % generator::kLandingOneIn == 11) {
    return fmt::format("// Random variant {}.\n{}", seed, generator::late_landings(dice));
  }
  if (seed % generator::kSlotsOneIn == 8) {
    return fmt::format("// Random variant {}.\n{}", seed, generator::shared_slots(dice));
  }
  generator::Wish wish = generator::draw_wish(dice);
  if (seed % generator::kHostRaceOneIn == 1) {
    wish = {.aim = wish.aim, .draft = generator::draft_host_race, .max_states = 8'000};
  }
  if (seed % generator::kLeftoversOneIn == 0) {
    wish = {.aim = wish.aim,
            .draft = dice.chance(25)   ? generator::draft_buffers
                     : dice.chance(20) ? generator::draft_cursors
                                       : generator::draft_leftovers,
            .max_states = 12'000};
  }
  size_t effort = 0;
  while (true) {
    if (effort > generator::kPatience * (wish.contrast != nullptr ? 4 : 1) + wish.max_states &&
        !wish.features.empty()) {
      wish.features.pop_back();
      wish.contrast = nullptr;
      wish.draft = generator::draw_drafter(dice, 45);
      effort = 0;
    }
    if (const std::optional<std::string> text = generator::attempt(dice, wish, effort)) {
      return fmt::format("// Random variant {}.\n{}", seed, *text);
    }
  }
}

std::string random_leftovers(uint64_t index) { return random_variant(index * generator::kLeftoversOneIn); }

std::string random_pending(uint64_t seed) {
  generator::Dice dice(seed);
  return fmt::format("// Pending work {}.\n{}", seed,
                     generator::first_valid([&] { return generator::pending_work(dice); }));
}

std::string random_timed(uint64_t seed) {
  generator::Dice dice(seed);
  if (seed % 4 == 0) {
    return generator::first_valid([&] { return generator::datagram_exchange(dice); });
  }
  const std::string plain = seed % 4 == 1   ? random_variant(seed / 4)
                            : seed % 8 == 2 ? generator::endless_ring(dice)
                            : seed % 8 == 6 ? random_event_loop(seed)
                                            : random_pending(seed);
  return generator::first_valid([&] { return generator::with_insertions(dice, plain); });
}

std::string random_draft(uint64_t seed) {
  generator::Dice dice(seed);
  generator::World world(dice);
  generator::draw_drafter(dice, 45)(world);
  return generator::Probe(world).for_survey();
}

}  // namespace ringcheck
