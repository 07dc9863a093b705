// The whole of one simulated night.
#pragma once

#include <deque>

#include "simulator/coordinator.h"
#include "simulator/judge.h"
#include "simulator/machine.h"
#include "simulator/names.h"
#include "simulator/network.h"
#include "simulator/scenario.h"
#include "simulator/store.h"
#include "simulator/world.h"

namespace ringcheck::simulator {

struct Cluster {
  Cluster(uint64_t seed, const Options& options)
      : world(seed, options),
        scenario(options.walks                   ? draw_walk(world.dice)
                 : options.late_holder           ? draw_late_holder(world.dice)
                 : options.story != Story::kNone ? draw_story(options.story, world.dice)
                 : options.proofs                ? draw_proofs(seed, world.dice, options.cells,
                                                options.hunts ? Shelf::kHunts : Shelf::kProofs)
                 : options.time_limits           ? draw_limited(seed, world.dice)
                                                 : draw_scenario(seed, world.dice)) {}

  World world;
  const Scenario scenario;
  Network network{world, scenario};
  Names names;
  Judge judge{world, scenario};
  Store store{*this};
  std::deque<Coordinator> coordinators;  // One for each token ever won, the newest last.
  std::deque<Machine> machines;
  uint64_t connections = 0;
};

}  // namespace ringcheck::simulator
