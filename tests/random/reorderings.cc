#include "random/reorderings.h"

#include <array>

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string relaxed_post(Dice& dice, bool is_atomic) {
  const std::string word = dice.one_of({"b.x", "b.y", "b.m[0]"});
  const std::string call =
      is_atomic ? dice.one_of({"fetch_add(q, $1, 1, sink$2", "fetch_add(q, $1, 1, got$2",
                               "compare_swap(q, $1, 0, 2, got$2", "compare_swap(q, $1, 1, 3, sink$2"})
                : dice.one_of({"write(q, $1, 1$2", "write(q, $1, 2$2", "write(q, $1, 1, imm = 1$2",
                               "write(q, b.m[0], {1, 2}", "write_from(q, $1, got", "read(q, $1, got",
                               "send(q, 0", "flush(q"});
  return fill("$1$2$3); ", {fill(call, {word, dice.maybe(30, ", strict = true")}),
                            dice.maybe(40, ", signaled = false"), dice.maybe(8, ", fence = true")});
}

std::string relaxed_look(Dice& dice) {
  return dice.one_of({"r = x;", "s = y;", "r = m[0];", "s = x;", "if (has_notice(q)) { recv(q); s = 3; }",
                      "settle(q);", "y = 3;", "if (y != 0) { r = x; }", "close(q);"});
}

std::string consumer_statement(Dice& dice, int depth) {
  const std::string slot = dice.one_of({"slot[0]", "slot[1]", "slot[at]"});
  if (depth > 0 && dice.chance(25)) {
    const std::string shape =
        dice.one_of({"if (r == 1) { $1 } $2", "if (at == 0) { $1 } else { $2 }", "for (i in 0..1) { $1 } $2",
                     "choose { when (go) { $1 } when (at == 0) { $2 } }", "atomic { $1 } $2",
                     "choose { when (has_completion(q)) { $1 } when (true) { $2 } }"});
    // A loop's counter needs a name of its own.
    return fill(depth == 1 && shape.starts_with("for") ? "$1 $2" : shape,
                {consumer_statement(dice, depth - 1), consumer_statement(dice, depth - 1)});
  }
  return fill(dice.one_of({"r = $1;", "s = $1;", "kept[at] = $1;", "copy = $1;", "assert($1 == 1);",
                           "assert(r <= 1);", "assert(kept[0] <= 1);", "at = 1 - at;", "r = 0;", "copy = s;",
                           "credit = 1;", "credit = 1;", "credit = r != 0;",
                           "cpu_compare_swap(credit, 0, 1);", "write(q, a.credit, 1);", "store_fence;",
                           "load_fence;", "await (go);", "while (!go) { }"}),
              {slot});
}

std::string early_read(Dice& dice) {
  return dice.one_of({"x", "!x", "y", "gone", "$1", "!$1", "!$1", "$2", "!$2", "r", "!s"});
}

std::string early_condition(Dice& dice) {
  return fill(dice.one_of({"$1", "$1 && $2", "$1 && $2", "$1 || $2", "($1 || $2) && $3", "$1 && $2 && $3",
                           "$1 != $2"}),
              {early_read(dice), early_read(dice), early_read(dice)});
}

std::string early_statement(Dice& dice) {
  return fill(dice.one_of({"r = $1;", "s = $1;", "await ($1);", "await ($1);", "await ($1);",
                           "await (quiet() && ($1));", "if ($1) { s = 1; }", "while (!($1)) { }",
                           "choose { when ($1) { r = 1; } when ($2) { s = 1; } }",
                           "choose { when (quiet() && ($1)) { r = 1; } when ($2) { } }",
                           "r = cpu_compare_swap(y, 1, 1);", "atomic { r = $1; }",
                           "s = $1; atomic { r = $2; }", "s = $1; atomic (inner) { atomic { r = $2; } }",
                           "s = $1; write(q[1], a.asked, 1);", "load_fence;"}),
              {early_condition(dice), early_condition(dice)});
}

std::string under_lock(Dice& dice, const std::string& body, int percent) {
  return dice.chance(percent) ? fill("atomic $1{ $2} ", {dice.one_of({"", "", "(other) "}), body}) : body;
}

std::string dated_look(Dice& dice) {
  return under_lock(dice,
                    dice.one_of({"i = index; ",
                                 "i = index; ",
                                 "i = index; s = slot[i]; ",
                                 "s = slot[i]; ",
                                 "r = slot[i]; ",
                                 "s = slot[min(i, flag)]; ",
                                 "i = max(index, i); ",
                                 "r = slot[1]; ",
                                 "r = flag; ",
                                 "await (flag); ",
                                 "i = slot[i] % 2; ",
                                 "kept[i] = index; ",
                                 "r = slot[kept[0]]; ",
                                 "own = i; i = own; ",
                                 "i = cpu_fetch_add(index, 0); ",
                                 "credit = 1; ",
                                 "await (slot[index] != 2); ",
                                 "for (k in index..1) { s = slot[k]; } ",
                                 "load_fence; ",
                                 "choose { when (slot[i] == 1) { r = 1; } when (true) { i = index; } } ",
                                 "if (has_notice(q[0])) { s = 2; } ",
                                 "write(q[1], a.credit, 1); "}),
                    25);
}

}  // namespace

std::string random_dated_loads(uint64_t seed) {
  Dice dice(seed);
  std::string posts;
  std::string stores;
  std::string looks = dice.one_of({"r = flag; ", "i = index; ", "r = slot[0]; ", ""});
  // The reader has seen a write that may have come after the one that dates its next load.
  const bool is_aimed = dice.chance(35);
  if (is_aimed) {
    posts = "write(q[0], b.slot[1], 1); write(q[0], b.flag, 1); ";
    if (dice.chance(50)) {
      posts += "write(q[1], b.index, 1); ";
    } else {
      stores = under_lock(dice, "index = 1; ", 60);
    }
    looks = dice.one_of({"await (flag); ", "r = flag; "});
    looks += dice.one_of({"i = index; s = slot[i]; ", "atomic { i = index; s = slot[1]; } "});
  }
  const int fewer = is_aimed ? 2 : 0;
  for (int count = dice.between(2, 4) - fewer; count > 0; --count) {
    const auto [word, value] = dice.one_of<std::array<std::string, 2>>({{"slot[1]", "1"},
                                                                        {"slot[1]", "2"},
                                                                        {"slot[0]", "1"},
                                                                        {"index", "1"},
                                                                        {"index", "1"},
                                                                        {"index", "0"},
                                                                        {"flag", "1"}});
    if (dice.chance(seed % 2 == 0 ? 80 : 30)) {
      posts += fill("write(q[$1], b.$2, $3$4); ",
                    {dice.one_of({"0", "0", "1"}), word, value, dice.maybe(15, ", imm = 0")});
    } else {
      stores += under_lock(dice, fill("$1 = $2; $3", {word, value, dice.maybe(40, "store_fence; ")}), 40);
    }
  }
  for (int count = dice.between(2, 4) - fewer; count > 0; --count) looks += dated_look(dice);
  return fill(
      "fabric { cpu = arm; stores = $1; }\n"
      "host a { mem credit: bool; }\n"
      "host b { mem slot[2]: 0..2; mem index: 0..1; mem flag: bool; mem own: 0..1; mem credit: bool; mem "
      "seen: 0..17; }\n"
      "lock other on b;\n"
      "qp q[n in 2]: a <-> b { depth = 8; $2}\n"
      "service sender on a { $3}\n"
      "service writer on b { $4$5}\n"
      "process reader on b {\n  var i: 0..1; var r: 0..2; var s: 0..2; var kept[2]: 0..1;\n"
      "  $6\n  seen = 9 * i + 3 * r + s; $7\n}\n",
      {dice.one_of({"1", "2", "2", "3"}), dice.maybe(15, "placement = any; "), posts,
       dice.one_of({"", "", "await (flag); ", "await (credit); ", "await (slot[1] != 0); "}),
       stores + dice.maybe(30, "atomic { } "),
       dice.chance(15) ? "for (round in 1..2) { " + looks + "}" : looks,
       dice.maybe(40,
                  fill("assert(9 * i + 3 * r + s != $1);", {dice.one_of({"3", "9", "12", "10", "15"})}))});
}

std::string random_relaxed_atomics(uint64_t seed) {
  Dice dice(seed);
  std::string posts;
  const int count = dice.between(2, 4);
  const int atomic = dice.between(1, count - 1);
  for (int index = 0; index < count; ++index) {
    posts += relaxed_post(dice, index == atomic || dice.chance(25));
    posts += dice.maybe(6, "reset(q); ");
  }
  std::string looks;
  for (int index = dice.between(1, 3); index > 0; --index) {
    looks += relaxed_look(dice) + " ";
  }
  return fill(
      "fabric { $1 }\n"
      "host a { mem sink: mod 1; mem got: mod 4; }\n"
      "host b { mem x: mod 4$2; mem y: mod 4; mem m[2]: mod 4; mem seen: 0..15; }\n"
      "qp q: a <-> b { placement = any; $3$4$5$6}\n"
      "process sender on a { $7}\n"
      "process receiver on b { var r: 0..3; var s: 0..3; $8seen = 4 * r + s; }\n$9",
      {dice.one_of({"", "", "cpu = sc;", "loss = 1;", "nic_failures = 1;"}), dice.maybe(10, " device"),
       dice.maybe(60, "arrival = ordered; "), dice.maybe(40, "landing = ordered; "),
       dice.maybe(15, "notice = early; "), dice.maybe(25, "unplaced = 1; "),
       posts + dice.maybe(30, "if (has_completion(q)) { poll(q); write(q, b.y, 3); } "), looks,
       fill(dice.one_of({"", "invariant b.seen != $1;\n", "final b.x != 2 || b.y != 1;\n",
                         "invariant b.y == 0 || b.x != 0;\n"}),
            {std::to_string(dice.between(1, 9))})});
}

std::string random_late_loads(uint64_t seed) {
  Dice dice(seed);
  std::string body = dice.one_of(
      {"deliver(out, slot[at]); ", "r = slot[0]; deliver(out, 1); ", "copy = slot[0]; deliver(out, copy); "});
  for (int index = dice.between(1, 4); index > 0; --index) {
    body += consumer_statement(dice, 2) + " ";
  }
  return fill(
      "param NEW = 2;\n"
      "fabric { cpu = arm; stores = $1; }\n"
      "host a { mem credit: bool; }\n"
      "host b { mem slot[2]: 0..2 = 1; mem credit: bool; mem copy: 0..2 = 1; mem go: bool; }\n"
      "qp q: a <-> b { depth = 8; $2}\n"
      "stream out: 1;\n"
      "$3 consumer on b { var at: 0..1; var r: 0..2; var s: 0..2; var kept[2]: 0..2; $4$5 }\n"
      "service starter on b { $6 }\n"
      "service producer on $7\n$8",
      {dice.one_of({"1", "2", "3"}), dice.maybe(15, "when_full = wait; "),
       dice.one_of({"process", "service"}), body,
       dice.one_of({"", "credit = 1; assert(s <= 1);", "write(q, a.credit, 1); assert(r <= 1);"}),
       dice.one_of({"go = 1;", "go = 1;", "await (credit); go = 1;", "await (quiet()); go = 1;", ""}),
       fill(dice.one_of({"b { await (credit); slot[$1] = NEW; }", "b { await (credit); slot[$1] = NEW; }",
                         "a { await (credit); write(q, b.slot[$1], NEW); }"}),
            {dice.one_of({"0", "0", "1"})}),
       dice.maybe(25, "final b.copy <= 1;\n")});
}

std::string random_early_tests(uint64_t seed, bool as_words) {
  Dice dice(seed);
  std::string body;
  for (int count = dice.between(1, 3); count > 0; --count) {
    body += early_statement(dice) + " ";
  }
  body += "assert(!(" + early_read(dice) + " && " + early_read(dice) + "));";
  const auto notice = [&](const std::string& lane) {
    return fill(as_words ? "write(q[$1], b.notice[$1], 1);" : "send(q[$1], 0);", {lane});
  };
  const std::string sender =
      fill(dice.one_of({"$1 $3 $4", "$1 $3 await (asked); $2 $5", "$3 $1 $4", "$1 $3 flush(q[0]); $6 $2 $5",
                        "await (asked); $1 $3 $4", "$1 flush(q[0]); poll(q[0]); poll(q[0]); $2 $5"}),
           {notice("0"), notice("1"), "write(q[0], b.x, 1);", "write(q[0], b.y, 1);", "write(q[1], b.y, 1);",
            "for (i in 1..3) { poll(q[0]); }"});
  const std::string other = dice.one_of(
      {"", "write(q[1], a.asked, 1);", "await (quiet()); write(q[1], a.asked, 1);",
       "await (x); atomic { gone = 1; }", "atomic (inner) { write(q[1], a.asked, 1); }",
       as_words ? "atomic { await (notice[0]); notice[0] = 0; mfence; } gone = 1;"
                : "atomic { recv(q[0]); mfence; } gone = 1;",
       as_words ? "await (notice[0]); notice[0] = 0; mfence; gone = 1;" : "recv(q[0]); mfence; gone = 1;"});
  return fill(
      "fabric { cpu = arm; }\n"
      "host a { mem asked: bool; }\n"
      "host b { mem x: bool; mem y: bool; mem gone: bool; mem notice[2]: bool; }\n"
      "lock inner on b;\n"
      "qp q[i in 2]: a <-> b { landing = ordered; }\n"
      "service sender on a { $1 }\n"
      "service receiver on b { var r: bool; var s: bool; var lane: 0..1 = $2; $3 }\n"
      "service other on b { $4 }\n"
      "process idle on a { }\n",
      {sender, dice.one_of({"1", "any(0, 1)"}),
       fill(body,
            {as_words ? "notice[0]" : "has_notice(q[0])", as_words ? "notice[lane]" : "has_notice(q[lane])"}),
       other});
}

std::string random_dependent_tests(uint64_t seed, bool as_words) {
  Dice dice(seed);
  std::string body = dice.maybe(50, "r = z; ") + dice.maybe(50, "j = y; ") + "i = x; ";
  for (int count = dice.between(1, 3); count > 0; --count) {
    body +=
        dice.one_of({"s = $1i$2; ", "s = $1i$2; ", "t = $1j$2; ", "t = $1 1 - j$2; ", "t = $1 1 - i$2; ",
                     "t = $1 1$2; ", "s = $1min(i, j)$2; ", "s = $1i == 1$2; ", "j = y; ", "j = slot[i]; ",
                     "r = z; ", "own = i; j = own; ", "j = cpu_fetch_add(y, 0); ", "atomic { t = $1i$2; } ",
                     "await (!$1x$2 || z); ", "if (i) { write(q[1], a.asked, 1); } "});
  }
  body += dice.one_of({"u = $1i$2;", "u = $1j$2;", "u = $1 1 - j$2;", "u = $1 1$2;"});
  // Each is complete before the next begins.
  const auto notice = [&](const std::string& lane) {
    return fill(as_words ? "write(q[$1], b.notice[$1], 1); land(q[$1]); " : "send(q[$1], 0); land(q[$1]); ",
                {lane});
  };
  const auto word = [](const std::string& name) { return fill("write(q[0], b.$1); land(q[0]); ", {name}); };
  std::vector<std::string> left = {notice("0"), notice("1"), word("x, 1"), word("y, 1"),
                                   word(dice.one_of({"x, 0", "slot[1], 1"}))};
  std::string sender;
  while (!left.empty()) {
    const auto next = left.begin() + dice.between(0, std::ssize(left) - 1);
    sender += *next;
    left.erase(next);
  }
  const std::string other =
      fill(dice.one_of({"", "", "$1 mfence; x = 1;", "$1 mfence; y = 1;", "await (y); atomic { x = 1; }"}),
           {as_words ? "await (notice[1]); notice[1] = 0;" : "recv(q[1]);"});
  std::string covers;
  for (int outcome = 1; outcome <= 64; ++outcome) {
    covers += fill("cover \"$1\": b.outcome == $1;\n", {std::to_string(outcome)});
  }
  return fill(
      "fabric { cpu = arm; }\n"
      "host a { mem asked: bool; }\n"
      "host b { mem x: 0..1; mem y: 0..1; mem z: 0..1; mem own: 0..1; mem slot[2]: 0..1; mem notice[2]: "
      "bool; mem outcome: 0..64; }\n"
      "qp q[2]: a <-> b { landing = ordered; }\n"
      "fn land(lane: qp) { flush(lane); poll(lane); poll(lane); }\n"
      "service sender on a { $1 write(q[0], b.z, 1); }\n"
      "service receiver on b { var i: 0..1; var j: 0..1; var r: 0..1; var s: bool; var t: bool; var u: "
      "bool;\n"
      "  $2 load_fence; outcome = 1 + i + 2 * j + 4 * r + 8 * s + 16 * t + 32 * u; }\n"
      "service other on b { $3 }\n"
      "process idle on a { }\n$4",
      {sender, fill(body, {as_words ? "notice[" : "has_notice(q[", as_words ? "]" : "])"}), other, covers});
}

}  // namespace ringcheck
