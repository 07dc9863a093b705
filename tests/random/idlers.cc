// A process waits for something that may never come, beside threads that go on moving, or that only seem sure
// to. A proof that takes such a move for headway judges none of the hang's states.
#include "random/idlers.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// Two threads that can wake each other for ever.
std::string idling_pair(Dice& dice) {
  const auto body = [&](const std::string& other) {
    return fill(dice.one_of({"await (x < 2); send(r, 1, signaled = false); recv(r);",
                             "await (x < 2); send(r, 1, signaled = false); recv(r);",
                             "k = x; send(r, k, signaled = false); k = recv(r);",
                             "await (has_notice(r)); recv(r); k += 1; send(r, k, signaled = false);",
                             "await (x < 2); write(r, $1.y, k); poll(r); k += 1;"}),
                {other});
  };
  return fill(
      "service ping on a { var k: mod 3; loop { $1 } }\n"
      "service pong on b { var k: mod 3; $2 loop { $3 } }\n"
      "service never on a { await (y == 3); x = 2; write(p, b.x, 2); }\n",
      {body("b"), dice.maybe(70, "recv(r);"), body("a")});
}

// Its write releases the process. After an error it goes on, with that error in sight.
std::string idling_after_error(Dice& dice) {
  return fill(
      "service poster on a { var k: mod 3; write(p, b.x, 1); $1 }\n"
      "service watcher on b { await (x == 1); go = true; }\n",
      {dice.one_of({"loop { await (has_completion(p)); k += 1; y = k; }",
                    "loop { choose { when (failed(p)) { abort; } when (true) { } } }"})});
}

// Under `arm`, the watcher has several old values to load.
std::string idling_behind_writes(Dice& dice) {
  return fill(
      "service poster on a { write(r, b.x, 1); write(r, b.x, 2); write(r, b.y, 1); }\n"
      "service watcher on b { await (y == 1); $1 go = true; }\n",
      {dice.one_of({"assert(x != 0);", "await (x != 1); assert(x != 0);"})});
}

std::string idlers_post(Dice& dice) {
  return fill(dice.one_of({"write($1, b.x, $2$3);", "write($1, b.x, $2$3);", "write($1, b.y, $2$3);",
                           "write_from($1, b.x, y$3);", "send($1, 1$3);", "read($1, b.y, x$3);",
                           "fetch_add($1, b.n, 1, old$3);"}),
              {dice.one_of({"p", "p", "p", "q"}), dice.one_of({"1", "1", "2"}),
               dice.maybe(50, ", signaled = false")});
}

// What the poster does next, which may or may not release the process.
std::string idlers_sequel(Dice& dice) {
  const std::string release = "write(r, b.go, true);";
  return fill(
      dice.one_of(
          {"", "poll($1); $2", "if (poll($1) == OK) { $2 }", "await (!failed($1)); $2",
           "await (!has_completion($1)); $2", "await (x == 0); $2", "await (failed($1)); $2",
           "await (x == 0 || failed($1)); $2", "k = x; close($1); $2", "await (quiet()); $2",
           "loop { if (failed($1)) { k = 0; } else { break; } } $2",
           "loop { await (failed($1)); k += 1; x = k; }",
           "loop { choose { when (failed($1)) { } when (!failed($1)) { break; } } } $2",
           ("loop { choose { when (has_completion($1) && k < 1) { poll($1); k += 1; } when (!failed($1)) { "
            "break; } } } $2"),
           "loop { choose { when (has_completion($1)) { if (poll($1) != OK) { break; } k += 1; } } } $2",
           "while (poll($1) != OK) { write($1, b.x, 1); } $2",
           "loop { await (has_completion($1)); if (poll($1) == OK) { break; } reset($1); send($1, 1); } $2",
           "loop { await (!failed($1) || x == 3); reset($1); send($1, 1); await (failed($1)); reset($1); }",
           ("await (failed($1)); loop { choose { when (k == 0) { k = 1; x = 1; } when (k == 0) { } when (k "
            "== "
            "1) { abort; } } }")}),
      {dice.one_of({"p", "p", "p", "q"}), dice.maybe(90, release)});
}

std::string idling_poster(Dice& dice) {
  std::string posts;
  for (int left = dice.between(1, 3); left > 0; --left) posts += idlers_post(dice);
  return fill(
      "service poster on a { var k: mod 3; $1 $2 }\n$3",
      {posts, idlers_sequel(dice),
       dice.maybe(40,
                  fill("service watcher on b { var k: mod 3; $1 }\n",
                       {dice.one_of({"loop { k = x; y = k; }", "loop { await (x != k); k += 1; }",
                                     "await (x == 0); go = true;", "k = x; y = k;",
                                     "await (!has_notice(p)); go = true;", "k = x; close(p);",
                                     "k = x; choose { when (2 / k == 1) { go = true; } when (k != 2) { } }",
                                     "await (y != 0); k = x; go = k != 0;",
                                     "await (quiet()); assert(y != 0 || x != 1);",
                                     "write(p, a.x, 1); k = x; y = k + 1;"})}))});
}

// Steps that follow at once in all states or in some, and counters that move either way.
std::string heartbeats_local_step(Dice& dice) {
  return dice.one_of({"", "", "", "c += 1;", "c -= 1;", "k = any(0, 1);", "k = 1 - k;",
                      "own = c; c = own + 1;", "if (w == 0) { c += 2; }"});
}

std::string heartbeat_loop(Dice& dice, const std::string& post, const std::string& queue) {
  const std::string wait =
      fill(dice.one_of({"poll($1);", "await (has_completion($1)); $2 poll($1);",
                        "choose { when (has_completion($1)) { poll($1); $2 } when (w == 3) { poll($1); } }",
                        "while (!has_completion($1)) { } poll($1);",
                        "await (w != 3 && has_completion($1)); poll($1);"}),
           {queue, heartbeats_local_step(dice)});
  return fill(dice.one_of({"$1 loop { $3 $2 $4 $1 }", "loop { $3 $1 $4 $2 }",
                           ("var open: 0..2; loop { choose { when (open < 2) { $1 open += 1; $3 } "
                            "when (has_completion($5)) { poll($5); open -= 1; } } }"),
                           "loop { $1 $2 await (w == c); c += 1; }", "loop { $1 $2 recv(e); }"}),
              {post, wait, heartbeats_local_step(dice), heartbeats_local_step(dice), queue});
}

}  // namespace

Variant random_heartbeats(uint64_t seed) {
  Dice dice(seed);
  const bool shares_queue = dice.chance(50);
  const bool notifies = dice.chance(40);
  const bool has_pool = notifies && dice.chance(60);
  const std::string post = notifies ? dice.one_of({"send(q, c);", "write(q, b.x, 1, imm = 1);"})
                                    : dice.one_of({"write(q, b.x, 1);", "write(q, b.x, c);",
                                                   "fetch_add(q, b.x, 1, own);", "read(q, b.x, own);"});
  const std::string listens =
      notifies
          ? fill(dice.one_of({"recv(q); $1", "await (has_notice(q)); recv(q); $1",
                              "choose { when (has_notice(q)) { recv(q); $1 } when (x == 3) { d -= 1; } }"}),
                 {has_pool ? "post_recv(p);" : ""})
          : dice.one_of({"await (x != d); d = x;", "await (x == 3);", "await (x == 1 || x == 2); d += 1;"});
  const std::string text = fill(
      "fabric { cpu = $1; $2 }\n"
      "host a { mem own: mod 4; mem w: mod 4; }\nhost b { mem x: mod 4; mem go: bool; }\n"
      "$8\n"
      "qp q: a <-> b { depth = 2; unplaced = 2; $3 $4 }\n"
      "qp e: b <-> a { path = 1; reliable = true; depth = 1; unplaced = 1; notices = 1; }\n"
      "service beat on a { var c: mod 4; var k: 0..1; $5 }\n"
      "service echo on b { var d: mod 4; loop { $6 $7 } }\n"
      "stream s: 1;\nprocess waiter on b { await (go); deliver(s, 1); }\n",
      {dice.one_of({"sc", "tso", "tso", "arm"}), dice.maybe(25, "loss = 1;"),
       shares_queue ? "completions = cq;" : "", has_pool ? "receives = p;" : "notices = 2;",
       heartbeat_loop(dice, post, shares_queue ? "cq" : "q"), listens,
       dice.one_of({"", "", "write(e, a.w, d); poll(e);", "send(e, 1); poll(e);"}),
       std::string(shares_queue ? "completions cq on a: 8; " : "") +
           (has_pool ? "receives p on b: 2;" : "")});
  return {{{"random.ring", text}}, {}};
}

Variant random_idlers(uint64_t seed) {
  Dice dice(seed);
  const std::string text = fill(
      "fabric { $1 cpu = $2; }\n"
      "host a { mem x: 0..3; mem y: 0..3 = 1; mem old: 0..1; }\n"
      "host b { mem x: 0..3; mem y: 0..3; mem n: 0..1; mem go: bool; }\n"
      "qp p: a <-> b { path = 0; depth = 4; frees = ack; }\nqp q: a <-> b { path = $3; depth = 4; frees = "
      "ack; }\n"
      "qp r: a <-> b { path = 2; depth = 2; frees = ack; reliable = true; }\n$4$5",
      {dice.one_of({"loss = 1;", "link_failures = 1;", "link_failures = 1;", "loss = 2;", ""}),
       dice.one_of({"sc", "tso", "tso", "arm"}), dice.one_of({"0", "1"}),
       dice.chance(30)
           ? dice.one_of({idling_pair, idling_pair, idling_after_error, idling_behind_writes})(dice)
           : idling_poster(dice),
       dice.one_of({"process waiter on b { await (go); }\n", "process waiter on b { await (go); }\n",
                    "process waiter on b { await (go || x == 1); }\n",
                    "process waiter on b { await (x != 2); y = 1; }\n",
                    "stream s: 1; process waiter on b { await (x != 1); deliver(s, 1); }\n",
                    "process waiter on b { }\n", "process waiter on b { }\nfinal b.y != 0 || b.go;\n"})});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

}  // namespace ringcheck
