// Asks `final` and `stuck` of a state, if it is quiet.
//
// `stuck` is asked for any delivery or end that is owed, and then for each open goal in turn. A short walk
// with no visited set finds progress from nearly every state. The others are decided by a WayChain, for one
// team after another. One that is stuck or undecided there is a Suspect, and can take a second. A level may
// have millions of them, so only the least counts, and a state that cannot be the least is not put to the
// chain: n suspects cost about ln n chains. Suspects and those states get a short search, whose hangs always
// count. So what a level gives depends on its states alone, however they are shared out. Walks from
// neighbouring states soon meet, so it remembers by fingerprints how each went on, which changes no answer.
// For one thread at a time.
#pragma once

#include <map>
#include <optional>

#include "compiler/expander/way_chain.h"
#include "compiler/model.h"

namespace ringcheck::compiler {

// Where a walk may end before any progress.
class WalkEnd {
 public:
  virtual ~WalkEnd() = default;

  // Whether it still may after that action of a thread.
  virtual bool survives(uint32_t action) const = 0;
  // Both states have had their dead values blanked.
  virtual bool is_reached(const uint64_t* rest, const uint64_t* here) const = 0;
};

class RestJudge {
 public:
  RestJudge(const Plan& plan, const Layout& layout, const ActionTable& table);

  // For a search that may leave a hang to a later state. `end` must last while this is used.
  void end_walks_at(const WalkEnd& end) { early_end_ = &end; }

  // As in Expander.
  void begin_levels(bool undecided);
  const std::optional<Suspect>& suspect() const { return suspect_; }

  // Whether it must also be given the states that are not quiet, to tell if a hang may show late. That only
  // bears on `minimal`, which is lost anyway after an undecided level, and which random runs never claim.
  bool heeds_busy_states() const { return heeds_busy_states_ && !undecided_ && late_from_ != 0; }
  void ignore_busy_states() { heeds_busy_states_ = false; }

  // A suspect names `state`, or else `stored`, the state of the search that led to it. Both must last until
  // it is judged.
  void begin(const Kernel& kernel, const uint64_t* state, bool done, const uint64_t* stored = nullptr);
  // Of the state in hand: errors that are not judged could lead from it to a hang.
  void cast_doubt();
  // Counts its work on `caller`, and gives false if that reached `stop_work` first.
  bool resume(Stepper& caller, uint64_t stop_work);
  std::optional<ViolationKind> violation() const { return violation_; }

  // Whether walks alone show that a state which is not done is not stuck. Adds the words that their steps
  // name, and counts its work on `caller`.
  bool walks_out(Stepper& caller, const uint64_t* state, std::vector<uint32_t>& words);

 private:
  // A state that is not quiet has kLongWalk and kBusyChain in the place of kChain and kShortSearch.
  enum class Phase : uint8_t {
    kWalk,
    kWithoutOldValues,
    kLongWalk,
    kBusyChain,
    kChain,
    kShortSearch,
    kJudged
  };

  // The order in which the walk tries actions: those likeliest to lead to a delivery first. Faults are in
  // none, and it never takes those of kCuts.
  enum Tier : uint8_t { kDeliverers, kFabric, kProcesses, kServices, kCuts, kTiers };

  // A thread that delivers, whose actions are worth trying before a whole scan.
  struct Deliverer {
    BitField position;
    std::vector<std::vector<uint32_t>> actions;  // By position.
  };

  using Fingerprint = std::array<uint64_t, 2>;

  // A point of the walk in hand.
  struct Waymark {
    AnswerCache::Question question() const { return {state, turn, state[0] + turn}; }

    Fingerprint state{};
    uint32_t turn = 0;
    int steps = 0;     // From the start of the walk.
    size_t named = 0;  // The size of `named_words_` there.
  };

  template <typename Visit>
  bool any_candidate(Tier first, Tier last, const Visit& visit) const;
  int64_t take_first_choice(uint32_t action, const std::vector<uint64_t>& from);  // To `next_`.
  int64_t take_whole_guard(uint32_t action);
  bool forgets_after(uint32_t action) const;
  bool is_quiet();
  bool must_be_cut();
  int64_t take_walking_step();
  int most_steps() const;
  Way walk(uint64_t stop_work);
  std::optional<int> steps_to_progress();
  void add_named_words(std::span<const uint64_t> bits);
  void remember_scouted_walk(int steps);
  Way remember_walk(int steps);
  uint32_t for_goal(uint32_t thread_or_team) const;
  void begin_walk(uint32_t goal, Phase phase = Phase::kWalk);
  void take_next_goal();
  bool take_phase(uint64_t stop_work);
  uint64_t eager_deliveries() const;
  void go_on_with_busy_state(Phase failed);
  void begin_search(Phase phase);
  void begin_decisive_search();
  void begin_team();
  Way search_teams(uint64_t stop_work);

  const Plan& plan_;
  const Layout& layout_;
  std::map<uint32_t, std::vector<Team>> teams_;  // By goal, once a search needs them.
  Stepper stepper_;
  std::span<const Action> actions_;
  std::array<std::vector<uint64_t>, kTiers> tiers_;  // A bit for each action.
  std::vector<Deliverer> deliverers_;
  // By thread and position: the first action there if it is in the middle of a guard, or else kNone.
  std::vector<std::vector<uint32_t>> later_steps_;
  WayChain chain_;
  bool has_cuts_;  // Then a whole search by `short_search_` follows a chain that finds no progress.
  bool is_in_chain_ = false;
  // Merged and pulled steps leave threads more old values than some runs have, and can pass a quiet state and
  // set the fabric going. So a hang can show late. That is ruled out, or else Points::kHangMayShowLate is
  // reached.
  bool heeds_old_values_;
  bool heeds_busy_states_;
  bool prefers_chain_ = false;  // To a long walk, which leaves nothing to remember if it runs out.
  // A state with at least so many eager deliveries can cast no more doubt than an earlier one has.
  uint64_t late_from_ = UINT64_MAX;
  std::vector<Column> eager_deliveries_;
  WaySearch short_search_;
  const WalkEnd* early_end_ = nullptr;
  int long_walk_steps_;
  AnswerCache steps_left_;            // How many steps the walk from a point takes to progress.
  std::vector<uint64_t> named_bits_;  // One for each word of memory.
  AnswerCache
      scouted_;  // As `steps_left_`, for walks_out(), with the bits of the words that those steps name.
  uint64_t counted_work_ = 0;
  // More room can take away a way out on which a thread finds a queue full. So the caller gets these points.
  std::vector<uint32_t> visible_bounds_;

  bool undecided_ = false;
  std::optional<Suspect> suspect_;

  // The state in hand.
  std::span<const uint64_t> state_;
  std::span<const uint64_t> stored_;
  Phase phase_ = Phase::kJudged;
  bool is_quiet_ = false;  // Known once a walk has failed.
  std::optional<ViolationKind> violation_;
  uint32_t team_ = 0;
  Way way_of_teams_ = Way::kNone;  // Of those before it.
  bool owes_nothing_ = false;      // But its goals.
  uint32_t goal_ = kAnyGoal;
  WayEnd end_;
  int steps_walked_ = 0;
  bool has_long_way_ = false;    // The walk met an earlier one, which shows that a long walk would succeed.
  bool has_second_try_ = false;  // Of the long walk and the chain.
  uint32_t next_thread_ = 0;
  std::vector<uint32_t>* named_words_ = nullptr;  // During walks_out().
  bool may_end_early_ = false;
  uint32_t last_action_ = 0;  // That the walk tried.
  std::vector<Waymark> passed_;
  std::vector<uint64_t> rest_;
  std::vector<uint64_t> here_;
  std::vector<uint64_t> next_;
  std::vector<uint64_t> in_guard_;
};

}  // namespace ringcheck::compiler
