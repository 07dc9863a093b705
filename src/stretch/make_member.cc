#include "stretch/make_member.h"

#include <algorithm>
#include <utility>

#include "search/member.h"
#include "stretch/stretch_member.h"

namespace ringcheck {
namespace {

// What a search by stretches would have said in place of one by levels.
SearchOutcome as_unordered(SearchOutcome outcome, const SearchLimits& limits) {
  const bool is_proved = outcome.verdict == Verdict::kSafe && outcome.states <= limits.max_states &&
                         !has_reached_stop(limits, outcome);
  const bool is_cut_short = outcome.cause == Cause::kStopped || outcome.cause == Cause::kNoRoom ||
                            outcome.cause == Cause::kUnsound || outcome.cause > Cause::kMaybeStuck;
  if (!is_proved && !is_cut_short) return stretch::alarm_outcome();
  outcome.unordered = true;
  outcome.depth = 0;
  outcome.level_widths.clear();
  outcome.undecided_depth.reset();
  return outcome;
}

// A long proof. It goes by stretches until one is too much for a member. The whole job is then a single
// stretch, which the group searches by levels. There is no way back, so the news needs no agreement: a member
// changes over once it hears from one that has.
class ProofMember final : public SearchMember {
 public:
  ProofMember(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment)
      : model_(std::move(model)),
        config_(std::move(config)),
        environment_(environment),
        stretches_(std::make_unique<stretch::StretchMember>(model_, config_, environment)) {
    const bool may_have_log =
        environment.disk != nullptr && !stretches_->has_checkpoint() && !environment.disk->list().empty();
    if (model_->initial_violation() || (may_have_log && make_levels()->status().closed_levels > 0))
      change_over();
  }

  void assign(const Assignment& assignment) override {
    if (assignment.term > assignment_.term) assignment_ = assignment;
    current().assign(assignment);
  }

  void receive(MemberId from, const Message& message) override {
    if (message->size() < sizeof(search::FrameHeader)) return;
    // Whoever is not answered sends probes, so only they need to be told apart.
    if (search::header_of(*message).kind == search::FrameKind::kProbe) {
      const search::Framer by_levels{search::job_of(config_.identity), config_.self};
      const search::Framer by_stretches{stretch::job_by_stretches(config_), config_.self};
      if (stretches_ && by_levels.open(from, *message)) change_over();
      if (levels_ && by_stretches.open(from, *message)) {
        environment_.network->send(
            from, by_levels.seal(from, {.kind = search::FrameKind::kProbe, .lane = search::Lane::kLevels}));
      }
    }
    current().receive(from, message);
  }

  bool work() override {
    const bool worked = current().work();
    if (const auto& outcome = current().outcome(); outcome && !outcome_)
      outcome_ = as_unordered(*outcome, config_.limits);
    if (!stretches_ || !stretches_->needs_levels()) return worked;
    note_ = stretches_->take_note();
    change_over();
    return true;
  }

  void link_reset(MemberId peer) override { current().link_reset(peer); }
  std::string take_note() override {
    return note_.empty() ? current().take_note() : std::exchange(note_, {});
  }
  ActivityTimes time_spent() const override { return current().time_spent() += spent_on_stretches_; }
  const std::string& failed_own_check() const override { return current().failed_own_check(); }
  MemberStatus status() const override { return current().status(); }
  std::vector<uint64_t> level_widths_from(uint32_t /*level*/) const override { return {}; }
  const std::optional<SearchOutcome>& outcome() const override { return outcome_; }

 private:
  SearchOutcome outcome_so_far(std::string reason, Cause cause) const override {
    return as_unordered(current().partial_outcome(std::move(reason), cause), config_.limits);
  }

  SearchMember& current() const { return levels_ ? *levels_ : *stretches_; }

  std::unique_ptr<SearchMember> make_levels() const {
    MemberConfig config = config_;
    config.limits.max_depth = UINT32_MAX;
    config.limits.traces = false;
    config.limits.stops_at_doubt = true;
    return std::make_unique<Member>(model_, std::move(config), environment_);
  }

  void change_over() {
    spent_on_stretches_ = stretches_->time_spent();
    stretches_.reset();
    levels_ = make_levels();
    levels_->assign(assignment_);
  }

  std::shared_ptr<const Model> model_;
  MemberConfig config_;
  MemberEnvironment environment_;
  Assignment assignment_;
  std::unique_ptr<stretch::StretchMember> stretches_;  // Exactly one of these two is set.
  std::unique_ptr<SearchMember> levels_;
  std::optional<SearchOutcome> outcome_;
  std::string note_;
  ActivityTimes spent_on_stretches_;
};

}  // namespace

std::unique_ptr<SearchMember> make_member(std::shared_ptr<const Model> model, MemberConfig config,
                                          MemberEnvironment environment) {
  if (goes_by_stretches(config))
    return std::make_unique<ProofMember>(std::move(model), std::move(config), environment);
  return std::make_unique<Member>(std::move(model), std::move(config), environment);
}

}  // namespace ringcheck
