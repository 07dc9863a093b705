#include "random/failures.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;
using Texts = std::vector<std::string>;

struct Theme {
  Texts settings;
  Texts posts;
  Texts looks;  // What the sender does besides, behind the error.
  Texts on_b;
  std::string declarations;
};

Theme theme_of(uint64_t seed) {
  const Texts orders = {"",
                        "",
                        "",
                        "placement = any;",
                        "placement = word;",
                        "atomics = ordered;",
                        "landing = ordered;",
                        "signaled = false;",
                        "completions = wide;",
                        "reuse = fresh;"};
  const Texts sources = {"write_from(q, b.x, buf[0]);", "write_from(q, b.y, buf[1], id = 1);",
                         "write_from(q, b.m[0], buf[0], words = 2);", "write(q, b.y, 3, signaled = false);",
                         "write_from(q, b.x, buf[1], imm = 1);"};
  const Texts results = {"read(q, b.x, buf[0]);",
                         "read(q, b.m[0], buf[0], words = 2, id = 1);",
                         "fetch_add(q, b.y, 1, buf[1]);",
                         "fetch_add(q, b.x, 1, sink);",
                         "compare_swap(q, b.x, 1, 2, buf[0], signaled = false);",
                         "read(q, b.y, buf[1], id = 2);",
                         "write(q, b.x, 3, signaled = false);"};
  const Texts reuses = {"buf[0] = 2;",
                        "buf[1] = 2;",
                        "r = buf[0];",
                        "r = buf[1]; s = buf[0];",
                        "read(side, b.y, buf[0]); poll(side);",
                        "s = buf[1]; r = buf[1];"};
  const Texts targets = {"r = x;", "r = y; r = x;", "x = 2;", "close(q);", "close(q); settle(q); r = x;"};
  switch (seed % 8) {
    case 0:
      return {orders, sources, reuses, targets};
    case 1:
      return {orders, results, reuses, targets};
    case 2:
      return {orders,
              {"read(q, b.x, buf[0]);", "write_from(q, b.y, buf[0], fence = true);",
               "write_from(q, b.x, buf[1]);", "write(q, b.y, 3, fence = true);", "flush(q);",
               "fetch_add(q, b.y, 1, buf[1]);"},
              reuses,
              targets};
    case 3:
      return {{"", "signaled = false;", "completions = wide;", "completions = narrow;", "transport = ud;",
               "depth = 2; when_full = wait; frees = ack;"},
              {"send(q, 1, id = 1);", "send(q, 2, id = 2);"},
              {"if (has_completion(q)) { r = poll(q); }", "send(q, 0, id = 3);",
               "if (has_room(q)) { s = 3; }", "poll(q, s);"},
              {"close(q);", "r = recv(q);", "send(q, 1);"}};
    case 4:
      return {
          {"receives = pool; rnr = fail;", "receives = pool; rnr = fail; placement = any;",
           "receives = pool; rnr = fail; reliable = true;"},
          {"send(q, 1);", "write(q, b.x, 2, imm = 2);", "write_from(q, b.y, buf[0]);", "write(q, b.y, 3);"},
          {"buf[0] = 2;", "write(side, b.m[0], 3);", "write(standby, b.m[1], 3); poll(standby);"},
          {"post_recv(pool); r = recv(q);", "await (m[0] == 3); post_recv(pool); r = recv(q);", "r = y;"},
          "receives pool on b: 3 = 0;\nqp standby: a <-> b { }"};
    case 5:
      return {{"transport = srd;"},
              {"write_from(q, b.x, buf[0], id = 1);", "read(q, b.y, buf[1]);", "write(q, b.y, 3);",
               "write_from(q, b.y, buf[1], imm = 1);"},
              reuses,
              targets};
    case 6:
      return {orders, results, reuses, {"write(q, a.guarded, true, key = 1);"}, "region w on a { guarded }"};
    default:
      return {{"", "placement = any;", "reuse = fresh;"},
              {"write_from(q, b.m[0], buf[0], key = 0);", "write(q, b.m[1], 3, key = 0);", "flush(q);",
               "read(q, b.m[1], buf[1], key = 0);", "write_from(q, b.x, buf[1]);"},
              reuses,
              {"revoke(w);", "revoke(w); r = m[0];", "r = x;"},
              "region w on b { m }"};
  }
}

std::string some(Dice& dice, const Texts& among, int least, int most) {
  std::string text;
  for (int count = dice.between(least, most); count > 0; --count) {
    text += dice.among(among) + " ";
  }
  return text;
}

}  // namespace

Variant random_failure(uint64_t seed) {
  Dice dice(seed);
  const Theme theme = theme_of(seed);
  const std::string settings = dice.among(theme.settings);
  const bool is_rc = settings.find("transport") == std::string::npos;
  const std::string queue = settings.starts_with("completions = wide")     ? "wide"
                            : settings.starts_with("completions = narrow") ? "narrow"
                                                                           : "";
  Texts looks = theme.looks;
  looks.insert(looks.end(), {"r = poll(q);", "r = poll(q);", "await (drained(q));"});
  if (is_rc && settings.starts_with("reuse")) {
    looks.emplace_back("reset(q);");
  }
  std::string sender = some(dice, theme.posts, 1, 3) +
                       dice.one_of({"close(q); ", "close(q); ", "await (failed(q)); ", "r = poll(q); ",
                                    "while (poll(q) == OK) { } ", "await (has_completion(q)); "}) +
                       some(dice, looks, 1, 3);
  for (const std::string call : {"poll(", "has_completion("}) {
    for (size_t at = 0; !queue.empty() && (at = sender.find(call + "q", at)) != std::string::npos; ++at) {
      sender.replace(at + call.size(), 1, queue);
    }
  }
  const std::string text = fill(
      "fabric { $1 $2 }\n"
      "host a { mem sink: mod 1; mem buf[2]: mod 4; mem guarded: bool; mem seen: 0..24; }\n"
      "host b { mem x: mod 4 = 1; mem y: mod 4 = 1; mem m[2]: mod 4 = 1; mem seen: 0..4; }\n"
      "$3\n$4\nqp q: a <-> b { $5 }\nqp side: a <-> b { path = 1; reliable = true; }\n"
      "service sender on a { var r: 0..4; var s: 0..4; $6seen = 5 * r + s; }\n"
      "service receiver on b { var r: 0..4; $7seen = r; }\n"
      "process idle on a { }\n$8",
      {dice.one_of({"", "loss = 1;", "loss = 1;", "link_failures = 1;", "nic_failures = 1;",
                    "loss = 1; nic_failures = 1;"}),
       dice.one_of({"cpu = sc;", "cpu = sc;", ""}), theme.declarations,
       queue.empty() ? "" : fill("completions $1 on a: $2;", {queue, queue == "wide" ? "8" : "2"}), settings,
       sender, some(dice, theme.on_b, 0, 2),
       dice.one_of({"", "final a.seen + b.seen < 99;", "final a.seen + b.seen + b.x + b.y + b.m[0] < 99;",
                    "final a.buf[0] + a.buf[1] != 1;", "invariant a.buf[0] != 3;",
                    "process waiter on a { await (buf[0] != 0 || seen != 0); }"})});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
