#include "random/signals.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string several(Dice& dice, int least, int most, const std::vector<std::string>& statements) {
  std::string text;
  for (int left = dice.between(least, most); left > 0; --left) text += dice.among(statements) + " ";
  return text;
}

std::string with_armed_queues(Dice& dice) {
  const std::string transport = dice.one_of({"rc", "rc", "rc", "srd", "ud"});
  const bool shares = dice.chance(30);
  const std::string sent = shares ? "cq" : "q";
  const std::string queue = dice.chance(50) ? sent : "q, notices";
  const std::vector<std::string> statements = {
      "arm($1);",
      "arm($1);",
      "arm($2);",
      "get_event($1);",
      "x = has_event($1);",
      "x = has_event($1);",
      "if (has_event($2)) { get_event($2); y = true; }",
      ("choose { when (has_event($1)) { get_event($1); x = true; } when (y && !has_event($1)) { } when "
       "(quiet()) { } }"),
      "send(q, 0);",
      "send(q, 1); poll($2);",
      shares ? "send(r, 0);" : "y = true;",
      "if (has_completion($2)) { poll($2); }",
      "if (has_notice(q)) { recv(q); }",
      "recv(q);",
      "await (has_notice(q));",
      dice.chance(50) && transport == "rc" ? "reset(q);" : "close(q);"};
  const auto body = [&](int least, int most) {
    return fill(several(dice, least, most, statements), {queue, sent});
  };
  return fill(
      "fabric { transport = $1; reuse = fresh; $2 }\n"
      "host a crashes { mem x: bool; mem y: bool; } host b { }\n$3\n"
      "$4 sleeper on a { $5 }\n$6\n"
      "process peer on b { send(q, 0); $7 }\n"
      "cover \"event\": a.x;\n",
      {transport,
       dice.one_of(
           {"", "", "cpu = sc;", "loss = 1;", "nic_failures = 1;", "crashes = 1;", "depth = 2; rnr = fail;"}),
       shares
           ? "completions cq on a: 8; qp q: a <-> b { completions = cq; } qp r: a <-> b { completions = cq; }"
           : "qp q: a <-> b;",
       dice.one_of({"service", "service", "process"}), fill("$1arm($2); $3", {body(0, 2), queue, body(2, 4)}),
       dice.maybe(40,
                  fill("$1 other on a { $2 }", {dice.one_of({"service", "recover service"}), body(1, 2)})),
       several(dice, 0, 2,
               {"send(q, 1);", transport == "ud" ? "poll(q);" : "write(q, a.y, true, imm = 1);",
                "if (has_notice(q)) { send(q, recv(q)); }"})});
}

std::string with_timers(Dice& dice) {
  const std::vector<std::string> statements = {
      "start($1);",
      "start($1);",
      "stop($1);",
      "await (expired($1)); x = true;",
      "await (expired($1) && y);",
      "choose { when (expired($1)) { stop($1); x = true; } when (has_notice(q)) { recv(q); start($1); } }",
      "send(q, 0);",
      "recv(q);",
      "y = true;",
      "write(q, $2.y, true);"};
  const auto body = [&](int most, const std::string& timer, const std::string& peer) {
    return fill(several(dice, 1, most, statements), {timer, peer});
  };
  return fill(
      "fabric { $1 }\n"
      "host a crashes { mem x: bool; mem y: bool; } host b { mem x: bool; mem y: bool; }\n"
      "qp q: a <-> b;\n"
      "timer lease on a; timer grace on b outlasts lease; timer last on a outlasts grace;\n"
      "service holder on a { start(lease); $2 }\n"
      "$3 heir on b { $4 start(grace); $5 }\n"
      "$6\nprocess idle on b { }\n$7\n",
      {dice.one_of({"", "", "cpu = sc;", "loss = 1;", "crashes = 1;"}), body(4, "lease", "b"),
       dice.one_of({"service", "process"}), dice.maybe(40, "recv(q);"), body(3, "grace", "a"),
       dice.maybe(40, fill("service third on a { start(last); $1 }",
                           {body(2, dice.one_of({"last", "lease"}), "b")})),
       dice.one_of({"invariant a.x || !b.x;", "cover \"early\": b.x && !a.x;", "final a.y || !b.x;"})});
}

}  // namespace

Variant random_signals(uint64_t seed) {
  Dice dice(seed);
  return {{{"random.ring", seed % 3 == 0 ? with_timers(dice) : with_armed_queues(dice)}}, {}};
}

}  // namespace ringcheck
