// Expands a batch one action at a time, so that the processor meets the same branches again and again.
#include <algorithm>

#include "compiler/expander/bit_matrix.h"
#include "compiler/expander/commutation_check.h"
#include "compiler/expander/native_model.h"
#include "compiler/expander/rest_judge.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kBlock = std::tuple_size_v<BitMatrix>;

class NativeExpander final : public Expander {
 public:
  explicit NativeExpander(const NativeModel& model)
      : model_(model),
        actions_(model.table.actions),
        stride_(model.state_words() + 1),
        stepper_(model.table, model.state_words(), model.program.points.count),
        judge_(model.plan, model.layout, model.table),
        order_(model.table, {}),

        scratch_(model.state_words()) {
    stepper_.coverage = model.initial_coverage();
    for (const Action& action : actions_) {
      const bool prunes = action.slot != kNone && model.options.pruning != Pruning::kOff;
      slot_bits_.push_back(prunes ? uint64_t{1} << action.slot : 0);
    }
  }

  Expansion expand(std::span<const uint64_t> records) override {
    stepper_.kernel = &model_.kernel();
    findings_.clear();
    undecided_ = false;
    written_ = 0;
    parents_.resize(records.size() / stride_);
    blocks_ = (parents_.size() + kBlock - 1) / kBlock;
    candidates_.assign(blocks_ * stepper_.candidates.size(), {});
    skipped_.assign(blocks_, {});
    for (uint32_t record = 0; record < parents_.size(); ++record) {
      examine(record, &records[record * stride_]);
    }
    std::ranges::for_each(candidates_, transpose<>);
    std::ranges::for_each(skipped_, transpose<>);
    for (const uint32_t action : order_.actions) {
      const uint32_t slot = actions_[action].slot;
      for (size_t block = 0; block < blocks_; ++block) {
        const uint64_t takers = candidates_[action / 64 * blocks_ + block][action % 64] &
                                ~(slot == kNone ? 0 : skipped_[block][slot]);
        if (takers != 0) {
          take(action, records.data(), block * kBlock, takers);
        }
      }
    }
    return {{successors_.data(), written_}, findings_, undecided_};
  }

  std::vector<uint32_t> predecessors(std::span<const uint64_t> records,
                                     std::span<const uint64_t> state) override {
    std::vector<uint32_t> found;
    for (uint32_t record = 0; record < records.size() / stride_; ++record) {
      for_each_successor(&records[record * stride_], [&](StepId) {
        if (std::ranges::equal(scratch_, state) && (found.empty() || found.back() != record)) {
          found.push_back(record);
        }
      });
    }
    return found;
  }

  std::vector<Successor> successors(std::span<const uint64_t> state) override {
    std::vector<Successor> all;
    for_each_successor(state.data(), [&](StepId step) { all.push_back({step, scratch_}); });
    std::ranges::sort(all, {}, &Successor::step);
    return all;
  }

  void order_for(std::span<const uint64_t> projection) override {
    order_ = PruningOrder(model_.table, projection);
  }

  std::span<const uint8_t> coverage() const override { return stepper_.coverage; }

 private:
  struct Parent {
    // The slots known to be enabled. A skipped one is, because it was in the state before and commutes.
    uint64_t enabled = 0;
    uint64_t may_prune = 0;  // All ones, or 0.
  };

  StepId step_of(uint32_t action, uint32_t choice) const {
    return step_id(actions_[action].kind, actions_[action].actor, choice);
  }

  template <typename Visit>
  void for_each_successor(const uint64_t* state, const Visit& visit) {
    stepper_.kernel = &model_.kernel();
    stepper_.scan(state);
    stepper_.for_each_candidate([&](uint32_t action) {
      stepper_.take_all(
          action, state, [&] { return scratch_.data(); },
          [&](int64_t status, uint32_t choice) {
            if (status == kTaken) {
              visit(step_of(action, choice));
            }
          });
    });
  }

  void examine(uint32_t record, const uint64_t* state) {
    if (model_.options.pruning == Pruning::kChecked) {
      check_commutation(model_.table, stepper_, state);
    }
    const int64_t flags = stepper_.scan(state);
    const uint64_t skipped = state[stride_ - 1];
    parents_[record] = {skipped, (flags & kSourceAtRisk) != 0 ? 0 : UINT64_MAX};
    skipped_[record / kBlock][record % kBlock] = skipped;
    for (size_t word = 0; word < stepper_.candidates.size(); ++word) {
      candidates_[word * blocks_ + record / kBlock][record % kBlock] = stepper_.candidates[word];
    }
    if ((flags & kStatusMask) != kTaken) {
      findings_.push_back({record, violation_of(flags), 0});
    }
    if ((flags & kMayBeQuiet) != 0) {
      const RestJudge::Verdict verdict = judge_.judge(*stepper_.kernel, state, (flags & kDone) != 0);
      undecided_ = undecided_ || verdict.undecided;
      if (verdict.violation) {
        findings_.push_back({record, *verdict.violation, 0});
      }
    }
  }

  // Lower actions have been taken, so it is known which of them are enabled.
  void take(uint32_t action, const uint64_t* records, uint32_t first, uint64_t takers) {
    const Skips skips = order_.skips[action];
    const uint32_t slot = actions_[action].slot;
    const uint64_t slot_bit = slot_bits_[action];
    const auto room = [&] {
      if (written_ + stride_ > successors_.size()) [[unlikely]] {
        successors_.resize(2 * (written_ + stride_));
      }
      return &successors_[written_];
    };
    for (; takers != 0; takers &= takers - 1) {
      const uint32_t record = first + std::countr_zero(takers);
      const uint64_t* state = records + record * stride_;
      stepper_.take_all(action, state, room, [&](int64_t status, uint32_t choice) {
        if (status == kTaken) [[likely]] {
          Parent& parent = parents_[record];
          uint64_t* successor = &successors_[written_];
          successor[stride_ - 1] =
              stepper_.skip_mask(slot, skips, parent.enabled & parent.may_prune, state, successor);
          written_ += stride_;
          parent.enabled |= slot_bit;
        } else if (status != kAborted) {
          findings_.push_back({record, violation_of(status), step_of(action, choice)});
        }
      });
    }
  }

  const NativeModel& model_;
  std::span<const Action> actions_;
  size_t stride_;
  Stepper stepper_;
  RestJudge judge_;
  PruningOrder order_;
  std::vector<uint64_t> slot_bits_;

  // One matrix for each block of records, and for candidates also for each 64 actions. They are filled with a
  // row for each record, and read with a row for each action or slot.
  size_t blocks_ = 0;
  std::vector<BitMatrix> candidates_;
  std::vector<BitMatrix> skipped_;
  std::vector<Parent> parents_;
  std::vector<uint64_t> successors_;
  size_t written_ = 0;
  std::vector<Finding> findings_;
  bool undecided_ = false;
  std::vector<uint64_t> scratch_;
};

}  // namespace

std::unique_ptr<Expander> NativeModel::expander() const { return std::make_unique<NativeExpander>(*this); }

}  // namespace ringcheck::compiler
