#include "cells/make_member.h"

#include <algorithm>
#include <utility>

#include "cells/cell_member.h"
#include "hunt/group/runs_member.h"
#include "search/member.h"

namespace ringcheck {
namespace {

// What a search in no order would have said in place of one by levels.
SearchOutcome as_unordered(SearchOutcome outcome, const MemberConfig& config) {
  const SearchLimits& limits = config.limits;
  const bool is_proved = outcome.verdict == Verdict::kSafe && outcome.states <= limits.max_states &&
                         !has_reached_stop(limits, outcome);
  if (!is_proved && !search::is_cut_short(outcome))
    return search::alarm_outcome(search::stops_in(limits, outcome.coverage));
  outcome.unordered = true;
  outcome.depth = 0;
  outcome.level_widths.clear();
  outcome.undecided_depth.reset();
  return outcome;
}

// A proof that goes by cells until they are too much for a member. The group then searches it by
// levels. There is no way back, so the news needs no agreement: a member changes over once it hears from one
// that has.
class ProofMember final : public SearchMember {
 public:
  ProofMember(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment)
      : model_(std::move(model)),
        config_(std::move(config)),
        environment_(environment),
        by_cells_{cells::job_by_cells(config_), config_.self},
        cells_(std::make_unique<cells::CellMember>(model_, config_, environment)) {
    const bool may_have_log =
        environment.disk != nullptr && !cells_->has_checkpoint() && !environment.disk->list().empty();
    if (model_->initial_violation() || (may_have_log && make_levels()->status().closed_levels > 0))
      change_over();
  }

  void assign(const Assignment& assignment) override {
    if (assignment.term > assignment_.term) assignment_ = assignment;
    current().assign(assignment);
  }

  void receive(MemberId from, const Message& message) override {
    if (message->size() < sizeof(search::FrameHeader)) return;
    // A leader speaks first, and whoever is not answered sends probes, so only those need to be told apart.
    const search::FrameHeader header = search::header_of(*message);
    const bool is_probe = header.kind == search::FrameKind::kProbe;
    if (cells_ && (is_probe || header.lane == search::Lane::kControl) && by_levels_.open(from, *message))
      change_over();
    if (levels_ && is_probe && by_cells_.open(from, *message)) {
      environment_.network->send(
          from, by_levels_.seal(from, {.kind = search::FrameKind::kProbe, .lane = search::Lane::kLevels}));
    }
    current().receive(from, message);
  }

  bool work() override {
    const bool worked = current().work();
    const std::optional<SearchOutcome>& outcome = current().outcome();
    if (outcome && !outcome_) outcome_ = as_unordered(*outcome, config_);
    if (!cells_ || !cells_->needs_levels()) return worked;
    note_ = cells_->take_note();
    change_over();
    return true;
  }

  void link_reset(MemberId peer) override { current().link_reset(peer); }
  std::string take_note() override {
    return note_.empty() ? current().take_note() : std::exchange(note_, {});
  }
  ActivityTimes time_spent() const override { return current().time_spent() += spent_cells_; }
  const std::string& failed_own_check() const override { return current().failed_own_check(); }
  MemberStatus status() const override { return current().status(); }
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override {
    return as_unordered(current().partial_outcome(std::move(reason), cause), config_);
  }

  SearchMember& current() const { return levels_ ? *levels_ : *cells_; }

  std::unique_ptr<SearchMember> make_levels() const {
    MemberConfig config = config_;
    config.limits.max_depth = UINT32_MAX;
    config.limits.traces = false;
    config.limits.stops_at_doubt = true;
    return std::make_unique<Member>(model_, std::move(config), environment_);
  }

  void change_over() {
    spent_cells_ = cells_->time_spent();
    cells_.reset();
    levels_ = make_levels();
    levels_->assign(assignment_);
  }

  std::shared_ptr<const Model> model_;
  MemberConfig config_;
  MemberEnvironment environment_;
  const search::Framer by_cells_;
  const search::Framer by_levels_{search::job_of(config_.identity), config_.self};
  Assignment assignment_;
  std::unique_ptr<cells::CellMember> cells_;  // Exactly one of these two is set.
  std::unique_ptr<SearchMember> levels_;
  std::optional<SearchOutcome> outcome_;
  std::string note_;
  ActivityTimes spent_cells_;
};

}  // namespace

std::unique_ptr<SearchMember> make_member(std::shared_ptr<const Model> model, MemberConfig config,
                                          MemberEnvironment environment) {
  if (config.limits.work_of_runs != 0)
    return std::make_unique<hunt::RunsMember>(std::move(model), std::move(config), environment);
  if (goes_by_cells(config))
    return std::make_unique<ProofMember>(std::move(model), std::move(config), environment);
  return std::make_unique<Member>(std::move(model), std::move(config), environment);
}

}  // namespace ringcheck
