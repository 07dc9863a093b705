#include "random/scenes.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

constexpr std::string_view kSceneHosts = R"(
host a { mem x: mod 2; mem y: mod 2; mem got: mod 2; mem out[2]: 0..4; mem never: bool; }
host b { mem x: mod 2; mem y: mod 2; mem got: mod 2; mem out[2]: 0..4; mem never: bool; }
)";

std::string two_looks(Dice& dice, const std::vector<std::string>& tests, int out) {
  return fill("var seen: 0..3; if ($1) { seen += 1; } if ($2) { seen += 2; } out[$3] = seen + 1;",
              {dice.among(tests), dice.among(tests), std::to_string(out)});
}

std::string random_mixed_results(Dice& dice) {
  const auto fetch = [&](const std::string& into) {
    return fill(dice.one_of({"read(q, b.count, $1);", "fetch_add(q, b.count, 1, $1);"}), {into});
  };
  const auto wait = [&] { return dice.one_of({"", "await (has_completion(q) && !busy);", "busy = false;"}); };
  return fill(R"(fabric { $1 }
host a { mem own: mod 4; mem mail[2]: mod 4; mem busy: bool; }
host b { mem count: mod 4 = 1; }
qp q: a <-> b;
process asker on a {
  $2 $3
  if (poll(q) != OK || own == 0) { return; }
  $4 $5
  if (poll(q) == OK) { assert(mail[0] != $6); }
}
service peer on b { write(q, a.$7, 1); }
service other on a { busy = true; busy = false; }
)",
              {dice.one_of({"loss = 1;", "link_failures = 1;"}), fetch("own"), wait(), fetch("mail[0]"),
               wait(), std::to_string(dice.between(0, 2)), dice.one_of({"mail[1]", "mail[1]", "own"})});
}

}  // namespace

std::string random_shared_end(uint64_t seed) {
  Dice dice(seed);
  const std::vector<std::string> calls = {"poll(q);", "recv(q);", "flush(q);"};
  return fill(R"(fabric { stores = 8; }$1
qp q: a <-> b { depth = 2; notices = 2; reuse = fresh; $2 }
service caller on a {
  flush(q);
  await (has_completion(q) && has_notice(q));
  mfence; x = 1; mfence;
  $3 $4 $5
  var seen: 0..1 = got;
  out[0] = seen + 1;
}
service looker on a { await (x); got = 1; mfence; $6 }
process peer on b { send(q, 0); }
)",
              {std::string(kSceneHosts), dice.maybe(25, "rnr = fail;"), dice.maybe(70, "y = 1;"),
               dice.among(calls), dice.one_of({"", "", "store_fence;", "y = 0;"}),
               two_looks(dice, {"has_completion(q)", "has_notice(q)", "has_room(q)"}, 1)});
}

std::string random_troubled_pair(uint64_t seed) {
  Dice dice(seed);
  const std::vector<std::string> posts = {
      "send(q, 0);",        "write(q, b.x, 1);",          "read(q, b.y, got);",
      "read(q, b.y, got);", "fetch_add(q, b.x, 1, got);", "write(q, b.got, 1);"};
  const auto act = [&] {
    return dice.one_of({"", "close(q);", "settle(q);", "reset(q);", "await (failed(q)); reset(q);"});
  };
  const bool has_region = dice.chance(50);
  const std::string fabric = dice.one_of({"", "loss = 1;", "nic_failures = 1; dead_adapter = flushes;"});
  const std::string settings =
      dice.one_of({"reuse = fresh;", "reuse = fresh;", "",
                   "reuse = fresh; placement = any; landing = ordered; unplaced = 1;"});
  const std::string requester = fill(
      "$1 $2 $3 $4 $5", {dice.among(posts), dice.maybe(60, dice.among(posts)), dice.maybe(30, "poll(q);"),
                         act(), two_looks(dice, {"failed(q)", "drained(q)", "has_completion(q)", "got"}, 0)});
  const std::string responder = fill(
      "$1 $2 $3", {dice.maybe(30, "await (x);"), has_region && dice.chance(70) ? "revoke(window);" : act(),
                   two_looks(dice, {"x", "x", "has_notice(q)", "failed(q)"}, 0)});
  return fill(R"(fabric { cpu = sc; $1 }$2
$3
qp q: a <-> b { $4 }
service requester on a { $5 }
service responder on b { $6 }
process idle on a { }
)",
              {fabric, std::string(kSceneHosts), has_region ? "region window on b { y }" : "", settings,
               requester, responder});
}

std::string random_parting(uint64_t seed) {
  Dice dice(seed);
  const std::vector<std::string> posts = {"read(q, b.y, got);",         "read(q, b.y, got);",
                                          "fetch_add(q, b.x, 1, got);", "fetch_add(q, b.x, 1, got);",
                                          "write(q, b.y, 1);",          "send(q, 0);"};
  return fill(R"(param LEAVES = 0;
fabric { cpu = sc; reuse = fresh; }
host b { mem x: mod 4; mem y: mod 2; mem flag: bool; mem out: 0..2; }
host a { mem got: mod 1; }
region window on b { y }
qp q: a <-> b { $1 }
qp side: a <-> b;
service requester on a {
  $2 $3 write(q, b.flag, true);
  recv(side);
  if (LEAVES == 1) { close(q); }
  if (LEAVES == 2) { reset(q); }
  send(side, 0);
}
process responder on b {
  await (flag);
  send(side, 0);
  recv(side);
  $4
  var has_failed: bool = failed(q);
  settle(q);
  out = has_failed ? 2 : 1;
}
)",
              {dice.one_of({"", "", "atomics = ordered;", "landing = ordered;"}), dice.among(posts),
               dice.among(posts),
               dice.one_of({"revoke(window);", "revoke(window);", "revoke(window);", "close(q);"})});
}

std::string random_scene(uint64_t seed) {
  Dice dice(seed);
  return seed % 4 == 0   ? random_shared_end(seed)
         : seed % 4 == 1 ? random_mixed_results(dice)
                         : random_troubled_pair(seed);
}

std::string with_sleepers(const std::string& scene) {
  constexpr std::string_view kSleeper = R"(
service sleeper_of_$1 on $1 {
  await (never);
  assert(x + y + got + out[0] + out[1] != 9);
  assert(failed(q) + drained(q) + has_completion(q) + has_notice(q) + has_room(q) != 2);
  write(q, $2.x, 1); send(q, 0); poll(q); recv(q); settle(q); close(q); reset(q);
}
cover "nothing on $1": $1.x + $1.y + $1.got == 0;
)";
  return scene + fill(kSleeper, {"a", "b"}) + fill(kSleeper, {"b", "a"});
}

}  // namespace ringcheck
