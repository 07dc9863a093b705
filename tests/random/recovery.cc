#include "random/drafts.h"

#include "random/permits.h"

namespace ringcheck::generator {
namespace {

std::string rail_settings(Dice& dice, bool srd) {
  if (srd) {
    return dice.one_of({" transport = srd; path = i; depth = 2;", " transport = srd; depth = 2;"});
  }
  return random_settings(dice, true, 5, 2) + dice.one_of({"", " reuse = fresh;", " reuse = same;"});
}

// Sets `ok`. It may or may not notice an error that gives no completion.
std::string wait_for_completion(Dice& dice) {
  const std::string take = "ok = poll(q[lane]) == OK;";
  return dice.among<std::string>(
      {take,
       fill("choose { when (has_completion(q[lane])) { $1 } when (failed(q[lane])) { ok = false; } }",
            {take}),
       fill("await (has_completion(q[lane]) || failed(q[lane])); if (failed(q[lane])) { ok = false; } else { "
            "$1 }",
            {take})});
}

}  // namespace

std::string recovering_transfer(Dice& dice) {
  const bool srd = dice.chance(10);
  const std::string request =
      dice.one_of({"write(q[lane], b.x, 1);", "write(q[lane], b.x, 1);", "write_from(q[lane], b.x, y);",
                   "read(q[lane], b.y, x);", srd ? "send(q[lane], 1);" : "fetch_add(q[lane], b.x, 1, x);"});
  const bool two_requests = dice.chance(30);
  const std::string wait = wait_for_completion(dice);
  const std::string second_wait = dice.chance(60) ? wait : "if (poll(q[lane]) != OK) { ok = false; }";
  const bool resets = !srd && dice.chance(70);
  const std::string reconnect = dice.one_of({"reset(q[lane]); send(c, lane); poll(c); recv(c);",
                                             "send(c, lane); poll(c); recv(c); reset(q[lane]);"});
  const std::string move_on = dice.one_of(
      {"", "", "lane += 1;", "lane += 1;", "lane = any(0, 1);", "if (lane == 1) { abort; } lane = 1;"});
  return with_permit(
      fill("fabric { $1 }\nhost a { mem x: mod 2; mem y: mod 2 = 1; }\nhost b { mem x: mod 2; mem y: mod "
           "2; }\n"
           "qp q[i in 2]: a <-> b {$2 }\nqp c: a <-> b { path = $3; reliable = true; depth = 1; }\n",
           {dice.one_of({"link_failures = 1;", "link_failures = 1;", "nic_failures = 1;", "nic_failures = 1;",
                         "nic_failures = 1; dead_adapter = flushes;", "loss = 1;"}),
            rail_settings(dice, srd), dice.one_of({"0", "3"})}) +
      fill("process t0 on a {\n  var lane: mod 2;\n  loop {\n    var ok: bool;\n    $1 $2\n    $3\n    $4\n"
           "    if (ok) { return; }\n    $5\n    $6\n  }\n}\n",
           {request, two_requests ? "write(q[lane], b.y, 1);" : "", wait, two_requests ? second_wait : "",
            resets ? reconnect : "", move_on}) +
      (resets ? "service t1 on b {\n  loop { var lane: 0..1 = recv(c); reset(q[lane]); send(c, 0); "
                "poll(c); }\n}\n"
              : ""));
}

}  // namespace ringcheck::generator
