#include "random/exemptions.h"

#include <fmt/format.h>

#include <set>

#include "language/frontend.h"
#include "random/dice.h"
#include "random/event_loops.h"
#include "random/generator.h"
#include "random/permits.h"
#include "random/ways_out.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// It orders the shutdown on host `a`, and may first bring about the hang that the shutdown would hide.
std::string operator_of_lanes(Dice& dice) {
  return fill(
      "$1 operator on a { $2 $3 $4 }\n",
      {dice.one_of({"process", "service", "service"}),
       dice.one_of({"", "", "", "jam = true;", "jam = true; mfence;", "jam = true; mfence; jam = false;",
                    "loop { choose { when (true) { } when (true) { break; } } }",
                    "write(c, b.jam, true); poll(c);", "write(c, b.jam, true);", "await (head == 1);",
                    "flush(c); poll(c);"}),
       dice.one_of({"stop = true;", "stop = true; write(c, b.stop, true);",
                    "stop = true; write(c, b.stop, true); poll(c);", "write(c, b.stop, true);",
                    "stop = true; close(q);", "stop = true; send(c, 0);"}),
       dice.one_of({"", "", "", "", "jam = true;", "mfence; stop = false;"})});
}

std::string condition_of_lanes(Dice& dice, bool crashes) {
  const std::string word = dice.one_of({"a.stop", "a.stop", "a.stop || b.stop", "a.stop || b.stop", "b.stop",
                                        "a.stop || a.jam || b.stop || b.jam", "a.stop && b.tail == 0"});
  if (crashes) return dice.one_of<std::string>({"crashed(b)", word + " || crashed(b)", word});
  return dice.chance(12) ? dice.one_of({"true", "false"}) : word;
}

std::string lane_with_shutdown(Dice& dice) {
  const bool crashes = dice.chance(15);
  const bool is_endless = dice.chance(55);
  const bool waits = dice.chance(40);
  const auto look = [&] {
    return dice.one_of({"", "", "if (stop) { return; }", "if (stop) { return; }",
                        "if (stop) { await (!stop); }", "await (!jam);",
                        "if (jam) { await (stop); return; }"});
  };
  const auto kind = [&] { return dice.chance(is_endless ? 20 : 60) ? "process" : "service"; };
  const std::string sender = kind();
  const std::string receiver = kind();
  const std::string work =
      !is_endless ? "deliver(s, k);"
                  : dice.one_of({"progress(lane);", "progress(lane);", "if (n == 1) { progress(lane); }"});
  std::string text = fill(
      "fabric { $1 $2 }\nhost a { mem head: mod 2; mem stop: bool; mem jam: bool; }\n"
      "host b $3{ mem tail: mod 2; mem stop: bool; mem jam: bool; }\n"
      "qp q: a <-> b { depth = 1; unplaced = 2; }\nqp c: a <-> b { path = 1; reliable = true; }\n$4",
      {crashes ? "crashes = 1;" : dice.one_of({"", "", "", "", "loss = 1;", "link_failures = 1;"}),
       dice.one_of({"", "", "cpu = sc;", "cpu = arm; stores = 2;"}), crashes ? "crashes " : "",
       is_endless ? "" : "stream s: 2;\n"});
  const char* rounds = is_endless ? "loop" : "for (k in 1..2)";
  text += fill(
      "$1 sender on a {\n  var n: mod 2;\n  $2 {\n    $3\n    $4\n    n += 1; write(q, b.tail, n);\n"
      "    if (poll(q) != OK) { $5 }\n  }\n}\n",
      {sender, rounds, look(),
       dice.one_of({"await (head == n);", "choose { when (head == n) { } when (stop) { return; } }"}),
       dice.one_of({"return;", "return;", "abort;", "fair abort;", "stop = true; return;",
                    is_endless ? "abort for lane;" : ""})});
  text += fill(
      "$1 receiver on b {\n  var n: mod 2;\n  $2 {\n    $3\n    $4\n    n += 1; $5\n"
      "    if ($6) { write(q, a.head, n); if (poll(q) != OK) { $7 } }\n  }\n}\n",
      {receiver, rounds, look(),
       dice.one_of({"await (tail != n);", "while (tail == n) { if (stop) { return; } }",
                    "choose { when (tail != n) { } when (stop || has_notice(c)) { return; } }"}),
       work, dice.one_of({"true", "true", "true", "true", "n == 0", "!jam"}),
       dice.one_of({"", "abort;", "stop = true;"})});
  text += operator_of_lanes(dice) + (waits ? "process waiter on a { await (stop); }\n" : "");
  text += is_endless ? dice.maybe(50, "service live on a { loop { mfence; progress; } }\n")
                     : dice.maybe(30, "final a.stop || b.stop || b.tail == 0;\n");
  const auto exempt = [&](const char* duty, int percent) {
    return dice.maybe(percent, fill("exempt $1 when $2;\n", {duty, condition_of_lanes(dice, crashes)}));
  };
  text += exempt(is_endless ? "lane" : "s", 95);
  if (sender == "process") text += exempt("sender", 85);
  if (receiver == "process") text += exempt("receiver", 85);
  if (waits) text += exempt("waiter", 50);
  return text;
}

// Exempts all that a variant of another source owes, by its own words. Some process then waits for ever, so
// the verdict turns on which quiet states are asked.
std::string with_watched_duties(std::string text, Dice& dice) {
  const Program program = build_program({{{"random.ring", text}}, {}});
  std::vector<std::string> tests;
  for (const Array& array : program.arrays) {
    if (array.name.starts_with('(') || array.is_lock || array.shape.size() > 1) continue;
    const std::string index = array.shape.empty() ? "" : fmt::format("[{}]", dice.between(0, array.size - 1));
    tests.push_back(fmt::format("{}.{}{} {} {}", program.hosts[array.host], array.name, index,
                                dice.one_of({"==", "!="}), array.initial + dice.one_of({0, 0, 1, 1, 2})));
  }
  if (tests.empty()) return text;
  // The quiet states in which it holds are a few, and seldom the first or the last.
  const std::string rare =
      fill("($1) && ($2) && ($3)", {dice.among(tests), dice.among(tests), dice.among(tests)});
  const bool has_probe = dice.chance(60);
  if (has_probe)
    text += fill("process probe_ on $1 { await (false); }\nexempt probe_ when !($2);\n",
                 {program.hosts[0], rare});
  std::set<std::string> duties;
  for (const Thread& thread : program.threads) {
    if (!thread.is_service) duties.insert("process " + thread.name);
  }
  for (const Stream& stream : program.streams) duties.insert("stream " + stream.name);
  for (const ProgressGoal& goal : program.goals) {
    if (goal.stream == kNone && !goal.is_end)
      duties.insert("goal " + (goal.name.empty() ? program.threads[goal.threads[0]].name : goal.name));
  }
  for (const std::string& duty : duties)
    text += fill("exempt $1 when $2;\n", {duty, has_probe ? dice.among(tests) : "!(" + rare + ")"});
  return text;
}

}  // namespace

std::string random_exemptions(uint64_t seed) {
  Dice dice(seed);
  if (seed % 2 == 1) {
    const uint64_t other = seed / 8;
    return with_watched_duties(seed % 8 == 1   ? random_last_writes(other).files[0].text
                               : seed % 8 == 3 ? random_event_loop(other)
                                               : random_pending(seed / 2),
                               dice);
  }
  return generator::with_permit(lane_with_shutdown(dice), 5);
}

}  // namespace ringcheck
