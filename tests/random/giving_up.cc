#include "random/giving_up.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// Runs `then` if the thread finds the queue pair in error.
std::string look(Dice& dice, const std::string& pair, const std::string& then) {
  return fill(dice.one_of({"send($1, 0); if (poll($1) != OK) { $2 }",
                           "send($1, 0); if (poll($1) != OK) { $2 }", "if (failed($1)) { $2 }",
                           "if (failed($1) && failed(probe)) { $2 }", "send($1, 0); if (failed($1)) { $2 }",
                           "choose { when (failed($1)) { $2 } when (true) { } }",
                           "send($1, 0); choose { when (has_completion($1)) { $2 } when (true) { } }",
                           "choose { when (!failed($1)) { } when (drained($1)) { $2 } when (quiet()) { } }"}),
              {pair, then});
}

std::string deeds(Dice& dice, int most, bool resets) {
  std::string text;
  for (int count = dice.between(0, most); count > 0; --count) {
    const std::string pair = dice.one_of({"q", "r"});
    text += dice.chance(45)             ? look(dice, pair, dice.one_of({"", "", "return;"}))
            : resets && dice.chance(50) ? "reset(" + pair + ");"
                                        : "close(" + pair + ");";
    text += " ";
  }
  return text;
}

// Only a fault fails `probe`, so each `abort` comes after one.
std::string failover(Dice& dice) {
  const bool is_srd = dice.chance(12);
  const bool resets = !is_srd && dice.chance(35);
  const auto settings = [&] {
    return fill("depth = 4; $1 $2 $3 $4 $5",
                {is_srd ? "transport = srd;" : "reuse = fresh;", dice.maybe(35, "reliable = true;"),
                 dice.maybe(50, "path = 1;"), dice.maybe(30, "rnr = fail; receives = pool;"),
                 dice.maybe(is_srd ? 0 : 25, "signaled = false;")});
  };
  const std::string give_up =
      dice.one_of<std::string>({"abort;", "abort;", "dead = true;", "send(alarm, 0);"});
  const std::string last = dice.chance(70) ? look(dice, dice.one_of({"q", "r"}), give_up) : give_up;
  return fill(
             "fabric { $1 $2 }\nhost a { mem dead: bool; }\nhost b { }\nreceives pool on b: 2 = $3;\n"
             "qp probe: a <-> b { path = 2; }\nqp alarm: a <-> b { reliable = true; }\n"
             "qp q: a <-> b { $4 }\nqp r: a <-> b { $5 }\n",
             {dice.one_of({"loss = 1; link_failures = 1;", "loss = 2;", "link_failures = 2;",
                           "nic_failures = 1; dead_adapter = flushes;"}),
              dice.maybe(70, "cpu = sc;"), dice.one_of({"0", "1", "2"}), settings(), settings()}) +
         fill(
             "process sender on a {\n  $1\n  send(probe, 0);\n  if (poll(probe) == OK) { return; }\n  $2\n  "
             "$3\n  $4\n}\n",
             {deeds(dice, 1, resets), deeds(dice, 1, resets), last, deeds(dice, 1, false)}) +
         fill("service neighbour on a {\n  $1\n}\nservice peer on b {\n  $2\n  $3\n}\n",
              {give_up == "dead = true;" ? "await (dead); abort;"
                                         : dice.maybe(25, "if (failed(q)) { close(r); }"),
               deeds(dice, 1, resets), give_up == "send(alarm, 0);" ? "recv(alarm); abort;" : ""});
}

// The sender tries one queue pair after another. It, a watchdog or a timer gives up.
std::string attempts(Dice& dice) {
  const bool is_srd = dice.chance(12);
  const auto pair = [&] { return dice.one_of({"q", "r", "probe"}); };
  const auto settings = [&](int refuses) {
    return fill("depth = 4; $1 $2 $3",
                {is_srd ? "transport = srd;" : "reuse = fresh;", dice.maybe(50, "path = 1;"),
                 dice.maybe(refuses, "rnr = fail; receives = pool;")});
  };
  const auto teardown = [&] {
    return fill(
        dice.one_of({"", "", "", "close($1);", "close($1); await (drained($1));",
                     "close($1); send($1, 0); while (poll($1) == OK) { }", is_srd ? "" : "reset($1);"}),
        {pair()});
  };
  const auto watch = [&] {
    return fill(dice.one_of({"await (failed($1)); await (failed($2)); $3",
                             "choose { when (quiet() && moved) { $3 } when (done) { } }",
                             "await (moved); await (quiet()); if (!done) { $3 }", "await (dead); abort;",
                             "if (failed($1)) { dead = true; }"}),
                {pair(), pair(), dice.chance(66) ? "abort;" : "dead = true;"});
  };
  return fill(
             "fabric { $1 $2 }\nhost a { mem moved: bool; mem done: bool; mem dead: bool; }\nhost b { }\n"
             "receives pool on b: 2 = $3;\nqp probe: a <-> b { $4 }\nqp q: a <-> b { $5 }\nqp r: a <-> b { "
             "$6 }\n",
             {dice.one_of({"loss = 2;", "link_failures = 1; loss = 1;", "link_failures = 2;",
                           "nic_failures = 1; loss = 1;"}),
              dice.maybe(70, "cpu = sc;"), dice.one_of({"0", "0", "1", "2"}), settings(10), settings(60),
              settings(20)}) +
         fill("service sender on a {\n  $1\n  send(probe, 0);\n  $2\n  moved = true;\n  $3\n  $4\n  $5\n}\n",
              {dice.maybe(30, teardown()),
               dice.one_of({"if (poll(probe) == OK) { return; }", "await (failed(probe));",
                            "await (quiet() && failed(probe));"}),
               teardown(),
               look(dice, "q",
                    teardown() + look(dice, "r", dice.one_of<std::string>({"", "abort;", "dead = true;"}))),
               dice.chance(40) ? watch() : dice.maybe(50, "done = true;")}) +
         fill("service watchdog on a { $1 }\nservice peer on b { $2 }\nprocess idle on b { }\n",
              {watch(), dice.maybe(40, fill("await (failed($1)); $2", {pair(), teardown()}))});
}

// After a fault, one thread gives up while others may make mistakes whose errors nobody looks at.
std::string unseen_mistakes(Dice& dice) {
  enum Kind : uint8_t { kResets, kCloses, kKeys, kRefusals };
  const Kind kind = dice.one_of({kResets, kResets, kCloses, kCloses, kKeys, kRefusals});
  const auto deed = [&](bool on_a) -> std::string {
    switch (kind) {
      case kResets:
        return dice.one_of({"reset(q[0]);", "reset(q[0]); send(q[0], 0);", "send(q[0], 0);", "close(q[0]);",
                            "send(q[0], 0); poll(q[0]);", "if (failed(q[0])) { reset(q[0]); abort; }",
                            on_a ? "fetch_add(q[0], b.x, 1, got);" : ""});
      case kCloses:
        return dice.one_of({"close(q[1]);", "close(q[1]);", "close(q[k]);", "send(q[1], 0);",
                            "send(q[1 - k], 0);", "send(q[k], 0);"});
      case kKeys:
        return !on_a ? "revoke(window);"
                     : fill("write(q[0], b.y, 1, key = $1); $2",
                            {dice.chance(85) ? "0" : "1",
                             dice.one_of({"", "close(q[0]);", "close(q[0]);", "poll(q[0]);"})});
      default:
        return on_a ? dice.one_of(
                          {"send(q[0], 0);", "send(q[0], 0); close(q[0]);", "send(q[0], 0); poll(q[0]);"})
                    : dice.one_of({"post_recv(pool);", "send(q[0], 0);", "close(q[0]);"});
    }
  };
  const auto some = [&](bool on_a) {
    return fill("$1 $2", {dice.maybe(70, deed(on_a)), dice.maybe(25, deed(on_a))});
  };
  const std::string settings =
      kind == kResets     ? dice.one_of({"reuse = fresh;", "reuse = fresh;", "reuse = same;"})
      : kind == kRefusals ? fill("rnr = fail; receives = pool; $1", {dice.maybe(50, "transport = srd;")})
                          : dice.maybe(kind == kCloses ? 15 : 0, "transport = srd;");
  return fill(
             "fabric { $1 $2 }\nhost a { mem hit: bool; mem got: mod 4; }\n"
             "host b { mem x: mod 4; mem y: bool; }\nregion window on b { y }\nreceives pool on b: 4 = $3;\n"
             "qp probe: a <-> b;\nqp alarm: a <-> b { reliable = true; }\nqp q[2]: a <-> b { depth = 6; $4 "
             "$5 }\n",
             {dice.one_of({"loss = 1;", "loss = 2;", "link_failures = 1;",
                           "nic_failures = 1; dead_adapter = flushes;"}),
              dice.maybe(50, "cpu = sc;"), dice.one_of({"0", "1"}), settings,
              dice.one_of({"", "path = 1;", "reliable = true;"})}) +
         fill(
             "process sender on a {\n  var k: 0..1;\n  send(probe, 0);\n  if (poll(probe) == OK) { return; "
             "}\n"
             "  $1\n  hit = true; send(alarm, 0);\n  $2\n  $3\n}\n"
             "service neighbour on a { var k: 0..1; await (hit); $4 }\n"
             "service peer on b { var k: 0..1; recv(alarm); $5 $6 }\n",
             {kind == kCloses ? "if (failed(q[1])) { k = 1; } close(q[k]);"
                              : dice.maybe(kind == kKeys ? 90 : 50, deed(true)),
              dice.maybe(kind == kKeys ? 20 : 60, some(true)),
              dice.one_of({"abort;", "if (hit) { abort; }", "if (failed(probe)) { abort; }",
                           "if (failed(q[1])) { abort; }", "if (failed(q[k])) { abort; }",
                           "if (failed(q[1])) { abort; }"}),
              dice.maybe(kind == kCloses ? 80 : 30, deed(true)), some(false),
              dice.maybe(20, dice.one_of({"abort;", "if (failed(q[0])) { abort; }"}))});
}

// It refuses, and may have nothing to do with attempts().
std::string side_channel(Dice& dice) {
  return fill(
      "receives few on b: 1 = 0;\nqp side: a <-> b { $1 rnr = fail; receives = few; depth = 4; path = 2; }\n"
      "service hinter on a { $2 $3 { send(side, 0); if (poll(side) == OK) { return; } } }\n"
      "service poster on b { $4 }\n",
      {dice.maybe(70, "transport = srd;"), dice.one_of({"", "await (moved);", "await (quiet());"}),
       dice.one_of({"loop", "for (n in 1..2)"}), dice.maybe(60, "post_recv(few);")});
}

std::string lanes(Dice& dice) {
  const auto mark = [&] {
    return dice.one_of(
        {"progress;", "progress;", "progress(ring);", "progress(lane[i]);", "if (n == 1) { progress; }"});
  };
  const std::string server = dice.one_of({"", "", "progress;", "progress(ring);", "progress(lane[i]);"});
  return fill(
             "fabric { $1 $2 }\nhost a { mem head[2]: mod 2; mem gone: bool; }\nhost b { mem tail[2]: mod 2; "
             "}\n"
             "qp q[i in 2]: a <-> b { depth = 1; unplaced = 1; path = i; reliable = i == 0; }\n",
             {dice.one_of({"", "loss = 1;", "link_failures = 1;"}),
              dice.one_of({"cpu = sc;", "", "cpu = arm; stores = 1;"})}) +
         fill(
             "service producer[i in 2] on a {\n  var n: mod 2;\n  loop {\n    $1\n    n += 1;\n"
             "    write(q[i], b.tail[i], n);\n    if (poll(q[i]) != OK) { $2 }\n    $3$4\n  }\n}\n",
             {dice.one_of({"await (head[i] == n);", "await (head[i] == n);", "while (head[i] != n) { }",
                           "choose { when (head[i] == n) { } when (i == 1 && quiet()) { return; } }"}),
              dice.one_of({"", "return;", "abort;", "assume(false);", "gone = true; await (false);"}),
              dice.one_of(
                  {"", "", "if (gone) { abort; } ", "choose { when (true) { } when (gone) { abort; } } "}),
              mark()}) +
         fill(dice.chance(50) ? "service consumer[i in 2] on b {\n  var n[2]: mod 2;\n  loop { await "
                                "(tail[i] != n[i]); $1 }\n}\n"
                              : "service consumer on b {\n  var n[2]: mod 2;\n"
                                "  loop { choose { when (i in 0..1: tail[i] != n[i]) { $1 } } }\n}\n",
              {fill("n[i] += 1; $1 if ($2) { write(q[i], a.head[i], n[i]); if (poll(q[i]) != OK) { $3 } }",
                    {server,
                     dice.one_of(
                         {"true", "true", "true", "i == 0", "i == 0 || n[i] == 1", "i == 0 || n[0] == 0"}),
                     dice.one_of({"", "abort;", "abort;"})})});
}

// One thread feeds both lanes, and may idle or go on with one of them before it gives up.
std::string event_loop(Dice& dice) {
  const auto mark = [&] { return dice.one_of({"progress;", "progress(ring);", "progress(lane[i]);"}); };
  return fill(
      "fabric { $1 $2 }\nhost a { mem head[2]: mod 2; mem gone: bool; }\nhost b { mem tail[2]: mod 2; }\n"
      "qp q[i in 2]: a <-> b { depth = 1; unplaced = 1; path = i; reliable = i == 0; }\n"
      "$3 feeder on a {\n  var n[2]: mod 2;\n  var busy[2]: bool;\n  while (head[0] == 0) { choose {\n"
      "    when (i in 0..1: !busy[i]$4) { busy[i] = true; n[i] += i; write(q[i], b.tail[i], n[i]); }\n"
      "    when (i in 0..1: has_completion(q[i])) {\n"
      "      if (poll(q[i]) != OK) { $5 } else { busy[i] = false; $6 }\n    }\n    $7\n  } }\n}\n$8\n",
      {dice.one_of({"loss = 1;", "link_failures = 1;"}),
       dice.one_of({"cpu = sc;", "", "cpu = arm; stores = 1;"}),
       dice.one_of({"service", "service",
                    "service stopper on b { await (tail[1] == 1); write(q[0], a.head[0], 1); }\nprocess"}),
       dice.maybe(30, " && !gone"),
       dice.one_of(
           {"abort;", "gone = true;", "gone = true;", "if (gone) { abort; } gone = true; busy[i] = false;"}),
       mark(),
       dice.maybe(50, "when (true) { } ") +
           dice.one_of({"", "when (gone) { abort; }", "when (failed(q[1])) { abort; }",
                        "when (gone && !busy[0]) { flush(q[1]); if (poll(q[1]) != OK) { abort; } }",
                        "when (gone && n[0] == 0) { flush(q[1]); n[0] = 1; }",
                        "when (!gone) { progress(spare); } when (gone) { abort for spare; }"}),
       dice.one_of({"",
                    "service reader on b { loop { await (tail[1] == 1); progress; await (tail[1] == 0); } }",
                    "service beat on b { loop { mfence; progress(ring); } }",
                    "service other on a { loop { choose { when (!gone) { progress(ring); } when (true) { } "
                    "when (gone) { abort; } } } }"})});
}

std::string some_protocol(Dice& dice, uint64_t seed) {
  if (seed % 6 == 3) return event_loop(dice);
  if (seed % 12 == 2 || seed % 12 == 4 || seed % 12 == 7) return unseen_mistakes(dice);
  if (seed % 12 == 5) {
    const std::string text = attempts(dice);
    return text + side_channel(dice);
  }
  return seed % 3 == 0 ? lanes(dice) : seed % 3 == 1 ? failover(dice) : attempts(dice);
}

}  // namespace

std::string random_giving_up(uint64_t seed) {
  Dice dice(seed);
  return generator::with_permit(some_protocol(dice, seed), seed % 3 == 0 ? 20 : 70);
}

}  // namespace ringcheck
