// A consumer waits for news that may be lost, overwritten or raced, and then takes a way to its `deliver`
// that may or may not get there. A search that takes its delivery for due misses a hang in that state.
#include "random/consumers.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string news_for_consumer(Dice& dice) {
  return fill(
      dice.one_of({"write($1, b.x, $2);", "write($1, b.x, 1);", "write($1, b.x, 1); write($3, b.x, $2);",
                   "write($1, b.y, $2);", "write($1, b.x, $2); poll($1); write($1, b.x, 1);",
                   "write_from($1, b.x, y);", "send($1, $2);", "send($1, 1);", "write($1, b.y, $2, imm = 1);",
                   "write_from($1, b.n, y);", "read($1, b.y, old);", "fetch_add($1, b.n, $2, x);",
                   "fetch_add($1, b.x, 1, x);", "y = $2;", "poll($1);", "k = x;", "k = x; close($1);"}),
      {dice.one_of({"p", "p", "p", "q"}), dice.one_of({"0", "1", "2"}), dice.one_of({"p", "q"})});
}

std::string way_to_delivery(Dice& dice) {
  return dice.one_of({"deliver(s, m);", "k = y; deliver(s, m + k / 3);", "k = y; deliver(s, m + k / 3);",
                      "for (i in 0..1) { assert(y != 3); } deliver(s, m);",
                      "k = y; await (y == k); deliver(s, m);", "if (y == 2) { deliver(s, m); }",
                      "k = y; j += 1; await (y == j + k); deliver(s, m);",
                      "if (y != 2) { await (n == 1); } deliver(s, m);",
                      "while (y != 2) { k += 1; assert(k + y < 9); } deliver(s, m);",
                      "j = 0; while (j < 2) { j += 1; if (y != 2) { j = 0; } } deliver(s, m);",
                      "j = 0; while (j < 1) { j += y / 2; } deliver(s, m);",
                      "for (i in 0..1) { assert(y != 3); } await (y == 2); deliver(s, m);",
                      "k = y; recv(p); deliver(s, m + k / 3);",
                      "choose { when (y == 2) { deliver(s, m); } when (y == 3) { abort; } }"});
}

}  // namespace

Variant random_consumers(uint64_t seed) {
  Dice dice(seed);
  std::string news;
  for (int left = dice.between(2, 4); left > 0; --left) news += news_for_consumer(dice);
  const std::string text = fill(
      "fabric { $1 cpu = $2; }\n"
      "host a { mem x: 0..3; mem y: 0..3 = 1; mem old: 0..1; }\n"
      "host b { mem x: 0..3 $3; mem y: 0..3 = 2; mem n: 0..1; }\n"
      "qp p: a <-> b { path = 0; depth = 8; frees = ack; $4 }\nqp q: a <-> b { path = 1; depth = 8; frees = "
      "ack; }\n"
      "stream s: $5;\nservice producer on a { var k: 0..3; $6 }\n"
      "service consumer on b { var k: mod 4; var j: 0..2; for (m in 1..2) { $7 $8 } }\n$9\n",
      {dice.one_of({"loss = 1;", "link_failures = 1;",
                    "link_failures = 1; arrival = ordered; landing = ordered;", "nic_failures = 1;", "", ""}),
       dice.one_of({"sc", "tso", "tso", "arm"}), dice.maybe(10, "device"), dice.maybe(20, "unplaced = 1;"),
       dice.one_of({"1", "1", "2"}), news,
       dice.one_of(
           {"await (x == 1);", "await (x == 1);", "await (x >= m);", "await (x != 2);", "k = recv(p);",
            "await (has_notice(p));", "await (!has_notice(p));", "await (x == 1 && y == 2);",
            "choose { when (has_notice(p)) { if (recv(p) == 0) { continue; } } when (x == 1) { } }", ""}),
       way_to_delivery(dice),
       dice.one_of({"", "", "", "", "service other on b { x = 1; x = y; }", "service other on b { x = 1; }",
                    "service other on b { await (y == 2); close(p); }", "final b.x != 2;",
                    "service other on b { await (quiet()); assert(x != 1); }"})});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

}  // namespace ringcheck
