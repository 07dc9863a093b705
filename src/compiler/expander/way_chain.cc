#include "compiler/expander/way_chain.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kAnswerBytes = 4 << 20;
constexpr size_t kLongLinkStates = 16;

}  // namespace

WayChain::WayChain(Stepper& stepper, std::span<const Action> actions, const Plan& plan)
    : search_(stepper, actions, plan, WaySearch::AtCuts::kAvoid),
      answers_(stepper.words, kAnswerBytes),
      has_forms_(!plan.program.sequences.empty()) {}

void WayChain::begin(std::span<const uint64_t> root, const Team& team, uint32_t number) {
  team_ = &team;
  team_number_ = number;
  links_.clear();
  whole_ = has_forms_ ? Whole::kTried : Whole::kNotTried;
  next_way_ = follow(root);
}

Way WayChain::resume(uint64_t stop_work) {
  while (!links_.empty()) {
    if (next_way_ == Way::kNone && !search_.is_in_hang(links_.back().root)) {
      // One way led into a hang, but there may be others.
      next_way_ = Way::kUnfinished;
      if (whole_ == Whole::kNotTried && links_.size() > 1) whole_ = Whole::kUnderWay;
      search_.begin((whole_ == Whole::kUnderWay ? links_.front() : links_.back()).root, *team_, UINT64_MAX);
    }
    if (next_way_ != Way::kUnfinished) {
      close_link(next_way_);
      continue;
    }
    const Way way = search_.resume(stop_work);
    if (way == Way::kUnfinished) {
      return way;
    }
    if (whole_ == Whole::kUnderWay) {
      whole_ = Whole::kTried;
      next_way_ = Way::kNone;
      links_.front().is_long |= search_.states() >= kLongLinkStates;
      continue;
    }
    links_.back().is_long |= search_.states() >= kLongLinkStates;
    if (way == Way::kHigher) {
      next_way_ = follow(search_.higher());
    } else {
      close_link(way);
    }
  }
  search_.release();
  return next_way_;
}

// Gives the state's answer if it is remembered, and else begins a link there.
Way WayChain::follow(std::span<const uint64_t> root) {
  StateHash hash(root);
  hash.rest += uint64_t{team_number_} << 8U;
  if (const std::optional<uint16_t> known = answers_.find({root, team_number_, hash.rest})) {
    return static_cast<Way>(*known);
  }
  links_.push_back({{root.begin(), root.end()}, hash});
  search_.begin(links_.back().root, *team_, hash.rank);
  return Way::kUnfinished;
}

void WayChain::close_link(Way way) {
  if (const WayRoot& link = links_.back(); link.is_long) {
    answers_.keep({link.root, team_number_, link.hash.rest}, static_cast<uint8_t>(way));
  }
  links_.pop_back();
  next_way_ = way;
}

}  // namespace ringcheck::compiler
