// Asks `final` and `stuck` of a state, if it is quiet once its lazy steps are taken.
//
// `stuck` is answered by a depth-first search for progress with no faults. It remembers the ways that it has
// found, or a long run without a delivery would be searched again from each of its states. That can decide a
// search that would have hit its limit, and after one that did, later searches are cut short. So history can
// change whether a state is decided, but never how. For one thread at a time.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "compiler/expander/stepper.h"

namespace ringcheck::compiler {

class RestJudge {
 public:
  struct Verdict {
    std::optional<ViolationKind> violation;
    bool undecided = false;
  };

  RestJudge(const Plan& plan, const Layout& layout, const ActionTable& table);

  Verdict judge(const Kernel& kernel, const uint64_t* state, bool done);

 private:
  enum class Answer : uint8_t { kProgress, kStuck, kUndecided };

  // The order in which actions are tried: those likeliest to lead to a delivery first. Faults are in none.
  enum Tier : uint8_t { kDeliverers, kFabric, kProcesses, kServices, kTiers };

  // A thread that delivers, whose actions are worth trying before a whole scan.
  struct Deliverer {
    BitField position;
    std::vector<std::vector<uint32_t>> actions;  // By position.
  };

  // A state that a search has seen, and the one that it came from.
  struct Origin {
    const std::pair<const std::string, Origin>* parent = nullptr;
  };
  using Seen = std::unordered_map<std::string, Origin>;

  template <typename Visit>
  bool any_candidate(Tier first, Tier last, const Visit& visit) const;
  void come_to_rest(const uint64_t* state, std::vector<uint64_t>& rest);
  int64_t take_first_choice(uint32_t action);
  bool is_quiet(const uint64_t* state);
  bool is_progress(int64_t status, const uint64_t* state);
  bool walks_to_progress();
  Answer search();
  void remember_way_to(const Seen::value_type* last);

  Stepper stepper_;
  std::span<const Action> actions_;
  std::array<std::vector<uint64_t>, kTiers> tiers_;  // A bit for each action.
  std::vector<Deliverer> deliverers_;
  std::unordered_set<std::string> hopeful_;  // States from which progress is possible.
  // A search hit its limit, so the verdict cannot be `safe`. Each further one might take as long.
  bool gave_up_ = false;
  int64_t progress_ = 0;
  std::vector<uint64_t> rest_;
  std::vector<uint64_t> here_;
  std::vector<uint64_t> next_;
};

}  // namespace ringcheck::compiler
