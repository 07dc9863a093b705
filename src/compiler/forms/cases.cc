#include "compiler/forms/cases.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

constexpr uint32_t kRefinementsThatBlank = 2;
constexpr uint64_t kNumberWork = 10;

}  // namespace

Cases::Cases(const NativeModel& model, std::span<const Rotation> rotations, Stepper& stepper)
    : model_(model),
      rotations_(rotations),
      stepper_(stepper),
      blanks_(model.options.refinement < kRefinementsThatBlank),
      census_(model, stepper, blanks_ ? Census::Of::kCountsWithBlanks : Census::Of::kCounts) {
  if (rotations[0].modulus_of_phases() > 1) {
    phases_.emplace(model, stepper, Census::Of::kPhases);
  }
  for (uint32_t sequence = 0; sequence < model.program.sequences.size(); ++sequence) {
    gaps_.emplace_back(Thresholds(model.program, sequence, model.options.refinement));
  }
}

// Native code is right only while no least value is greater than a form's may be.
bool Cases::can_grow(uint32_t sequence) const {
  return gaps_[sequence].greatest() + gaps_[sequence].thresholds.period < kMostPlain;
}

bool Cases::measure(Case& whole) {
  if (!census_.take(whole.data())) {
    return false;
  }
  for (size_t sequence = 0; sequence < gaps_.size(); ++sequence) {
    gaps_[sequence].measure(census_.classes[sequence]);
    stepper_.count_work(kNumberWork * census_.classes[sequence].size());
    if (gaps_[sequence].greatest() >= 3 * kMostPlain) {
      return false;  // One more split could carry it into the next level.
    }
  }
  return true;
}

std::vector<Case> Cases::of_start() const {
  std::vector<Case> all = {model_.layout.blank_state(model_.program)};
  model_.layout.blanks.initialise(all[0], blanks_ ? 1 : 0);
  for (size_t sequence = 0; sequence < gaps_.size(); ++sequence) {
    const Thresholds& thresholds = gaps_[sequence].thresholds;
    const int64_t least = (thresholds.opens_end ? kOpenLevel : 1) * kLevel + thresholds.least_length;
    for (const Case& shorter : std::exchange(all, {})) {
      for (int64_t residue = 0; residue < (thresholds.opens_end ? 1 : thresholds.period); ++residue) {
        model_.layout.lengths[sequence].place().write(all.emplace_back(shorter).data(), least + residue);
      }
    }
  }
  return all;
}

void Cases::turn(uint32_t sequence, int64_t turns, uint64_t* state) {
  const Rotation& rotation = rotations_[sequence];
  const int64_t modulus = rotation.modulus_of_phases();
  rotation.turn(turns, state);
  if (const int64_t amount = turns * rotation.step() % modulus; amount != 0) {
    phases_->take(state);
    for (const Number& phase : phases_->classes[0]) {
      if (phase.value >= 0 && phase.value < modulus) {
        phase.add((phase.value + amount + modulus) % modulus - phase.value, state);
      }
    }
  }
  if (turns * rotation.step() % gaps_[sequence].thresholds.period != 0) {
    stepper_.forget(state);  // Dead phases and dead lap bits have turned too.
  }
}

// The gap is larger by one step, or it is exact.
void Cases::split(uint32_t sequence, const FarGap& gap, const Case& whole, std::vector<Case>& parts) {
  const Gaps& gaps = gaps_[sequence];
  const bool is_turned = gap.below == 0 && turns(sequence, whole);
  uint64_t* larger = parts.emplace_back(whole).data();
  gaps.raise(gap.above,
             gap.is_open() ? 1
             : is_turned   ? rotations_[sequence].step()
                           : gaps.thresholds.period,
             larger);
  if (is_turned) {
    turn(sequence, 1, larger);
  }
  Case& exact = parts.emplace_back(whole);
  set_turns(sequence, turns(sequence, whole) && !is_turned, exact);
  if (!gaps.close(gap, exact.data())) {
    parts.pop_back();
  }
}

void Cases::list_turns(uint32_t sequence, const Case& whole, std::vector<Case>& parts) {
  const Rotation& rotation = rotations_[sequence];
  for (int64_t turns = gaps_[sequence].thresholds.period / rotation.step(); turns-- > 0;) {
    Case& part = parts.emplace_back(whole);
    set_turns(sequence, false, part);
    gaps_[sequence].raise(1, turns * rotation.step(), part.data());
    turn(sequence, turns, part.data());
  }
}

bool Cases::split_for(Doubt doubt, uint32_t sequence, Case& whole, std::vector<Case>& parts) {
  if (doubt == Doubt::kBlank || doubt == Doubt::kHopeless || !measure(whole) || !can_grow(sequence)) {
    return false;
  }
  if (doubt == Doubt::kFixed) {
    list_turns(sequence, whole, parts);
    return true;
  }
  // Native code does not say which gap it was, but a small one is the likeliest.
  const FarGap* chosen = nullptr;
  for (const FarGap& gap : gaps_[sequence].far()) {
    if (gap.is_open() == (doubt == Doubt::kEnd) && (chosen == nullptr || gap.size < chosen->size)) {
      chosen = &gap;
    }
  }
  if (chosen != nullptr) {
    split(sequence, *chosen, whole, parts);
  }
  return chosen != nullptr;
}

bool Cases::split_any(Case& whole, std::vector<Case>& parts) {
  const FarGap* chosen = nullptr;
  uint32_t of = 0;
  const auto rank = [](const FarGap& gap) { return std::pair(!gap.is_open(), gap.size); };
  for (uint32_t sequence = measure(whole) ? 0 : gaps_.size(); sequence < gaps_.size(); ++sequence) {
    for (const FarGap& gap : gaps_[sequence].far()) {
      if (can_grow(sequence) && gap.size < 2 * gaps_[sequence].thresholds.gap &&
          (chosen == nullptr || rank(gap) < rank(*chosen))) {
        chosen = &gap;
        of = sequence;
      }
    }
  }
  if (chosen != nullptr && !chosen->is_open() && turns(of, whole)) {
    list_turns(of, whole, parts);
  } else if (chosen != nullptr) {
    split(of, *chosen, whole, parts);
  }
  return chosen != nullptr;
}

bool Cases::add_form_or_split(std::vector<uint64_t>& records) {
  if (!measure(next_)) {
    return false;
  }
  for (uint32_t sequence = 0; sequence < gaps_.size(); ++sequence) {
    if (turns(sequence, next_) && gaps_[sequence].has_fixed_number()) {
      list_turns(sequence, next_, waiting_);
      return true;
    }
    if (const std::optional<FarGap> gap = gaps_[sequence].shrunk()) {
      split(sequence, *gap, next_, waiting_);
      return true;
    }
  }
  falls_.clear();
  for (uint32_t sequence = 0; sequence < gaps_.size(); ++sequence) {
    const std::optional<int64_t> fall = gaps_[sequence].normalise(rotations_[sequence].step(), next_.data());
    if (!fall) {
      return false;
    }
    falls_.push_back(*fall);
    set_turns(
        sequence,
        rotations_[sequence].step() != gaps_[sequence].thresholds.period && gaps_[sequence].starts_far(),
        next_);
  }
  // Turns move the numbers' places, so they come after all classes are written.
  for (uint32_t sequence = 0; sequence < gaps_.size(); ++sequence) {
    turn(sequence, -falls_[sequence] / rotations_[sequence].step(), next_.data());
  }
  records.insert(records.end(), next_.begin(), next_.end());
  return true;
}

bool Cases::add_forms(std::span<const uint64_t> state, std::vector<uint64_t>& records) {
  next_.assign(state.begin(), state.end());
  waiting_.clear();
  while (add_form_or_split(records)) {
    if (waiting_.empty()) {
      return true;
    }
    next_ = std::move(waiting_.back());
    waiting_.pop_back();
  }
  return false;
}

}  // namespace ringcheck::compiler
