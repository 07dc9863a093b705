#include "cells/make_member.h"

#include <algorithm>
#include <utility>

#include "cells/cell_member.h"
#include "hunt/group/runs_member.h"
#include "search/member.h"
#include "stretch/stretch_member.h"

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

// A proof that goes by stretches or cells until they are too much for a member. The group then searches it by
// levels. There is no way back, so the news needs no agreement: a member changes over once it hears from one
// that has.
template <typename First>
class ProofMember final : public SearchMember {
 public:
  ProofMember(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment,
              uint64_t first_job)
      : model_(std::move(model)),
        config_(std::move(config)),
        environment_(environment),
        by_first_{first_job, config_.self},
        first_(std::make_unique<First>(model_, config_, environment)) {
    const bool may_have_log =
        environment.disk != nullptr && !first_->has_checkpoint() && !environment.disk->list().empty();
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
    if (first_ && (is_probe || header.lane == search::Lane::kControl) && by_levels_.open(from, *message))
      change_over();
    if (levels_ && is_probe && by_first_.open(from, *message)) {
      environment_.network->send(
          from, by_levels_.seal(from, {.kind = search::FrameKind::kProbe, .lane = search::Lane::kLevels}));
    }
    current().receive(from, message);
  }

  bool work() override {
    const bool worked = current().work();
    const std::optional<SearchOutcome>& outcome = current().outcome();
    if (outcome && !outcome_) outcome_ = as_unordered(*outcome, config_);
    if (!first_ || !first_->needs_levels()) return worked;
    note_ = first_->take_note();
    change_over();
    return true;
  }

  void link_reset(MemberId peer) override { current().link_reset(peer); }
  std::string take_note() override {
    return note_.empty() ? current().take_note() : std::exchange(note_, {});
  }
  ActivityTimes time_spent() const override { return current().time_spent() += spent_first_; }
  const std::string& failed_own_check() const override { return current().failed_own_check(); }
  MemberStatus status() const override { return current().status(); }
  std::vector<uint64_t> level_widths_from(uint32_t /*level*/) const override { return {}; }
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override {
    return as_unordered(current().partial_outcome(std::move(reason), cause), config_);
  }

  SearchMember& current() const { return levels_ ? *levels_ : *first_; }

  std::unique_ptr<SearchMember> make_levels() const {
    MemberConfig config = config_;
    config.limits.max_depth = UINT32_MAX;
    config.limits.traces = false;
    config.limits.stops_at_doubt = true;
    return std::make_unique<Member>(model_, std::move(config), environment_);
  }

  void change_over() {
    spent_first_ = first_->time_spent();
    first_.reset();
    levels_ = make_levels();
    levels_->assign(assignment_);
  }

  std::shared_ptr<const Model> model_;
  MemberConfig config_;
  MemberEnvironment environment_;
  const search::Framer by_first_;
  const search::Framer by_levels_{search::job_of(config_.identity), config_.self};
  Assignment assignment_;
  std::unique_ptr<First> first_;  // Exactly one of these two is set.
  std::unique_ptr<SearchMember> levels_;
  std::optional<SearchOutcome> outcome_;
  std::string note_;
  ActivityTimes spent_first_;
};

}  // namespace

std::unique_ptr<SearchMember> make_member(std::shared_ptr<const Model> model, MemberConfig config,
                                          MemberEnvironment environment) {
  if (config.limits.work_of_runs != 0)
    return std::make_unique<hunt::RunsMember>(std::move(model), std::move(config), environment);
  if (goes_by_cells(config)) {
    return std::make_unique<ProofMember<cells::CellMember>>(std::move(model), config, environment,
                                                            cells::job_by_cells(config));
  }
  if (goes_by_stretches(config)) {
    return std::make_unique<ProofMember<stretch::StretchMember>>(std::move(model), config, environment,
                                                                 stretch::job_by_stretches(config));
  }
  return std::make_unique<Member>(std::move(model), std::move(config), environment);
}

}  // namespace ringcheck
