// The quick proof that no fair run starves a goal: with no hang, and no cycle that has a move and lacks the
// goal, none can. It needs little of fairness, so it takes pulled steps. Most rings whose threads wait, and
// do not spin, have no such cycle. A cycle that it finds shows nothing.
//
// A *move* is any step but a try of a guard that fails. Take a fair run that from some point on owes the goal
// and never serves it.
//
// If it has only so many moves, memory at last stands still, and old values run out. Nothing but tries is
// enabled, since the run would take it. Each thread is blocked, or tries each of its guards again and again,
// and so fails them all in that one quiet state. No run without faults does more from there, so it is a hang.
// The job has ruled those out, and that is the one thing that this proof takes from it.
//
// So it has endless moves. The reductions that preserve Preserved::kMoves follow a run step by step: each
// state of it is a stored one followed by some events, or can do no more than such a one. See
// compiler/pull/puller.cc. A state has only so many events, and each other move of the run is a step of the
// path. The path may take a thread's eager and following steps before the run does. But those stay enabled,
// so the fair run takes them too, with the same outcomes. So the path has endless moves, and serves the goal
// only so often. The states are finite, so it ends in a cycle with a move.
//
// The path has the crashes, ends and deliveries of the run, but its memory lags. So where an `exempt` reads a
// word, the goal counts as always owed. No goal of timers comes here.
#include "cycles/steps.h"

namespace ringcheck::cycles {
namespace {

class MoveSteps final : public Steps {
 public:
  explicit MoveSteps(const compiler::NativeModel& native) : Steps(native), expander_(native.expander()) {
    Conduct conduct(1);  // The one duty is that some thread moves.
    moving_ = labels.number_of(0, conduct);
    conduct.set_due(0);
    still_ = labels.number_of(0, conduct);
  }

  void expand(std::span<const uint64_t> records, uint32_t goal, const Visit& visit) override {
    const size_t words = model.state_words();
    owed_.clear();
    for (size_t at = 0; at < records.size(); at += words)
      owed_.push_back(is_always_owed_ || owes(&records[at], goal));
    finish_batch(*expander_, expander_->take_steps(records), [&](const Expansion& part) {
      successors_.assign(part.records.begin(), part.records.end());
      taken_.clear();
      for (const Origin& origin : part.origins) {
        const Deeds deeds = take_deeds(&successors_[taken_.size() * words], goal);
        const bool lacks = owed_[origin.record] && !deeds.serves;
        taken_.push_back({origin.record,
                          !lacks                              ? kOutside
                          : deeds.moves || !deeds.tries_guard ? moving_
                                                              : still_,
                          origin.step});
      }
      visit(successors_, taken_);
    });
  }

  std::vector<uint8_t> coverage() const override {
    return {expander_->coverage().begin(), expander_->coverage().end()};
  }

 private:
  const std::unique_ptr<Expander> expander_;
  const bool is_always_owed_ = watches_duties(model.program);
  uint32_t moving_ = 0;
  uint32_t still_ = 0;
  std::vector<bool> owed_;
  std::vector<uint64_t> successors_;
  std::vector<Taken> taken_;
};

}  // namespace

std::unique_ptr<Steps> steps_with_moves(const compiler::NativeModel& model) {
  return std::make_unique<MoveSteps>(model);
}

}  // namespace ringcheck::cycles
