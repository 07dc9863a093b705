// Expands a batch one action at a time, so that the processor meets the same branches again and again.
#include <algorithm>

#include "compiler/expander/bit_matrix.h"
#include "compiler/expander/sliced_expander.h"
#include "compiler/native_model.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kBlock = std::tuple_size_v<BitMatrix>;
constexpr size_t kMostSuccessorWords = 32 << 10;  // Of one call.

class NativeExpander final : public SlicedExpander {
 public:
  explicit NativeExpander(const NativeModel& model) : SlicedExpander(model), words_(model.state_words()) {}

  Expansion expand(std::span<const uint64_t> records) override { return begin(records, false); }
  Expansion take_steps(std::span<const uint64_t> records) override { return begin(records, true); }
  Expansion check_states(std::span<const uint64_t> records) override {
    return begin(records, false, actions_.size());
  }

 private:
  bool run_slice() override {
    return examine_records() && (plain_ ? take_actions<true>() : take_actions<false>());
  }

  StepId step_of(uint32_t action, uint32_t choice) const {
    return step_id(actions_[action].kind, actions_[action].actor, choice);
  }

  Expansion begin(std::span<const uint64_t> records, bool plain, uint32_t first_action = 0) {
    records_ = records.data();
    plain_ = plain;
    next_ = {.action = first_action};
    count_ = records.size() / words_;
    blocks_ = (count_ + kBlock - 1) / kBlock;
    candidates_.assign(blocks_ * stepper_.candidates.size(), {});
    return resume();
  }

  // This and the calls below give false if they stopped short.
  bool examine_records() {
    if (next_.record == count_) {
      return true;
    }
    for (; next_.record < count_; ++next_.record) {
      if (stepper_.work() >= stop_work_) {
        return false;
      }
      next_.judging = next_.judging || examine(next_.record, records_ + next_.record * words_);
      if (next_.judging) {
        if (!judge_.resume(stepper_, stop_work_)) {
          return false;
        }
        next_.judging = false;
        if (const std::optional<ViolationKind> kind = judge_.violation()) {
          findings_.push_back({next_.record, *kind, 0});
        }
      }
    }
    std::ranges::for_each(candidates_, transpose<>);
    return true;
  }

  // Gives true if the judge has begun on the state.
  bool examine(uint32_t record, const uint64_t* state) {
    const int64_t flags = stepper_.scan(state);
    for (size_t word = 0; word < stepper_.candidates.size(); ++word) {
      candidates_[word * blocks_ + record / kBlock][record % kBlock] = stepper_.candidates[word];
    }
    if (is_finding(flags, plain_)) {
      findings_.push_back({record, violation_of(flags), 0});
    }
    if (plain_ && (flags & kDone) != 0) {
      endings_.push_back({record, 0});
    }
    if (plain_ || ((flags & kMayBeQuiet) == 0 && !judge_.heeds_busy_states())) {
      return false;
    }
    judge_.begin(*stepper_.kernel, state, (flags & kDone) != 0);
    return true;
  }

  template <bool kPlain>
  bool take_actions() {
    for (; next_.action < actions_.size(); ++next_.action) {
      const uint32_t action = next_.action;
      for (size_t block = 0; block < blocks_; ++block) {
        uint64_t& takers = candidates_[action / 64 * blocks_ + block][action % 64];
        if (takers != 0 && !take<kPlain>(action, block * kBlock, takers)) {
          return false;
        }
      }
    }
    return true;
  }

  // Clears each bit of `takers` as that record is done.
  template <bool kPlain>
  bool take(uint32_t action, uint32_t first, uint64_t& takers) {
    while (takers != 0) {
      if (stepper_.work() >= stop_work_ || (written_ + words_ > successors_.size() && !make_room()))
          [[unlikely]] {
        return false;
      }
      const uint32_t record = first + std::countr_zero(takers);
      const uint64_t* state = records_ + record * words_;
      uint64_t* successor = &successors_[written_];
      const uint32_t choice = actions_[action].choice + next_.choice;
      const int64_t status = stepper_.take(action, choice, state, successor);
      if (status == kTaken) [[likely]] {
        written_ += words_;
        sum_ += sum_of({successor, words_});
        if constexpr (kPlain) {
          origins_.push_back({record, step_of(action, choice)});
        }
      } else if (is_finding(status, plain_)) {
        findings_.push_back({record, violation_of(status), step_of(action, choice)});
      } else if (kPlain && ends_run(status)) {
        endings_.push_back({record, step_of(action, choice)});
      }
      if (stepper_.has_next_choice(action, status)) {
        ++next_.choice;
      } else {
        next_.choice = 0;
        takers &= takers - 1;
      }
    }
    return true;
  }

  bool make_room() {
    if (successors_.size() >= kMostSuccessorWords) {
      return false;
    }
    successors_.resize(2 * (written_ + words_));
    return true;
  }

  size_t words_;

  // The batch, and where to go on with it.
  const uint64_t* records_ = nullptr;
  size_t count_ = 0;
  bool plain_ = false;  // For take_steps().
  struct {
    uint32_t record = 0;   // To examine.
    bool judging = false;  // That record.
    uint32_t action = 0;   // To take.
    uint32_t choice = 0;   // Past the action's first, for its first taker.
  } next_;

  // One matrix for each block of records and each 64 actions. They are filled with a row for each record, and
  // read with a row for each action.
  size_t blocks_ = 0;
  std::vector<BitMatrix> candidates_;
};

}  // namespace

std::unique_ptr<Expander> NativeModel::small_expander() const {
  return std::make_unique<NativeExpander>(*this);
}

}  // namespace ringcheck::compiler
