// Races within a host. Each needs several steps in one order, which random actions seldom hit on.
#include "random/actions.h"
#include "random/drafts.h"

namespace ringcheck::generator {
namespace {

// A load passes a store and a post. Another thread or the peer writes what it loads, and reads what it
// stored.
void pass_a_post(World& world, Actions& actions) {
  Dice& dice = world.dice;
  world.cpu = dice.one_of({"", "", " stores = 1;", " cpu = arm;"});
  Actor& first = world.add_actor('a');
  first.lines = {fill("a.x = $1;", {world.value(1)}), actions.of(first).post_on("q[0]", false),
                 dice.chance(70) ? actions.observe("a.y")
                                 : fill("if (a.y $1 $2) { $3 }", {dice.one_of({"<", ">="}), world.value(1),
                                                                  actions.observe(world.value(1))})};
  Actor& second = world.add_actor(dice.one_of({'a', 'b'}));
  actions.of(second);
  second.lines = {
      fill(second.host == 'a' ? "a.y = $1; mfence;"
                              : "write(c, a.y, $1, signaled = false); read(c, a.x, b.x); poll(c);",
           {world.value(1)}),
      actions.observe(second.host == 'a' ? "a.x" : "b.x")};
}

// A word changes more than once before a flag, and is loaded twice after it.
void load_old_values(World& world, Actions& actions) {
  Dice& dice = world.dice;
  world.cpu = fill(" cpu = arm; stores = $1;", {dice.one_of({"1", "2", "2", "3"})});
  Actor& writer = world.add_actor(dice.one_of({'a', 'b'}));
  const std::string write = writer.host == 'a' ? "write(c, b.$1, $2); poll(c);" : "b.$1 = $2;";
  for (int count = dice.between(1, 3); count > 0; --count) {
    writer.lines.push_back(fill(write, {"x", world.value(count)}));
  }
  writer.lines.push_back(dice.maybe(50, "store_fence; ") + fill(write, {"y", world.value(1)}));
  Actor& reader = world.add_actor('b');
  reader.lines = {actions.of(reader).observe("b.y"), dice.maybe(20, "load_fence;"), actions.observe("b.x"),
                  actions.observe("b.x")};
}

// A read pushes words into device memory, or fails to.
void flush_a_device(World& world, Actions& actions) {
  Dice& dice = world.dice;
  for (const char* word : {"b.x", "b.y"}) {
    world.types[word] = fill("$1..$2 device", {world.value(0), world.value(3)});
  }
  world.queue_pairs["c"] =
      fill("qp c: a <-> b { reliable = true; placement = $1; }\n", {dice.one_of({"any", "message"})});
  world.queue_pairs["self"] =
      fill("qp self: b <-> b { reliable = true; path = $1; }\n", {dice.one_of({"0", "0", "0", "1"})});
  Actor& sender = world.add_actor('a');
  sender.lines = {fill("write(c, b.x, $1, imm = 0);", {world.value(1)}),
                  dice.maybe(50, fill("write(c, b.x, $1);", {world.value(2)}))};
  Actor& receiver = world.add_actor('b');
  receiver.lines = {
      dice.chance(60) ? "recv(c);" : actions.of(receiver).observe("b.x"),
      dice.maybe(60, fill("write(self, b.y, $1, strict = true, signaled = false);", {world.value(1)})),
      "read(self, b.y, b.m[0]); poll(self);", actions.of(receiver).observe("b.x"), actions.observe("b.y")};
}

}  // namespace

void draft_host_race(World& world) {
  Actions actions(world);
  world.dice.one_of({pass_a_post, load_old_values, flush_a_device})(world, actions);
  for (int count = world.dice.between(0, 2); count > 0; --count) {
    Actor& actor = world.actors[world.dice.between(0, 1)];
    const int line = world.dice.between(0, static_cast<int>(actor.lines.size()));
    actor.lines.insert(actor.lines.begin() + line, actions.of(actor).any());
  }
}

}  // namespace ringcheck::generator
