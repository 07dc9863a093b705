#include "random/dice.h"
#include "random/idlers.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string read_back_posts(Dice& dice, int most) {
  std::string posts;
  for (int left = dice.between(1, most); left > 0; --left) {
    posts += fill(dice.one_of({"write($1, b.x, $2); ", "write($1, b.x, $2); ", "write($1, b.y, $2); ",
                               "read($1, b.x, copy); ", "read($1, b.x, copy); ", "read($1, b.y, copy); "}),
                  {dice.one_of({"q", "q", "q", "p"}), dice.one_of({"1", "2"})});
  }
  return posts;
}

}  // namespace

Variant random_read_backs(uint64_t seed) {
  Dice dice(seed);
  const std::string sender =
      fill(dice.one_of({"$1 loop { choose { when (has_completion(q)) { if (poll(q) != OK) { $2 } } } }",
                        "$1 loop { choose { when (failed(q)) { $2 } when (failed(p)) { $2 } } }",
                        "$1 if (poll(q) != OK) { $2 } k = copy; $3", "$1 await (copy == 2); $2", "$1"}),
           {read_back_posts(dice, 3) + dice.maybe(60, "write(q, b.x, 2);"), "write(e, b.z, 1); return;",
            R"(if (k == 1) { cover("1"); } if (k == 2) { cover("2"); })"});
  const std::string receiver =
      fill("$1 $2 deliver(s, 1);",
           {dice.one_of({"", "", "x = 1;", "read(own, b.x, back); poll(own); k = back;",
                         "write_from(p, a.copy, x);", "write_from(e, a.copy, x);",
                         "x = 1; write_from(q, a.copy, x);"}),
            dice.one_of({"await (x == 2 || z == 1);", "choose { when (x == 2) { } when (z == 1) { } }",
                         "choose { when (x != 0) { } when (z == 1) { } }",
                         "choose { when (x == 1) { } when (z == 1) { } }", "k = x;"})});
  const std::string text = fill(
      "fabric { cpu = $1; $2 stores = 3; depth = 4; unplaced = 4; }\n"
      "host a { mem copy: 0..2$3; }\n"
      "host b { mem x: 0..2 device; mem y: 0..2 device; mem z: 0..1; mem back: 0..2; }\n"
      "qp q: a <-> b { $4 }\nqp p: a <-> b { path = $5; }\n"
      "qp e: a <-> b { path = 2; reliable = true; }\nqp own: b <-> b { reliable = true; }\n"
      "stream s: 1;\n"
      "service left on a { var k: 0..2; $6 }\nservice right on b { var k: 0..2; $7 }\n",
      {dice.one_of({"sc", "tso", "tso"}), dice.one_of({"", "loss = 1;", "link_failures = 1;"}),
       dice.maybe(25, " device"), dice.one_of({"", "", "", "placement = any;", "landing = ordered;"}),
       dice.one_of({"0", "0", "1"}), sender, receiver});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
