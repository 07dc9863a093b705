// docs/fabric.md: "Execute", "5. Sample" and "6. Land", for the requests that `placed` has passed.
//
// Every atomic is taken to run in a step of its own, as under `atomics = any`. That has all the runs of
// `ordered`, but for those in which an earlier read is sampled while an update waits.
//
// Adds whose results nothing observes are a *bag*: any may run next, so only their number and their sum are
// kept. Such an add reads and updates its word in one move, at the time of its update. Only an add through
// another adapter could come between the two, and that is an alarm.
//
// Any other atomic, and a read of one word, has variables for one request of its site. A second is an alarm.
#pragma once

#include <vector>

#include "induction/translation/memory.h"

namespace ringcheck::induction {

// A move of the fabric.
struct FabricRule {
  std::string name;
  uint32_t actor = 0;  // The moves of one actor follow each other.
  Command command;
};

class Replies {
 public:
  Replies(const Values& values, const Sites& sites, const Logs& logs, const Errors& errors,
          const Regions& regions, const Memory& memory, System& system);

  // What the post does besides appending its entry, which comes after this.
  Command post(const Action& action, uint32_t number) const;
  std::vector<FabricRule> rules() const;

  // Whether all requests of the end up to that point can have been acknowledged.
  Formula are_answered(EndId end, const Point& point) const;
  // No atomic of the end has an update in the placement queue.
  Formula has_no_update(EndId end) const;
  // All its atomics that `placed` has passed have run, and their updates are visible.
  Formula have_all_run(EndId end) const;
  Formula have_all_landed(EndId end) const;
  // At the end of a `revoke`: the atomics that were accepted for the region have run or are dropped.
  Command finish_atomics(uint32_t region) const;
  // At the end's first error completion.
  Command drop_results(EndId end) const;

 private:
  Formula has_no_polled_update(EndId end) const;
  enum Phase : uint8_t { kIdle, kDue, kHeld };

  struct Bag {
    Term ran;
    Term added;  // 0 if all addends are alike.
  };
  struct Single {
    Term phase;
    Term number;  // Its site's count, with it.
    Term result;
    Term operand;  // These are 0 for a read.
    Term expected;
    Term is_updating;
    Term update;
  };

  Formula have_run(uint32_t site, const Point& point) const;
  Term landed(uint32_t site) const;
  Formula is_stopped(uint32_t site) const;
  Command add(uint32_t number) const;
  Command sample(uint32_t number) const;
  Command execute(uint32_t number, bool updates) const;
  Command update(uint32_t number) const;
  Command land(uint32_t number) const;

  const Values& values_;
  const Program& program_;
  const Sites& sites_;
  const Logs& logs_;
  const Errors& errors_;
  const Regions& regions_;
  const Memory& memory_;
  std::map<uint32_t, Bag> bags_;  // By site.
  std::map<uint32_t, Single> singles_;
};

}  // namespace ringcheck::induction
