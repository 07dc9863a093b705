#include "random/actions.h"
#include "random/drafts.h"

namespace ringcheck::generator {

void draft_free_form(World& world) {
  Dice& dice = world.dice;
  const std::string_view hosts = dice.one_of(
      {"ab", "ab", "ab", "ab", "ab", "aab", "aab", "abb", "abb", "aa", "a", "aabb", "abd", "aaa"});
  Actions actions(world, hosts == "abd");
  for (const char host : hosts) {
    world.add_actor(host, !world.actors.empty() && dice.chance(15));
  }
  const int last = static_cast<int>(hosts.size()) - 1;
  // The actions are dealt in an order in which they could run, so most waits can end.
  int turn = 0;
  for (int count = dice.between(4, 9); count > 0; --count) {
    Actor& actor = world.actors[turn];
    actor.lines.push_back(actions.of(actor).any());
    turn = dice.chance(50) ? turn : dice.between(0, last);
  }
  for (Actor& actor : world.actors) {
    if (dice.chance(actor.observations == 0 ? 70 : 35)) {
      actor.lines.push_back(actions.of(actor).load());
    }
  }
  if (dice.chance(22)) {
    Actor& service = world.add_actor(dice.one_of({'a', 'b'}), true);
    service.lines.push_back(actions.of(service).service_loop());
  }
}

}  // namespace ringcheck::generator
