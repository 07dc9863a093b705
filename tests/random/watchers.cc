#include "random/dice.h"
#include "random/idlers.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// Steps that may keep the sender from its queue, or only seem to. `y` races with them.
std::string watcher_detour(Dice& dice) {
  return dice.one_of({"", "c = y;", "c = y; w = c;", "c -= 1; w = 1; mfence;",
                      "if (y == 1) { await (w == 2); }", "c = y; if (c != 1) { await (w == 2); }",
                      "if (y == 0) { return; }", "c = y; recv(e);", "c = any(0, 1); if (c == 1) { c = y; }",
                      "g = y % 2;", "while (y == 1) { c = w; }",
                      "c = y; write(n, b.old, 1); write(n, b.old, 1);", "if (failed(q[1])) { return; }"});
}

// `$1` is what it does on an error, and `$2` is its queue.
std::string watcher_arm(Dice& dice) {
  return dice.one_of({"when (has_completion($2)) { if (poll($2) != OK) { $1 } }",
                      "when (has_completion($2)) { if (poll($2) != OK) { $1 } else { c -= 1; } }",
                      "when (has_completion($2)) { c = y; if (c == 0) { if (poll($2) != OK) { $1 } } }",
                      "when (y != 1 && has_completion($2)) { if (poll($2) != OK) { $1 } }",
                      "when (has_completion($2) && y == 0) { if (poll($2) != OK) { $1 } }",
                      "when (c == 0 && has_completion($2)) { if (poll($2) != OK) { $1 } else { c = 1; } }",
                      "when (has_completion(n)) { if (poll($2) != OK) { $1 } }",
                      "when (!has_completion($2)) { if (poll($2) != OK) { $1 } }",
                      "when (failed(q[g])) { $1 }", "when (failed(q[0]) && c == 2) { $1 }",
                      "when (failed(q[0]) && y == 2) { $1 }", "when (failed(q[1]) || y == 2) { $1 }",
                      "when (!failed(q[0])) { c = y; }", ""});
}

std::string watcher_rescue(Dice& dice) {
  return dice.one_of({"if (!told) { told = true; write(e, b.z, 1); }",
                      "if (!told) { told = true; write(e, b.z, 1); }", "write(e, b.z, 1); return;",
                      "if (!told) { told = true; write(e, b.z, 1); }", "c = 0;",
                      "reset(q[0]); write(q[0], b.x, 2);"});
}

}  // namespace

Variant random_watchers(uint64_t seed) {
  Dice dice(seed);
  const bool shares_queue = dice.chance(20);
  const std::string queue = shares_queue ? "cq" : dice.one_of({"q[0]", "q[g]"});
  const std::string posts = fill("$1 $2 write(q[0], b.x, 2$3);", {dice.maybe(50, "write(q[0], b.x, 1);"),
                                                                  dice.maybe(30, "write(q[1], b.old, 1);"),
                                                                  dice.maybe(30, ", signaled = false")});
  const std::string idle = fill(dice.one_of({"", "when (has_room(q[1]) && y == 2) { }", "when (true) { $1 }",
                                             "when (y != 2) { $1 }", "when (w == 2) { $1 }"}),
                                {watcher_detour(dice)});
  const std::string arms =
      fill(watcher_arm(dice), {watcher_rescue(dice), queue}) + idle + "when (w == 2) { }";
  const std::string text = fill(
      "fabric { cpu = $1; $2 stores = 2; }\n"
      "host a { mem y: 0..2; mem w: 0..2; }\nhost b { mem x: 0..2; mem z: 0..1; mem old: 0..1; }\n"
      "$3qp q[i in 2]: a <-> b { depth = 3; unplaced = 3; $4 }\n"
      "qp e: a <-> b { path = 1; reliable = true; depth = 1; unplaced = 1; }\n"
      "qp n: a <-> b { path = 1; reliable = true; depth = 1; unplaced = 1; when_full = wait; }\n"
      "stream s: 1;\n"
      "service left on a { var c: mod 3; var g: 0..1; var told: bool; $5 }\n"
      "service right on b { $6 await (x == 2 || z == 1); deliver(s, 1); }\n",
      {dice.one_of({"sc", "tso", "tso", "arm"}),
       dice.one_of({"loss = 1;", "link_failures = 1;", "link_failures = 1;", "loss = 2;"}),
       shares_queue ? "completions cq on a: 6;\n" : "",
       std::string(shares_queue ? "completions = cq; " : "") + dice.one_of({"", "", "reuse = fresh;"}),
       fill("$1 $2 loop { $3 choose { $4 } }",
            {posts, watcher_detour(dice), dice.maybe(30, watcher_detour(dice)), arms}),
       dice.one_of({"", "write(e, a.y, 1);", "write(e, a.y, 1);", "write(e, a.y, 1); close(q[0]);"})});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
