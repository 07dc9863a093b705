// Both ends post on one queue pair that can fail, and each looks at memory and notices after it may have seen
// the error. An end's own time-out stops it accepting, so the two directions decide each other's fate.
#include "random/actions.h"
#include "random/drafts.h"

namespace ringcheck::generator {
namespace {

std::string duplex_post(World& world, char here, char there, bool signaled) {
  Dice& dice = world.dice;
  const std::string remote = there + std::string(dice.one_of({".x", ".x", ".x", ".m[0]"}));
  world.touched.push_back(remote);
  return fill(dice.one_of({"write(q[0], $1, $2$4);", "write(q[0], $1, $2$4);", "write(q[0], $1, $2$4);",
                           "write(q[0], $1, $2, imm = $2$4);", "write(q[0], $5.m[0], {$2, $2}$4);",
                           "send(q[0], $2$4);", "fetch_add(q[0], $1, 1, $3.y$4);", "read(q[0], $1, $3.y$4);",
                           "write_from(q[0], $1, $3.x$4);", "flush(q[0]$4);"}),
              {remote, world.value(dice.between(1, 2)), std::string(1, here),
               signaled ? "" : ", signaled = false", std::string(1, there)});
}

// Learns of an error, makes one, or waits out its effects.
std::string meet_error(Dice& dice, Actions& actions, bool can_poll) {
  if (can_poll && dice.chance(70)) {
    return dice.chance(75) ? actions.observe_offset("poll(q[0])") : "poll(q[0]);";
  }
  if (dice.chance(50)) {
    return actions.observe_offset(dice.one_of({"failed(q[0])", "failed(q[0])", "drained(q[0])"}));
  }
  return dice.one_of({"close(q[0]);", "settle(q[0]);", "if (failed(q[0])) { await (drained(q[0])); }",
                      "if (!failed(q[0])) { return; }", ""});
}

std::string look_afterwards(Dice& dice, Actions& actions, char here) {
  const std::string wait =
      dice.one_of({"", "", "", "settle(q[0]); ", "if (failed(q[0])) { settle(q[0]); } "});
  if (dice.chance(20)) {
    return wait + fill("if (has_notice(q[0])) { $1 }", {actions.observe("recv(q[0])")});
  }
  // Only a second look can tell that a word changed after the error.
  const std::string word = here + std::string(dice.one_of({".x", ".x", ".x", ".x", ".m[0]", ".y"}));
  return fill("$1$2 $3", {wait, actions.observe(word), dice.chance(60) ? actions.observe(word) : ""});
}

}  // namespace

void draft_duplex(World& world) {
  Dice& dice = world.dice;
  if (!world.has_faults() && dice.chance(85)) {
    world.add_fault();
  }
  world.queue_pairs["q"] = fill("qp q[i in LANES]: a <-> b {$1 }\n", {random_settings(dice, true, 0, 4)});
  Actions actions(world);
  for (const char here : {'a', 'b'}) {
    Actor* actor = &world.add_actor(here);
    int unpolled = 0;
    for (int posts = dice.one_of({1, 1, 1, 2, 2, 3}); posts > 0; --posts) {
      const bool signaled = dice.chance(55);
      unpolled += signaled ? 1 : 0;
      actor->lines.push_back(duplex_post(world, here, here == 'a' ? 'b' : 'a', signaled));
    }
    actor = dice.chance(15) ? &world.add_actor(here) : actor;
    for (int rounds = dice.one_of({0, 1, 1, 1, 1, 2}); rounds > 0; --rounds) {
      actor->lines.push_back(meet_error(dice, actions.of(*actor), unpolled-- > 0));
      actor->lines.push_back(dice.chance(75) ? look_afterwards(dice, actions, here) : "");
    }
    if (dice.chance(25)) {
      const int at = dice.between(0, static_cast<int>(actor->lines.size()));
      actor->lines.insert(actor->lines.begin() + at, actions.of(*actor).any());
    }
  }
}

}  // namespace ringcheck::generator
