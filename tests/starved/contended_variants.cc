#include <regex>

#include "random/aftermaths.h"
#include "random/buffered_calls.h"
#include "random/bystanders.h"
#include "random/consumers.h"
#include "random/crashes.h"
#include "random/dice.h"
#include "random/doorbells.h"
#include "random/event_loops.h"
#include "random/exemptions.h"
#include "random/failures.h"
#include "random/generator.h"
#include "random/handshakes.h"
#include "random/idlers.h"
#include "random/pieces.h"
#include "random/reorderings.h"
#include "random/signals.h"
#include "random/strays.h"
#include "random/ways_out.h"
#include "starved/cycle_comparison.h"
#include "starved/native_comparison.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// In these, $1 is the other host, and $2 the thread's own word.

std::string some_post(Dice& dice, bool sends) {
  if (sends) return dice.one_of({"send(q, 0);", "send(q, 0);", "write(q, $1.x, v, imm = 0);"});
  return dice.one_of({"write(q, $1.x, v);", "write(q, $1.y, 1);", "write(q, $1.y, v);", "flush(q);",
                      "read(q, $1.x, $2);", "fetch_add(q, $1.x, 1, $2);", "write_from(q, $1.y, $2);",
                      "write(q, $1.unread, 1);"});
}

std::string some_test(Dice& dice) {
  return dice.one_of({"x == 0", "x == 1", "y == 1", "x == y", "x == 1 && y == 0", "v == 0", "true",
                      "has_completion(q)", "has_completion(q)", "has_notice(q)", "has_notice(q)",
                      "has_room(q)", "!has_completion(q)", "failed(q)", "has_room(q) || failed(q)",
                      "has_notice(q) && x == 0", "quiet()", "quiet() && v == 1", "drained(q)"});
}

std::string some_deed(Dice& dice, bool sends, bool may_nest) {
  const auto inner = [&] { return dice.maybe(80, some_deed(dice, sends, false)); };
  switch (dice.between(may_nest ? 0 : 3, 11)) {
    case 0:
    case 1:
      return "choose { when (" + some_test(dice) + ") { " + inner() + " } when (" + some_test(dice) + ") { " +
             inner() + " } }";
    case 2:
      return "while (" +
             std::string(dice.one_of({"x != v", "y == 0", "!has_completion(q)", "!has_notice(q)"})) + ") { " +
             inner() + " }";
    case 3:
      return "await (" + some_test(dice) + ");";
    case 4:
    case 5:
      return dice.one_of({"x = 1;", "x = 0;", "y = x;", "v += 1;", "v += 1; y = v;", "atomic { x += 1; }",
                          "v = any(0, 1);"});
    case 6:
      return sends ? "recv(q);" : dice.one_of({"poll(q);", "if (has_completion(q)) { poll(q); }"});
    case 7:
      return dice.one_of(
          {"reset(q);", "if (failed(q)) { reset(q); }", "settle(q);", "close(q);", "mfence;", "v += 1;"});
    case 8:
      return some_post(dice, sends);
    default:
      return some_post(dice, sends) + " poll(q);";
  }
}

std::string some_fabric(Dice& dice) {
  return fill(
      "fabric { cpu = $1; stores = 1; depth = $2; notices = $3; unplaced = $4; $5$6}\n"
      "host a { mem x: mod 2; mem y: mod 2; mem r[3]: mod 2; mem unread: bool; }\n"
      "host b { mem x: mod 2; mem y: mod 2; mem r[3]: mod 2; mem unread: bool; }\nqp q: a <-> b { $7 }\n",
      {dice.one_of({"sc", "sc", "sc", "tso", "tso", "arm"}), dice.one_of({"1", "2", "2"}),
       dice.one_of({"1", "2"}), dice.one_of({"1", "2"}),
       dice.maybe(35, dice.one_of({"placement = any; ", "notice = early; ", "atomics = ordered; ",
                                   "landing = ordered; "})),
       dice.maybe(20, dice.one_of({"loss = 1; ", "link_failures = 1; ", "nic_failures = 1; "})),
       dice.maybe(30, dice.one_of({"frees = ack;", "frees = ack; signaled = false;", "reuse = fresh;",
                                   "transport = srd;"}))});
}

std::string on_host(const std::string& name, int id, bool is_on_a, const std::string& body) {
  return fill(
      "service $1 on $2 { var v: mod 2; $3 }\n",
      {name, is_on_a ? "a" : "b", fill(body, {is_on_a ? "b" : "a", "r[" + std::to_string(id) + "]"})});
}

// It keeps a queue pair busy, and its peer takes what it sends.
std::string some_traffic(Dice& dice, bool sends) {
  const bool is_on_a = dice.chance(50);
  const std::string post = some_post(dice, sends);
  std::string text = on_host(
      "busy", 0, is_on_a,
      dice.maybe(40, post) + " loop { " + dice.maybe(60, some_deed(dice, sends, true)) + " " +
          (dice.chance(70) ? post + " poll(q);" : "y = v;") + dice.maybe(30, " v += 1;") + " progress; }");
  if (sends || dice.chance(25))
    text += on_host("taker", 1, !is_on_a,
                    "loop { " + (sends ? "recv(q); " : some_deed(dice, false, true) + " await (true); ") +
                        dice.maybe(20, some_deed(dice, sends, false)) + " progress; }");
  return text;
}

std::string random_contest(uint64_t seed) {
  Dice dice(seed);
  const bool sends = dice.chance(35);
  std::string text = some_fabric(dice);
  text += some_traffic(dice, sends);
  std::string body = dice.maybe(30, some_post(dice, sends));
  body += " loop { " + some_deed(dice, sends, true);
  body += dice.maybe(40, " " + some_deed(dice, sends, true));
  return text + on_host("third", 2, dice.chance(50), body + " fair progress; }");
}

std::string random_lease(uint64_t seed) {
  Dice dice(seed);
  const bool sends = dice.chance(25);
  const auto holding = [&] {
    const std::string arm = dice.one_of({"expired(lease)", "expired(lease)", "expired(lease)",
                                         "expired(lease) && x == 0", "has_completion(q) && expired(lease)",
                                         "quiet() && expired(lease)", "v == 1 && expired(lease)"});
    const std::string test = some_test(dice);
    const std::string deed = some_deed(dice, sends, false);
    return dice.one_of<std::string>(
        {"loop { choose { when (" + test + ") { " + deed + " } when (" + arm + ") { break; } } }",
         "loop { choose { when (" + test + ") { " + deed + " } when (" + arm + ") { break; } } }",
         "await (" + arm + "); " + deed, "while (!expired(lease)) { " + deed + " }",
         "await (expired(lease)); atomic { y = 1; }", deed + " await (" + test + ");"});
  };
  std::string text = some_fabric(dice) + "timer lease on a; timer grace on b outlasts lease;\n";
  text += some_traffic(dice, sends);
  text += on_host("holder", 2, true, "start(lease); " + holding() + " stop(lease);");
  if (dice.chance(15)) text += on_host("helper", 1, true, holding() + " stop(lease);");
  if (dice.chance(15))
    text += on_host("picky", 1, false,
                    dice.one_of({"v = any(0, 1); assume(v == x);", "await (x == 1); assume(y == 1);"}));
  return text + "process heir on b { start(grace); await (expired(grace)); }\n";
}

template <std::string (*text_of)(uint64_t)>
Variant in_a_file(uint64_t seed) {
  return {{{"random.ring", text_of(seed)}}};
}

Variant with_early_tests(uint64_t seed) { return {{{"random.ring", random_early_tests(seed)}}}; }

// The body of each process goes round for ever.
std::string made_endless(std::string text, Dice& dice) {
  text = std::regex_replace(text, std::regex(R"(\b(final|invariant|assert)\b[^;]*;)"), "");
  const std::regex head(R"(\bprocess( [^{;]*\{))");
  for (std::smatch match; std::regex_search(text, match, head);) {
    const size_t open = match.position() + match.length();
    size_t close = open;
    for (int depth = 1; depth != 0; ++close) depth += text.at(close) == '{' ? 1 : text[close] == '}' ? -1 : 0;
    const std::string body = text.substr(open, close - 1 - open);
    text = fill("$1service$2 loop { $3\n$4 } }$5", {match.prefix(), match[1], body,
                                                    body.find(';') == std::string::npos ? "break;"
                                                    : dice.chance(70)                   ? "fair progress;"
                                                                                        : "progress;",
                                                    text.substr(close)});
  }
  return text;
}

Variant borrowed_variant(uint64_t seed) {
  static const std::vector<Variant (*)(uint64_t)> sources = {in_a_file<random_draft>,
                                                             in_a_file<random_event_loop>,
                                                             in_a_file<random_exemptions>,
                                                             in_a_file<random_relaxed_atomics>,
                                                             in_a_file<random_late_loads>,
                                                             with_early_tests,
                                                             random_buffered_calls,
                                                             random_aftermath,
                                                             random_bystanders,
                                                             random_crashes,
                                                             random_pieces,
                                                             random_rails,
                                                             random_strays,
                                                             random_signals,
                                                             random_handshakes,
                                                             random_doorbells,
                                                             random_failure,
                                                             random_consumers,
                                                             random_heartbeats,
                                                             random_idlers,
                                                             random_quitters};
  Dice dice(seed);
  Variant variant = dice.among(sources)(seed);
  std::string& text = variant.files[0].text;
  text = dice.chance(50) ? made_endless(text, dice)
                         : std::regex_replace(text, std::regex(R"(([;{}\n] *)(progress[;(]))"), "$1fair $2") +
                               "\nfair finish;\n";
  return variant;
}

}  // namespace

Variant contended_variant(uint64_t seed) {
  switch (seed % 5) {
    case 0:
      return fair_variant(seed / 5);
    case 1:
      return in_a_file<random_contest>(seed);
    case 2:
      return in_a_file<random_lease>(seed);
    default:
      return borrowed_variant(seed);
  }
}

}  // namespace ringcheck
