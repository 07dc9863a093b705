// Decides whether a state has a way to progress, without searching a long way again from each of its states.
//
// A search stops at the first state of a higher rank than its root, and a new one begins there. Ranks rise,
// so the chain ends, and a state whose next link can make progress can too. Ranks are random, so a link is
// longer than k states with a chance of 1/k, and the chains from neighbouring states soon share their links.
// A link's answer depends on its root and team alone, so remembering it saves time and changes nothing. A
// state from which no more states can be reached than fit in one search is always decided. For one thread at
// a time.
#pragma once

#include <vector>

#include "compiler/expander/answer_cache.h"
#include "compiler/expander/way_search.h"

namespace ringcheck::compiler {

class WayChain {
 public:
  WayChain(Stepper& stepper, std::span<const Action> actions, const Plan& plan);

  // `number` tells the team from the others, and from itself with another goal.
  void begin(std::span<const uint64_t> root, const Team& team, uint32_t number);
  // As WaySearch::resume(), but never gives kHigher.
  Way resume(uint64_t stop_work);

 private:
  struct WayRoot {
    std::vector<uint64_t> root;
    StateHash hash;
    bool is_long = false;
  };

  Way follow(std::span<const uint64_t> root);
  void close_link(Way way);

  WaySearch search_;
  const Team* team_ = nullptr;
  uint32_t team_number_ = 0;
  std::vector<WayRoot> links_;
  Way next_way_ = Way::kUnfinished;  // That of the state after the last link, once it is known.
  AnswerCache answers_;              // Of long links.
  // Once a link is stuck, all that follows the first root is searched. If that is a hang, it holds every
  // link. Not so with forms, where a search goes only a little way past a raised count.
  enum class Whole : uint8_t { kNotTried, kUnderWay, kTried } whole_ = Whole::kNotTried;
  bool has_forms_;
};

}  // namespace ringcheck::compiler
