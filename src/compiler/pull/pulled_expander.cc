#include "compiler/pull/pulled_expander.h"

#include "compiler/expander/record_by_record.h"
#include "compiler/expander/sliced_expander.h"
#include "compiler/pull/early_credits.h"
#include "compiler/pull/outrun_values.h"
#include "compiler/pull/puller.h"
#include "compiler/pull/short_walks.h"
#include "compiler/pull/subsumed_steps.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostPulledWords = 32 << 10;  // A call stops at the first state that passes this.

class PulledExpander final : public RecordByRecord<SlicedExpander> {
 public:
  PulledExpander(const NativeModel& model, bool is_marked)
      : RecordByRecord(model),
        words_(model.state_words()),
        puller_(std::make_unique<Puller>(model.pulls, stepper_, false, &judge_)),
        outrun_(model.pulls),
        next_(words_) {
    if (model.plan.reductions.applies(Reduction::kSubsumedSteps)) subsumed_.emplace(model.pulls, stepper_);
    if (ShortWalks::apply_to(model.plan)) judge_.end_walks_at(short_walks_.emplace(model.pulls));
    if (model.pulls.credits && !is_marked) credits_.emplace(model.pulls, stepper_);
  }

 private:
  void leave_record() override { at_ = {}; }

  bool run_slice() override {
    for (; record_ * words_ < records_.size(); ++record_, at_ = {}) {
      const size_t first = written_;
      const bool finished = expand_record();
      for (size_t at = first; credits_ && at < written_; at += words_) {
        credits_->place(&successors_[at]);
      }
      for (size_t at = first; outrun_.can_apply() && at < written_; at += words_) {
        outrun_.blank(&successors_[at]);
      }
      sum_ += sum_of(std::span(successors_).subspan(first, written_ - first));
      if (!finished) {
        return false;
      }
    }
    return true;
  }

  bool must_stop() const { return stepper_.work() >= stop_work_ || written_ >= kMostPulledWords; }

  // This and the calls below give false if they stopped short.
  bool expand_record() {
    const uint64_t* state = &records_[record_ * words_];
    if (!at_.pulled) {
      if (must_stop()) {
        return false;
      }
      at_.pulled = true;
      // One that was thrown out of, for want of memory, may have been left in any state.
      if (std::exchange(pulling_, true)) [[unlikely]] {
        puller_ = std::make_unique<Puller>(model_.pulls, stepper_, false, &judge_);
      }
      flags_ = puller_->expand(state);
      pulling_ = false;
      if (is_finding(flags_, task_ == Task::kTakeSteps)) {
        findings_.push_back({record_, violation_of(flags_), 0});
      }
      if (task_ == Task::kTakeSteps && (flags_ & kDone) != 0) {
        endings_.push_back({record_, 0});
      }
    }
    return (task_ == Task::kTakeSteps || judge_rests(state)) && (task_ == Task::kCheck || give_steps(state));
  }

  bool judge_rests(const uint64_t* state) {
    const Runs& rests = puller_->rests();
    const size_t count =
        rests.size() +
        (judge_.heeds_busy_states() && puller_->is_busy() && !puller_->is_delivery_due() ? 1 : 0);
    for (; at_.rest < count; ++at_.rest) {
      if (!std::exchange(at_.judging, true)) {
        judge_.begin(*stepper_.kernel, at_.rest < rests.size() ? rests.state(at_.rest) : state,
                     (flags_ & kDone) != 0, state);
        if (at_.rest == rests.size() && puller_->puts_off_errors()) judge_.cast_doubt();
      }
      if (!judge_.resume(stepper_, stop_work_)) {
        return false;
      }
      at_.judging = false;
      if (const std::optional<ViolationKind> kind = judge_.violation()) {
        findings_.push_back({record_, *kind, 0});
      }
    }
    return true;
  }

  bool give_steps(const uint64_t* state) {
    if (const std::span<const uint64_t> all = puller_->steps().records();
        task_ == Task::kExpand && puller_->steps().all_taken() && at_.run == 0 &&
        all.size() < kMostPulledWords) {
      const std::span<uint64_t> given(room_for(all.size()), all.size());
      copy_words(all, given.data());
      if (subsumed_) written_ -= given.size() - subsumed_->keep_others(state, given);
      at_.run = puller_->steps().size();
    }
    for (; at_.run < puller_->steps().size(); ++at_.run) {
      if (written_ >= kMostPulledWords) {
        return false;
      }
      give(puller_->steps().status(at_.run), puller_->steps().state(at_.run), pulled_step_id(at_.run));
    }
    while (at_.plain < puller_->plain_actions().size()) {
      if (must_stop()) {
        return false;
      }
      const uint32_t index = puller_->plain_actions()[at_.plain];
      const Action& action = actions_[index];
      const uint32_t choice = action.choice + at_.choice;
      const int64_t status = stepper_.take(index, choice, state, next_.data());
      give(status, next_.data(), step_id(action.kind, action.actor, choice));
      at_.choice = stepper_.has_next_choice(index, status) ? at_.choice + 1 : 0;
      at_.plain += at_.choice == 0 ? 1 : 0;
    }
    return true;
  }

  uint64_t* room_for(size_t words) {
    written_ += words;
    if (written_ > successors_.size()) [[unlikely]] {
      successors_.resize(2 * written_);
    }
    return successors_.data() + written_ - words;
  }

  void give(int64_t status, const uint64_t* successor, StepId step) {
    if (status == kTaken) [[likely]] {
      std::copy_n(successor, words_, room_for(words_));
      if (task_ == Task::kTakeSteps) {
        origins_.push_back({record_, step});
      }
    } else if (is_finding(status, task_ == Task::kTakeSteps)) {
      findings_.push_back({record_, violation_of(status), step});
    } else if (task_ == Task::kTakeSteps && ends_run(status)) {
      endings_.push_back({record_, step});
    }
  }

  size_t words_;
  std::unique_ptr<Puller> puller_;
  bool pulling_ = false;
  std::optional<ShortWalks> short_walks_;
  OutrunValues outrun_;
  std::optional<SubsumedSteps> subsumed_;
  std::optional<EarlyCredits> credits_;

  // The batch, and where to go on with it.
  int64_t flags_ = 0;
  struct {
    bool pulled = false;
    bool judging = false;
    size_t rest = 0;
    size_t run = 0;
    size_t plain = 0;
    uint32_t choice = 0;  // Past that action's first.
  } at_;

  std::vector<uint64_t> next_;
};

}  // namespace

std::unique_ptr<Expander> pulled_expander(const NativeModel& model, bool is_marked) {
  if (!model.plan.reductions.applies(Reduction::kPulledSteps) || !model.pulls.has_events())
    return model.small_expander();
  return std::make_unique<PulledExpander>(model, is_marked);
}

}  // namespace ringcheck::compiler
