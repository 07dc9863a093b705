#include "random/buffered_calls.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

struct CallScene {
  bool polls = false;  // Else the calls are mostly on notices.
  bool has_pool = false;
  bool is_rc = false;
  std::string queue;  // That is polled.
};

std::string taking_call(Dice& dice, const CallScene& scene) {
  if (scene.polls) {
    return fill(dice.one_of({"poll($1);", "poll($1);", "poll($1); send(q, 1);", "send(q, 1);",
                             "if (has_completion($1)) { poll($1); }"}),
                {scene.queue});
  }
  return fill("$1 $2", {dice.one_of({"recv(q);", "recv(q);", "if (has_notice(q)) { recv(q); }"}),
                        dice.maybe(scene.has_pool ? 50 : 0, "post_recv(pool);")});
}

std::string step_beside_call(Dice& dice) {
  return dice.one_of({"", "", "", "", "x = 2;", "own = 1;", "own = 1; write(p, b.flag, 1);",
                      "write(p, b.flag, 1);", "mfence; own = 1;", "r = y;", "store_fence;", "z = 1;"});
}

std::string look_at_call(Dice& dice, const CallScene& scene) {
  if (dice.chance(12)) return scene.is_rc ? dice.one_of({"reset(q);", "close(q);"}) : "";
  return scene.polls ? fill(dice.one_of({"r = has_room(q);", "await (has_room(q));", "await (!has_room(q));",
                                         "r = has_completion($1);", "await (has_completion($1));",
                                         "r = poll($1);", "send(q, 2);", "send(q, 2);"}),
                            {scene.queue})
                     : dice.one_of({"r = has_notice(q);", "await (has_notice(q));", "r = recv(q);", "", ""});
}

std::string peer_of_calls(Dice& dice, const CallScene& scene) {
  if (scene.polls) return dice.maybe(50, "recv(q);");
  const std::string send =
      dice.one_of({"send(q, 1);", "send(q, 1); r = poll(q);", "send(q, 1); r = poll(q);"});
  return fill(
      "$1 $2 $3 $4 $5",
      {send, dice.one_of({"", "", "await (flag == 1);", "write(p, a.y, 1); flush(p); poll(p); poll(p);"}),
       !scene.is_rc || dice.chance(70) ? send : "write(q, a.y, 2, imm = 2); r = poll(q);",
       dice.maybe(30, send), dice.maybe(50, "read(p, a.x, copy);")});
}

// A post follows only stores that nobody else sees, but a call that another does see is behind them.
std::string post_behind_unseen_store(Dice& dice) {
  const bool polls = dice.chance(50);
  return fill(
      "fabric { }\n"
      "host a { mem started: bool; mem y: bool; mem own: bool; mem first: bool; mem second: bool; }\n"
      "host b { mem flag: bool; mem missed: bool; }\n"
      "qp q: a <-> b { depth = 1; notices = 1; rnr = fail; }\nqp p: a <-> b;\n"
      "service taker on a { $1 $2 $3 write(p, b.flag, true); first = !y; }\n$4\n"
      "final !a.first || (!a.second && !b.missed);\n",
      {polls ? "flush(q); started = true; mfence;" : "", dice.maybe(50, "own = true;"),
       polls ? "poll(q);" : "recv(q);",
       polls ? "service watcher on a { await (started); y = true; mfence; second = !has_room(q); } process "
               "idle on b { }"
             : "process peer on b { send(q, 0); poll(q); write(p, a.y, true, signaled = false); flush(p); "
               "poll(p); "
               "send(q, 0); missed = poll(q) != OK; }"});
}

std::string steps_around_receive(Dice& dice, bool stores) {
  const auto step = [&]() -> std::string {
    if (stores && dice.chance(40)) return dice.one_of({"x = 1;", "x = 2;", "y = 2;"});
    return dice.one_of({"", "", "r = y;", "r = x;", "r = has_notice(q);", "recv(q);", "recv(q);", "close(p);",
                        "close(q);", "write(p, b.flag, 1);", "write(p, b.flag, 1); r = poll(p);",
                        "send(q, 0);", "r = has_room(p);", "recv(p);", "mfence;", "post_recv(pool);"});
  };
  return fill("$1 $2 post_recv(pool); $3 $4",
              {step(), dice.maybe(30, step()), step(), dice.maybe(50, step())});
}

}  // namespace

Variant random_receive_posts(uint64_t seed) {
  Dice dice(seed);
  const std::string text = fill(
      "fabric { $1 }\n"
      "host a { mem x: mod 4; mem y: mod 4; mem second: 0..4; }\n"
      "host b { mem flag: mod 4; mem first: 0..4; mem seen: 0..4; }\n"
      "receives pool on a: 4 = $2;\n"
      "qp q: a <-> b { receives = pool; $3 }\nqp p: a <-> b { $4 }\nqp report: a <-> b { reliable = true; }\n"
      "service poster on a { var r: 0..4; $5 write(report, b.first, r); }\n"
      "service other on a { var r: 0..4; $6 }\n"
      "service peer on b { var r: 0..4; $7 send(q, 1); r = poll(q); $8 seen = r; }\n"
      "process idle on b { }\n",
      {dice.one_of({"", "", "", "stores = 1;", "stores = 1;", "cpu = arm;", "loss = 1;"}),
       dice.one_of({"0", "0", "1"}),
       dice.one_of({"", "rnr = fail;", "rnr = fail;", "transport = srd;", "transport = ud;"}),
       dice.one_of({"", "", "depth = 1; notices = 1; when_full = wait;", "rnr = fail;"}),
       steps_around_receive(dice, dice.chance(25)),
       dice.one_of({"", "", "", "post_recv(pool);", "y = 1; mfence; second = has_notice(q);",
                    "x = 3; recv(q); second = y;", "second = has_room(p);", "x = 3; close(q);"}),
       dice.one_of({"", "await (flag == 1);", "write(p, a.y, 1); poll(p);", "send(p, 0); poll(p);",
                    "flag = 2; recv(q); r = flag;"}),
       dice.maybe(30, "send(q, 2); r = poll(q);")});
  return {{{"random.ring", text}}, {}};
}

Variant random_call_behind_a_receive(uint64_t seed) {
  Dice dice(seed);
  const bool has_pool = dice.chance(65);
  struct Call {
    std::string before, call, look;
  };
  const Call aimed = dice.one_of<Call>({
      {"await (has_notice(p));", "recv(p);", "r = has_notice(p);"},
      {"flush(p); await (has_completion(p));", "poll(p);", "r = has_completion(p);"},
      {"", "flush(p);", "r = has_room(p);"},
      {"", "flush(p);", "reset(p); await (first != 0); r = has_completion(p);"},
      {"close(p);", "flush(p); if (!has_completion(p)) { first = 3; }", ""},
      {"close(p);", "flush(p);", "r = has_completion(p);"},
      {"start(lease);", "stop(lease);", "start(grace); await (expired(grace)); r = 1;"},
      {"", "start(lease);", "start(grace); await (expired(grace)); r = 1;"},
      {"", "arm(p, notices);", "await (has_notice(p)); r = has_event(p, notices);"},
  });
  const std::string stray_look = dice.one_of(
      {"", "flush(p);", "flush(p); r = poll(p);", "close(p);", "r = failed(p);", "close(p); r = drained(p);",
       "close(p); settle(p);", "r = x;", "await (quiet()); r = 1;", "r = has_notice(q);"});
  const std::string text = fill(
      "fabric { reuse = fresh; $1 }\n"
      "host a { mem x: mod 4; mem y: mod 4; mem first: 0..3; mem second: 0..9; }\n"
      "host b { mem seen: 0..4; }\n"
      "timer lease on a;\ntimer grace on a outlasts lease;\n"
      "$2\nqp p: a <-> b { notices = 2; $3 }\n"
      "service caller on a { $4 if (y == 0) { first = 1; } else { first = 2; } }\n"
      "service watcher on a { var r: 0..4; y = 1; mfence; $5 second = r + 5; }\n"
      "service peer on b { $6 }\nprocess idle on b { }\n",
      {dice.one_of({"", "", "", "loss = 1;", "nic_failures = 1;"}),
       has_pool ? "receives pool on a: 2 = 1;\nqp q: a <-> b { receives = pool; reliable = true; }"
                : "qp q: a <-> b { notices = 2; rnr = fail; reliable = true; }",
       dice.one_of(
           {"depth = 1;", "depth = 1;", "depth = 2;", "depth = 1; frees = ack;", "depth = 1; rnr = fail;"}),
       fill("$1 mfence; $2 $3 $4", {aimed.before, has_pool ? "post_recv(pool);" : "recv(q);",
                                    dice.one_of({"", "", "", "", "mfence;"}), aimed.call}),
       dice.chance(65) ? aimed.look : stray_look,
       fill("$1 $2",
            {dice.maybe(has_pool ? 30 : 100, "send(q, 0);"),
             dice.maybe(aimed.look.find("notice") == std::string::npos ? 10 : 100, "send(p, 0);")})});
  return {{{"random.ring", text}}, {}};
}

Variant random_buffered_calls(uint64_t seed) {
  Dice dice(seed);
  if (seed % 16 == 7)
    return {{{"random.ring", post_behind_unseen_store(dice)}}, {{"fabric.late_receives.q", "1"}}};
  const std::string kind =
      dice.one_of({"", "", "", "rnr = fail;", "rnr = fail;", "transport = srd;", "transport = ud;",
                   "frees = ack;", "notice = early;", "placement = any;"});
  CallScene scene{.polls = dice.chance(45), .is_rc = !kind.starts_with("transport")};
  scene.has_pool = !scene.polls && dice.chance(20);
  scene.queue = std::string(scene.polls && dice.chance(25) ? "c" : "q");
  const std::string text = fill(
      "fabric { $1 }\n"
      "host a { mem x: mod 4; mem y: mod 4; mem z: mod 4; mem own: mod 4; mem first: 0..4; mem second: "
      "0..24; }\n"
      "host b { mem flag: mod 4; mem copy: mod 4; mem seen: 0..4; }\n"
      "$2\n"
      "$3 taker on a { var r: 0..4; $4 first = r; }\n"
      "service watcher on a { var r: 0..4; $5 second = r * 5 + $6; }\n"
      "service peer on b { var r: 0..4; $7 seen = r; }\n"
      "process idle on b { }\n$8\n",
      {dice.one_of({"", "", "", "stores = 1;", "stores = 3;", "cpu = arm;", "loss = 1;"}),
       fill("$1 $2\nqp q: a <-> b { depth = $3; notices = $3; $4 $5 $6 $7 }\nqp p: a <-> b { reliable = "
            "true; $7 }",
            {scene.has_pool ? "receives pool on a: 3 = 2;" : "",
             scene.queue == "c" ? "completions c on a: 8;" : "", dice.one_of({"1", "1", "2"}), kind,
             dice.maybe(75, "when_full = wait;"), scene.has_pool ? "receives = pool;" : "",
             scene.queue == "c" ? "completions = c;" : ""}),
       dice.one_of({"service", "service", "process"}),
       fill("$1 $2 $3 $4 $5 $6 $7",
            {scene.polls ? fill(dice.one_of({"send(q, 0);", "send(q, 0);", "send(q, 0); send(q, 0$1);",
                                             "send(q, 0$1); send(q, 0);"}),
                                {scene.is_rc ? ", signaled = false" : ""})
                         : "",
             dice.maybe(70, "x = 1;"), step_beside_call(dice), taking_call(dice, scene),
             step_beside_call(dice), dice.maybe(35, taking_call(dice, scene)),
             dice.one_of({"r = y;", "r = y;", "await (y != 0);", ""})}),
       fill("$1 $2 $3", {dice.maybe(50, "y = 1; mfence;"), look_at_call(dice, scene),
                         dice.maybe(35, look_at_call(dice, scene))}),
       dice.one_of({"x", "x", "z", "0"}), peer_of_calls(dice, scene),
       dice.one_of({"", "", "final a.first + a.second + b.seen + b.copy < 99;", "final a.second != 5;"})});
  Variant variant{{{"random.ring", text}}, {}};
  if (dice.chance(scene.has_pool ? 40 : 100)) {
    variant.defines.emplace("fabric.late_receives.q", "1");
  }
  return variant;
}

}  // namespace ringcheck
