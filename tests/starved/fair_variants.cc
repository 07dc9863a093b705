#include <regex>

#include "language/frontend.h"
#include "language/length/length.h"
#include "random/dice.h"
#include "starved/cycle_comparison.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string random_guard(Dice& dice) {
  return dice.one_of({"x == 0", "x == 1", "y == 1", "x == y", "x == 1 && y == 0", "x == 0 || y == 1",
                      "v == 0", "x != v", "quiet()", "true"});
}

// $1 is the thread's queue pair, $2 the other host, and $3 its own word for results.
std::string random_deed(Dice& dice, int nesting) {
  const auto inner = [&] {
    return random_deed(dice, nesting + 1) + dice.maybe(25, " fair progress(shared);");
  };
  switch (dice.between(nesting == 0 ? 0 : 4, 11)) {
    case 0:
    case 1:
      return fill("choose { when ($1) { $2 } when ($3) { $4 } }",
                  {random_guard(dice), inner(), random_guard(dice), inner()});
    case 2:
      return fill("if ($1) { $2 }", {dice.one_of({"x == 1", "v == 1", "$3 == 1"}), inner()});
    case 3:
      return "atomic { x += 1; }";
    case 4:
      return fill("await ($1);", {random_guard(dice)});
    case 5:
    case 6:
    case 7:
      return dice.one_of({"x = 1;", "x = 0;", "y = x;", "v += 1; y = v;", "v = x;", "mfence;",
                          "v = any(0, 1);", "v = $3;", "while (x != v) { y = 1; }"});
    default:
      return fill("$1 poll($2);",
                  {dice.one_of({"write($1, $2.x, v);", "write($1, $2.y, 1);", "read($1, $2.x, $3);",
                                "flush($1);", "fetch_add($1, $2.x, 1, $3);",
                                "compare_swap($1, $2.y, v, 1 - v, $3);", "write_from($1, $2.y, $3);"}),
                   "$1"});
  }
}

std::string random_competition(uint64_t seed) {
  Dice dice(seed);
  std::string text = fill("fabric { cpu = $1; stores = $2; depth = 2; unplaced = $3; $4$5$6}\n",
                          {dice.one_of({"sc", "sc", "tso", "arm"}), dice.one_of({"1", "2"}),
                           dice.one_of({"1", "2"}), dice.maybe(30, "placement = any; "),
                           dice.maybe(50, "atomics = ordered; "), dice.maybe(10, "loss = 1; ")});
  text += "host h[2] { mem x: mod 2; mem y: mod 2; mem r[2]: mod 2; }\nqp q[2]: h[0] <-> h[1];\n";
  for (int thread = 0; thread < 2; ++thread) {
    const int host = thread * dice.between(0, 1);
    const std::string id = std::to_string(thread);
    std::string body = dice.maybe(40, random_deed(dice, 1));
    body += "\n  loop {\n";
    for (int deeds = dice.between(1, 3); deeds > 0; --deeds) body += fill("    $1\n", {random_deed(dice, 0)});
    body += dice.one_of(
        {"    fair progress;", "    fair progress;", "    fair progress(shared);", "    progress;"});
    text += fill("service t$1 on h[$2] {\n  var v: mod 2; $3\n  }\n}\n",
                 {id, std::to_string(host),
                  fill(body, {fill("q[$1]", {id}), host == 0 ? "h[1]" : "h[0]", fill("r[$1]", {id})})});
  }
  return text;
}

// A pipeline that is never empty, and a third thread that watches it or takes from it. Aimed at eager steps.
std::string random_pipeline(uint64_t seed) {
  Dice dice(seed);
  const bool sends = dice.chance(50);
  const std::string post = sends ? dice.one_of({"send(q, 1);", "write(q, rx.x, v, imm = 1);"})
                                 : dice.one_of({"flush(q);", "write(q, rx.x, v);", "write(q, rx.x, v);",
                                                "fetch_add(q, rx.x, 1, x);", "read(q, rx.x, x);"});
  const bool on_tx = dice.chance(50);
  const std::string guard = on_tx ? dice.one_of({"has_completion(q)", "has_completion(q)", "has_room(q)",
                                                 "!has_completion(q)", "x == 1", "quiet()"})
                                  : dice.one_of({"has_notice(q)", "has_notice(q)", "x == 1", "x == 0",
                                                 "!has_notice(q)", "quiet() && x == 1"});
  const std::string wait = dice.one_of(
      {"await ($1);", "await ($1);", "choose { when ($1) { } when (y) { } }", "while (y) { } await ($1);"});
  return fill(R"(fabric { cpu = $1; stores = 1; depth = 3; notices = 3; unplaced = 3; $2}
host tx { mem x: mod 2; mem y: bool; }
host rx { mem x: mod 2; mem y: bool; }
qp q: tx <-> rx;
service feeder on tx { var v: mod 2 = 1; $3 loop { $4 $5 poll(q); } }
service taker on rx { loop { $6 } }
service third on $7 { loop { $8 fair progress; } }
)",
              {dice.one_of({"sc", "tso", "tso", "arm"}),
               dice.maybe(30, dice.one_of({"loss = 1; ", "placement = any; ", "notice = early; ",
                                           "atomics = ordered; "})),
               dice.maybe(70, post), dice.one_of({"", "", "v += 1;", "x = v; v += 1;"}), post,
               sends ? dice.one_of({"recv(q);", "recv(q); x = 0;", "await (has_notice(q)); recv(q);"})
                     : dice.one_of({"await (y);", "await (x == 1); x = 0;"}),
               on_tx ? "tx" : "rx", fill(wait, {guard})});
}

std::vector<Variant> endless_litmus_tests() {
  const std::regex progress(R"(([;{}\n] *)(progress[;(]))");
  std::vector<Variant> variants;
  for (uint64_t index = all_expectations().size(); index > 0; --index) {
    Variant variant = litmus_test(index);
    std::string& text = variant.files[0].text;
    if (text.find("progress") == std::string::npos || variant.files.size() > 1) continue;
    if (const Program program = build_program(variant); program.goals.empty() || has_any_length(program))
      continue;
    text = std::regex_replace(text, progress, "$1fair $2");
    variants.push_back(std::move(variant));
  }
  return variants;
}

}  // namespace

Variant fair_variant(uint64_t seed) {
  constexpr uint64_t kLitmusShare = 8;
  if (seed % 4 == 1) return {{{"random.ring", random_pipeline(seed)}}};
  if (seed % kLitmusShare != 0) return {{{"random.ring", random_competition(seed)}}};
  static const std::vector<Variant> endless = endless_litmus_tests();
  return endless[seed / kLitmusShare % endless.size()];
}

}  // namespace ringcheck
