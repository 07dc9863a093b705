// The log of any run of literal steps must conform, whatever the search leaves out. RINGCHECK_CONFORM_SEEDS
// tries more.
#include "conform/conform.h"

#include <gmock/gmock.h>

#include "language/frontend.h"
#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/crashes.h"
#include "random/dice.h"
#include "random/event_loops.h"
#include "random/failures.h"
#include "random/generator.h"
#include "random/pieces.h"
#include "random/signals.h"
#include "reference/trace/numbering.h"

namespace ringcheck {
namespace {

using conform::Answer;

Variant variant_to_log(uint64_t seed) {
  constexpr std::array kSources = {random_aftermath, random_buffered_calls, random_crashes, random_failure,
                                   random_pieces,    random_rails,          random_signals};
  if (seed % 3 == 0) return {{{"random.ring", seed % 2 == 0 ? random_draft(seed) : random_event_loop(seed)}}};
  return kSources.at(seed / 3 % kSources.size())(seed);
}

// The run may end in a violation. It has no events if no sequence numbers allow it.
std::vector<LoggedEvent> events_of_a_run(const Program& program, generator::Dice& dice) {
  constexpr size_t kMostEvents = 30;
  const Fabric fabric(program);
  State state;
  if (!fabric.start(state).ok()) return {};
  std::vector<LoggedEvent> events;
  Numbering numbering(fabric);
  for (int taken = 0; taken < 1000; ++taken) {
    std::vector<Step> steps;
    fabric.list_all(state, steps);
    if (dice.chance(85)) std::erase_if(steps, [](Step step) { return is_fault(step.kind); });
    if (steps.empty()) continue;
    const Step step = dice.among(steps);
    const std::optional<LoggedEvent> event = logged_event(fabric, state, step);
    if (event && events.size() < kMostEvents) events.push_back(*event);
    if (State copy = state; !numbering.apply(copy, step)) return {};
    if (!fabric.apply(state, step).ok()) break;
  }
  return events;
}

Answer answer_for(const Program& program, const std::vector<LoggedEvent>& events) {
  conform::Logs logs(program);
  for (const LoggedEvent& event : events) logs.read("log", json_line(event));
  return conform::hold_against(program, logs, [](uint64_t states, uint64_t) { return states < 20'000; });
}

TEST(Conform, EachRunOfLiteralStepsConformsAndNoneWithAForeignId) {
  const char* const asked = std::getenv("RINGCHECK_CONFORM_SEEDS");
  const uint64_t seeds = asked != nullptr ? std::stoull(asked) : 60;
  std::map<Answer::Kind, uint64_t> good;
  std::map<Answer::Kind, uint64_t> bad;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    const Program program = build_program(variant_to_log(seed));
    generator::Dice dice(seed);
    std::vector<LoggedEvent> events = events_of_a_run(program, dice);
    if (events.empty()) continue;
    const Answer answer = answer_for(program, events);
    ++good[answer.kind];
    EXPECT_TRUE(answer.kind == Answer::kConforms || answer.searched.end == conform::Searched::kStopped)
        << "seed " << seed << answer.reason;
    events[dice.between(0, static_cast<int>(events.size()) - 1)].id = -1;
    ++bad[answer_for(program, events).kind];
  }
  EXPECT_GT(good[Answer::kConforms], seeds / 3);
  EXPECT_GT(bad[Answer::kDiffers], seeds / 4);
  EXPECT_EQ(bad[Answer::kConforms], 0);
}

TEST(Conform, ASearchThatLacksRoomIsNotTakenToItsEnd) {
  const Program program = build_program({{{"a.ring", R"(
      fabric { } host h { mem a: bool; mem b: bool; mem c: bool; } host g { } qp q: h <-> g;
      process writer on h { a = true; b = true; c = true; flush(q, id = 1); }
      service reader on h { await (c && b && a); }
      service counter on g {
        var x: 0..250; var y: 0..250;
        loop { choose { when (x < 250) { x += 1; } when (y < 250) { y += 1; } } } })"}}});
  conform::Logs logs(program);
  logs.read("log", R"({"host":"h","thread":"writer","event":"post","id":2})");
  std::vector<uint64_t> searches;
  const Answer answer = conform::hold_against(program, logs, [&](uint64_t states, uint64_t) {
    if (searches.empty() || states < searches.back()) searches.push_back(0);
    searches.back() = states;
    return true;
  });
  EXPECT_EQ(answer.kind, Answer::kDiffers);
  EXPECT_THAT(searches, testing::ElementsAre(testing::Lt(101'000), 251 * 251));
}

}  // namespace
}  // namespace ringcheck
