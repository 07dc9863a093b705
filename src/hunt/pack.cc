#include "hunt/pack.h"

#include <tuple>

namespace ringcheck::hunt {
namespace {

constexpr size_t kMostOptions = 256;
constexpr size_t kLeastOptions = 2;
// Of one position. The pack's 8 MiB fit in the margin of any limit on memory, on which no run may depend.
constexpr size_t kMostWordsOfOptions = 32 << 10;
// What keeping and weighing costs, in the expander's units.
constexpr uint64_t kWorkPerState = 100;
constexpr uint64_t kWorkPerOption = 30;

}  // namespace

Bug Position::bug(std::vector<StepId> path) const {
  if (finding->step != 0) path.push_back(finding->step);
  return {finding->kind, std::move(path)};
}

Pack::Pack(const Model& model) : words_(model.state_words()), expander_(model.small_expander()) {
  expander_->begin_levels(true);  // A long search for progress would take the time of thousands of runs.
}

std::span<const uint64_t> Pack::batch(bool only_judged) {
  records_.clear();
  owners_.clear();
  for (Position& position : positions) {
    if (position.state.empty() || (only_judged && !position.judged && !position.done && position.offered > 0))
      continue;
    records_.insert(records_.end(), position.state.begin(), position.state.end());
    owners_.push_back(&position);
  }
  states_ += owners_.size();
  work_ += kWorkPerState * owners_.size();
  return records_;
}

void Pack::note_steps(const Expansion& part) {
  const size_t most = std::clamp(kMostWordsOfOptions / words_, kLeastOptions, kMostOptions);
  for (size_t index = 0; index < part.origins.size(); ++index) {
    Position& position = *owners_[part.origins[index].record];
    const auto successor = part.records.subspan(index * words_, words_);
    if (position.offered++ < most) {
      position.steps.push_back(part.origins[index].step);
      position.successors.insert(position.successors.end(), successor.begin(), successor.end());
    } else if (const uint64_t place = dice_.below(position.offered); place < most) {
      position.steps[place] = part.origins[index].step;
      std::ranges::copy(successor, &position.successors[place * words_]);
    }
  }
  work_ += kWorkPerOption * part.origins.size();
  for (const auto& [record, step] : part.endings)
    (step == 0 ? owners_[record]->done : owners_[record]->aborts) = true;
}

bool Pack::advance() {
  Expansion part;
  if (unfinished_) {
    part = expander_->resume();
  } else if (phase_ == Phase::kStepping) {
    phase_ = Phase::kJudging;
    part = expander_->expand(batch(true));
  } else {
    for (Position& position : positions) {
      position.steps.clear();
      position.successors.clear();
      position.offered = 0;
      position.finding.reset();
      position.done = position.aborts = false;
    }
    phase_ = Phase::kStepping;
    part = expander_->take_steps(batch(false));
  }
  work_ += part.work;
  unfinished_ = part.unfinished;
  if (phase_ == Phase::kStepping) note_steps(part);
  for (const Finding& finding : part.findings) {
    std::optional<Finding>& least = owners_[finding.record]->finding;
    if (!least || std::tie(finding.step, finding.kind) < std::tie(least->step, least->kind)) least = finding;
  }
  if (unfinished_ || phase_ == Phase::kStepping) return false;
  phase_ = Phase::kBetweenRounds;
  return true;
}

}  // namespace ringcheck::hunt
