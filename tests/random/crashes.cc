#include "random/crashes.h"

#include "random/permits.h"

#include <fmt/format.h>

#include "base/error.h"
#include "language/frontend.h"
#include "random/dice.h"

namespace ringcheck {
namespace {

// $1 is the other host.
std::string step_beside_crash(generator::Dice& dice) {
  if (dice.chance(20)) {
    std::string text = dice.one_of({"write(q, $1.log[0], 1, signaled = false); ",
                                    "write(q, $1.log[0], {1, 2}, imm = 1, signaled = false); ",
                                    "compare_swap(q, $1.log[0], 0, 1, got, signaled = false); ",
                                    "compare_swap(q, $1.log[1], 0, 2, got, signaled = false); "});
    text += dice.one_of({"flush(q, $1.log[0]); ", "flush(q, $1.log[1]); ", "flush(q, $1.x); ",
                         "flush(q, $1.log[1], type = persistent); ", "flush(q, type = persistent); "});
    return text +
           dice.one_of({"r = poll(q); ", "r = poll(q); ", "compare_swap(q, $1.log[1], 0, 1, got); ", ""});
  }
  if (dice.chance(40)) {
    return dice.one_of(
        {"write(q, $1.log[0], 1); ", "write(q, $1.log[0], {1, 2}); ", "write(side, $1.log[0], 2); ",
         "write(q, $1.log[1], 1); flush(q, type = persistent); ",
         ("write(q, $1.log[0], 2, signaled = false); flush(q, $1.log[n % 2], type = persistent); r = "
          "poll(q); "),
         "flush(q, $1.log[0], words = 2, type = persistent); ", "flush(side, type = persistent); ",
         "flush(q); r = poll(q); ", "write(q, $1.log[1], 2, fence = true); ", "log[0] = 2; ",
         "log[1] = 1; persist(log[1]); ", "persist(log[0]); ", "n = log[0]; ",
         "compare_swap(q, $1.log[0], 0, 1, got); ", "read(q, $1.x, log[1]); "});
  }
  return dice.one_of({"write(q, $1.x, 1); ",
                      "x = 2; write(q, $1.x, 2); n = got; ",
                      "x = 1; write_from(q, $1.x, x); ",
                      "send(q, 1); r = poll(q); ",
                      "write(q, $1.x, 1, imm = 2); ",
                      "send(side, 2); ",
                      "read(q, $1.x, got); r = poll(q); n = got; ",
                      "n = x; ",
                      "x = 1; ",
                      "if (has_notice(q)) { n = recv(q); } ",
                      "if (has_notice(side)) { n = recv(side); } ",
                      "if (has_completion(q)) { r = poll(q); } ",
                      "n = failed(q); ",
                      "n = drained(q); ",
                      "close(q); ",
                      "settle(q); ",
                      "reset(q); ",
                      "atomic { x = 2; } ",
                      "await (quiet()); ",
                      "send(q, 1); if (poll(q) != OK) { abort; } ",
                      "await (x != 1); ",
                      "flush(q); if (poll(q) != OK) { abort; } ",
                      "choose { when (suspects($1)) { n = x; } when (x == 0) { r = 1; } } ",
                      "x = 1; send(q, 2); await (suspects($1) || has_completion(q)); "});
}

std::string draft_with_crashes(generator::Dice& dice) {
  const int deliverer = dice.between(0, 9);
  int threads = 0;
  const auto thread = [&](std::string_view head, const std::string& peer, int most, std::string body = "") {
    const bool delivers = threads++ == deliverer;
    for (int count = dice.between(1, most); count > 0; --count) {
      body += step_beside_crash(dice);
    }
    return fmt::format("{} {{ var n: 0..2; var r: 0..4; {}{}{}}}\n", head, generator::fill(body, {peer}),
                       delivers ? "deliver(s, 1); " : "", dice.maybe(60, "seen = min(2, n + r); "));
  };
  const bool both_crash = dice.chance(40);
  std::string text = fmt::format(
      "fabric {{ crashes = {}; {} }}\n", dice.one_of({0, 1, 1, 1, 1, 2}),
      dice.one_of({"", "", "cpu = sc;", "cpu = sc;", "cpu = arm;", "cpu = sc; loss = 1;",
                   "cpu = sc; link_failures = 1;", "cpu = sc; nic_failures = 1;", "ownership = true;"}));
  for (const char* host : {both_crash ? "a crashes" : "a", "b crashes"}) {
    text += fmt::format(
        "host {} {{ mem x: 0..2{}; mem got: 0..2; mem log[2]: 0..2 persistent; mem seen: 0..2; }}\n", host,
        dice.maybe(10, " device"));
  }
  const std::string shared = dice.one_of({"", "", "", "", "", "receives = pool;", "completions = pool;"});
  text += shared.empty() ? "" : fmt::format("{} pool on b: 2;\n", shared.substr(0, shared.find(' ')));
  text += fmt::format("qp q: a <-> b {{ {} {} {} }}\n", dice.maybe(85, "reuse = fresh;"), shared,
                      dice.one_of({"", "", "", "placement = any;", "reliable = true;", "landing = ordered;",
                                   "atomics = ordered;", "notice = early;", "rnr = fail;", "frees = ack;"}));
  text += fmt::format("qp side: a <-> b {{ {} }}\n",
                      dice.one_of({"", "path = 1;", "transport = srd;", "transport = ud;"}));
  std::string code = thread("process client on a", "b", 3);
  code += thread(dice.chance(75) ? "process server on b" : "service server on b", "a", 2);
  if (dice.chance(60)) {
    code += thread(dice.chance(75) ? "recover on b" : "recover service on b", "a", 2,
                   dice.maybe(40, "reset(q); "));
  }
  text += deliverer < threads ? "stream s: 1;\n" : "";
  text += code;
  if (deliverer < threads)
    text += fmt::format("exempt s when crashed({});\n", deliverer == 0 && both_crash ? "a" : "b");
  // The engines must agree on each cover, so these tell most outcomes apart.
  for (int outcome = 0; outcome < 27; ++outcome) {
    text +=
        fmt::format("cover \"{0}\": crashed(b) && b.log[0] + 3 * b.log[1] + 9 * a.seen == {0};\n", outcome);
  }
  if (dice.chance(40)) text.resize(text.find("cover"));  // They also keep stores from being merged.
  return text + dice.one_of({"", "final a.seen + b.seen + a.x < 99;", "final !crashed(b) || b.log[0] != 2;",
                             "final a.x != 2 || b.log[0] == 0;", "final b.log[1] <= b.log[0] + a.seen;"});
}

}  // namespace

Variant random_crashes(uint64_t seed) {
  for (generator::Dice dice(seed);;) {
    const Variant variant{{{"random.ring", generator::with_permit(draft_with_crashes(dice))}}, {}};
    try {
      build_program(variant);
      return variant;
    } catch (const InputError&) {
      continue;
    }
  }
}

}  // namespace ringcheck
