#include "random/aftermaths.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// The statements that a theme's threads are made of. Those on host a have a variable `r`, and those on b too.
struct Theme {
  std::vector<std::string> fabrics;
  std::vector<std::string> settings;
  std::string declarations;
  std::vector<std::string> on_a;
  std::vector<std::string> on_b;
};

Theme theme_of(uint64_t seed) {
  const std::vector<std::string> orders = {
      "", "", "placement = any;", "atomics = ordered;", "landing = ordered;", "notice = early;"};
  switch (seed % 6) {
    case 0:
      return {
          {"", "cpu = sc;", "loss = 1;"},
          orders,
          "region w on b { x, m }",
          {"write(q, b.x, 1, key = 0);", "write(q, b.m[0], {1, 2}, key = 1);", "write(q, b.x, 2, key = 1);",
           "write(side, b.x, 3, key = 1);", "fetch_add(q, b.x, 1, got, key = 0);",
           "fetch_add(q, b.m[1], 1, got, key = 1);", "write(q, b.y, 1);"},
          {"revoke(w);", "revoke(w); r = x;", "revoke(w); r = m[1];", "x = 0;", "await (y != 0);",
           "close(q);"}};
    case 1:
      return {{"", "cpu = sc;", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"},
              orders,
              "",
              {"fetch_add(q, b.x, 1, got);", "fetch_add(q, b.x, 1, sink);",
               "compare_swap(q, b.y, 0, 2, got);", "fetch_add(side, b.x, 1, sink);", "write(q, b.y, 1);",
               "if (drained(q)) { write(side, b.y, 3); }", "close(q);", "reset(q);"},
              {"close(q);", "close(q); settle(q);", "reset(q);", "settle(q);", "x = 2;", "r = x;", "r = y;",
               "write(q, a.got, 3); poll(q);"}};
    case 2:
      return {{"nic_failures = 1;", "nic_failures = 1; cpu = sc;", "nic_failures = 2;"},
              {"", "signaled = false;", "depth = 2; when_full = wait;"},
              "",
              {"write(q, b.x, 1);", "write(side, b.y, 1);", "if (failed(q)) { write(q, b.x, 2); }",
               "if (has_completion(q)) { r = poll(q); }", "if (has_completion(side)) { poll(side); r = 3; }",
               "got = 1; write(q, b.x, 3);", "reset(q);"},
              {"r = x;", "read(side, a.got, y);", "if (failed(q)) { r = 3; }"}};
    case 3:
      return {{"", "stores = 1;", "cpu = arm;", "loss = 1;"},
              {"receives = pool; rnr = fail;", "receives = pool; rnr = fail;",
               "receives = pool; transport = ud;", "receives = pool; transport = srd;"},
              "receives pool on b: 2 = 0;",
              {"send(q, 1);", "send(q, 2); r = poll(q);", "write(side, b.y, 1); flush(side); poll(side);",
               "await (got != 0);", "read(side, b.x, got);"},
              {"post_recv(pool);", "post_recv(pool); r = y;", "recv(q); post_recv(pool);", "x = 1;",
               "write(side, a.got, 1);", "mfence;", "close(q);"}};
    case 4:
      return {
          {"cpu = sc;", "", "cpu = sc; loss = 1;", "cpu = sc; nic_failures = 1;"},
          {"", "depth = 1; when_full = wait;", "depth = 2; placement = any;", "notice = early;",
           "unplaced = 1;", "atomics = ordered;"},
          "",
          {"write(q, b.x, 1); reset(q);", "write(q, b.m[0], {1, 2}); reset(q);", "send(q, 1); reset(q);",
           "fetch_add(q, b.x, 1, sink); reset(q);", "write(q, b.y, 1);", "write(q, b.m[0], {3, 3}, imm = 2);",
           "send(q, 2); r = poll(q);", "write_from(q, b.y, got);", "reset(q);", "flush(q); r = poll(q);",
           "compare_swap(q, b.x, 0, 2, got); reset(q);", "fetch_add(q, b.x, 2, got); r = poll(q);",
           "read(q, b.y, got); write(q, b.x, 3, fence = true);", "write(q, b.y, 1); close(q);",
           "await (got != 0); close(q); await (drained(q)); write(side, b.m[1], 1);"},
          {"reset(q);", "reset(q); r = y;", "reset(q); if (has_notice(q)) { r = recv(q); }", "settle(q);",
           "await (y != 0); write(side, a.got, 1);", "await (m[1] != 0); reset(q);"}};
    default:
      return {{"loss = 1;", "link_failures = 1;", "loss = 2; cpu = sc;", "nic_failures = 1;"},
              {"transport = srd;", "transport = srd; unplaced = 1;",
               "transport = srd; rnr = wait; depth = 2; when_full = wait;"},
              "",
              {"write(q, b.x, 1, id = 1);", "write(q, b.y, 1, imm = 1, id = 2);", "send(q, 2); r = poll(q);",
               "read(q, b.y, got); poll(q, r);", "write_from(q, b.x, got); if (poll(q) != OK) { got = 2; }",
               "write(q, b.x, 2); if (poll(q) != OK) { abort; }", "if (has_completion(q)) { poll(q, r); }",
               "close(q); if (drained(q)) { r = 3; }", "got = 1; send(q, 1); if (drained(q)) { r = 2; }"},
              {"r = x;", "close(q);", "if (has_notice(q)) { r = recv(q); }", "x = 3;", "settle(q);",
               "send(q, 0);"}};
  }
}

std::string statements(Dice& dice, const std::vector<std::string>& among, int least, int most) {
  std::string text;
  for (int count = dice.between(least, most); count > 0; --count) {
    text += dice.among(among) + " ";
  }
  return text;
}

}  // namespace

Variant random_aftermath(uint64_t seed) {
  Dice dice(seed);
  const Theme theme = theme_of(seed);
  const std::string text = fill(
      "fabric { $1 }\n"
      "host a { mem sink: mod 1; mem got: mod 4; mem seen: 0..4; }\n"
      "host b { mem x: mod 4; mem y: mod 4; mem m[2]: mod 4; mem seen: 0..4; }\n"
      "$2\nqp q: a <-> b { $3 }\nqp side: a <-> b { depth = 8; }\n"
      "service sender on a { var r: 0..4; $4seen = r; }\n"
      "service receiver on b { var r: 0..4; $5seen = r; }\n"
      "process idle on a { }\n$6",
      {dice.among(theme.fabrics), theme.declarations, dice.among(theme.settings),
       statements(dice, theme.on_a, 2, 3), statements(dice, theme.on_b, 1, 3),
       dice.one_of({"", "final a.seen + b.seen + b.x + b.y + b.m[0] + b.m[1] < 99;",
                    "final b.seen != 1 || b.x != 1;", "invariant b.x != 3;",
                    "process waiter on b { await (y != 0); }",
                    "service watchdog on a { await (drained(q)); got = 3; }"})});
  Variant variant{{{"random.ring", generator::with_permit(text)}}, {}};
  if (theme.declarations.starts_with("receives") && dice.chance(80)) {
    variant.defines.emplace("fabric.late_receives.q", "1");
  }
  return variant;
}

}  // namespace ringcheck
