#include "random/ways_out.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string pastime(Dice& dice) {
  return dice.one_of({"when (k < 2) { k += 1; }",
                      "when (k < 2) { k += 1; }",
                      "when (k > 0) { k -= 1; }",
                      "when (k == 2) { k = 0; }",
                      "when (k == 2) { k = x; }",
                      "when (k < 2) { k += x; }",
                      "when (k < 2) { j = x; k = j + 1; }",
                      "when (j == 0) { j += 1; x = 1; }",
                      "when (v[0] < 2) { v[1] = v[0] + 1; }",
                      "when (v[j] < 2) { v[j] += 1; }",
                      "when (k < 2) { k += 1; send(r, 1); }",
                      "when (has_completion(r)) { poll(r); }",
                      "when (has_completion(r)) { poll(r); send(r, 1); }",
                      "when (has_notice(r)) { recv(r); }",
                      "when (has_notice(r)) { recv(r); send(r, 1); poll(r); }",
                      "when (k < 2) { send(q, 1); if (poll(q) == OK) { k += 1; } }",
                      "when (k < 2) { write(r, b.y, 1); if (poll(r) == OK) { k += 1; } }",
                      "when (k == 1 && x == 0) { await (x == 1); }",
                      "when (x == 1 && y == 1) { }",
                      "when (k == 1 && x == 0) { x = 1; while (y == 0) { } }"});
}

std::string last_write(Dice& dice) {
  return fill("write($1, b.$2, $3);", {dice.one_of({"p", "q"}), dice.one_of({"x", "x", "y", "z[0]", "z[1]"}),
                                       dice.one_of({"1", "2"})});
}

}  // namespace

Variant random_quitters(uint64_t seed) {
  Dice dice(seed);
  std::string arms;
  for (int left = dice.between(1, 3); left > 0; --left) arms += pastime(dice) + " ";
  const std::string text = fill(
      "fabric { link_failures = 1; cpu = $1; frees = ack; }\n"
      "host a { mem x: 0..1; mem y: 0..1; mem go: bool; }\nhost b { mem y: 0..1; }\n"
      "qp q: a <-> b { depth = 2; }\nqp r: a <-> b { path = 1; depth = 2; reliable = true; }\n"
      "service sender on a {\n  var k: 0..3; var j: 0..1; var v[2]: 0..3;\n  $2 send(q, 0);\n"
      "  if (poll(q) == OK) { go = true; return; }\n  loop { choose { $3 when ($4) { abort; } } }\n}\n"
      "service peer on b { var n: 0..2; $5 }\n$6\n",
      {dice.one_of({"sc", "tso", "tso", "tso", "arm"}), dice.maybe(40, "send(r, 1);"), arms,
       dice.one_of({"true", "true", "true", "k == 2", "y == 0"}),
       dice.one_of({"", "loop { recv(r); }", "loop { recv(r); }", "loop { recv(r); send(r, 1); poll(r); }",
                    "while (n < 2) { send(r, 1); n += 1; }", "loop { send(r, 1); poll(r); }",
                    "write(r, a.y, 1); loop { recv(r); }"}),
       dice.one_of({"process waiter on a { await (go); }",
                    "stream s: 3;\nprocess waiter on a { deliver(s, 1); deliver(s, 2); await (go); "
                    "deliver(s, 3); }"})});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

Variant random_last_writes(uint64_t seed) {
  Dice dice(seed);
  const auto test = [&] {
    return fill("$1 $2",
                {dice.one_of({"x", "x", "y", "z[0]", "z[1]"}), dice.one_of({"!= 1", "!= 2", "!= 3"})});
  };
  std::string writes = fill("write(p, b.x, $1); write(q, b.x, 3 - $1);", {dice.one_of({"1", "2"})});
  for (int left = dice.between(0, 4); left > 0; --left) writes += last_write(dice);
  const std::string reader =
      fill(dice.one_of({"process reader on b { await ($1); }", "process reader on b { await ($1 || $2); }",
                        "process reader on b { await ($1); await ($2); }",
                        "process reader on b { await (quiet()); assert($1); }",
                        "process reader on b { }\nfinal b.x != $3;",
                        "process reader on a { read(r, b.x, got); await (got != $3); }",
                        "service one on b { loop { await (z[1] != 3); progress; } }\n"
                        "service other on b { loop { await ($1); progress; } }",
                        "stream s: 2;\nprocess reader on b { deliver(s, 1); await ($1); send(r, 1); poll(r); "
                        "await ($2); deliver(s, 2); }"}),
           {test(), test(), dice.one_of({"1", "2"})});
  const std::string text = fill(
      "fabric { $1 cpu = $2; frees = ack; }\nhost a { mem got: 0..3; }\n"
      "host b { mem x: 0..3; mem y: 0..3; mem z[2]: 0..3; }\n"
      "qp p: a <-> b { depth = 6; }\nqp q: a <-> b { path = 1; depth = 6; reliable = true; }\n"
      "qp r: a <-> b { path = 1; reliable = true; }\nprocess writer on a { $3 }\n$4\n$5",
      {dice.maybe(30, "link_failures = 1;"), dice.one_of({"sc", "tso", "arm"}), writes, reader,
       dice.maybe(25, "service local on b { y = 2; x = 1; }\n")});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

}  // namespace ringcheck
