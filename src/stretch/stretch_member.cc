#include "stretch/stretch_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace ringcheck::stretch {
namespace {

// Most links carry a message now and then, one way. Probing after each would treble their number.
constexpr uint64_t kProbeSlackening = 3;

}  // namespace

StretchMember::StretchMember(std::shared_ptr<const Model> model, const MemberConfig& config,
                             MemberEnvironment environment)
    : setup_{std::move(model), config, environment, job_by_stretches(config)},
      begun_us_(setup_.now_us()),
      vault_(setup_),
      group_(setup_, kProbeSlackening * config.tuning.probe_after_us,
             [this](MemberId dealer) { enter(dealer); }) {}

void StretchMember::assign(const Assignment& assignment) {
  std::vector<MemberId> earlier = group_.assignment().members;
  if (!group_.assign(assignment)) return;
  earlier_members_ = std::move(earlier);
  if (assignment.leader != setup_.config.self) dealer_.reset();
  if (dealer_) dealer_->assign(assignment);
}

void StretchMember::enter(MemberId dealer) {
  if (dealer != setup_.config.self) dealer_.reset();
  vault_.clear_out();
  owner_.enter(*group_.links(), dealer);
}

void StretchMember::lead() {
  if (!group_.leads()) return;
  const search::Links* links = group_.links();
  const Assignment& assignment = group_.assignment();
  if (!dealer_) {
    dealer_ = std::make_unique<Dealer>(setup_);
    dealer_->assign(assignment);
    dealer_->await(assignment.leaving);
    if (links != nullptr) dealer_->await(earlier_members_);
  }
  if (links != nullptr && links->deserted() && links->epoch().term < assignment.term)
    dealer_->deal_again("another member has led");
  if (dealer_->course() != Dealer::Course::kNeedsEpoch) return;
  group_.begin_epoch();
  dealer_->begin();
}

bool StretchMember::take_letters() {
  bool took = false;
  while (search::PeerLane* link = group_.links()->ready(search::Lane::kControl)) {
    const std::optional<Letter> letter = search::decode<Letter>(link->peek().value_or(""));
    link->pop();
    if (!letter) {
      owner_.give_up({Setback::kFailedCheck, "a message between the dealer and an owner is malformed"});
    } else if (const auto* orders = std::get_if<std::vector<Order>>(&*letter)) {
      owner_.obey(*orders);
      took = true;
    } else if (dealer_) {
      dealer_->take(link->peer(), std::get<Report>(*letter));
    }
  }
  return took;
}

bool StretchMember::work() {
  if (!outcome_) lead();
  if (group_.links() == nullptr) return false;
  group_.links()->tick(setup_.now_us());
  if (dealer_ && outcome_) return false;
  bool worked = take_letters();
  worked = owner_.work() || worked;
  if (const std::optional<Setback>& setback = owner_.setback(); setback && setback->kind != Setback::kAlarm) {
    last_trouble_ = setback;
    if (owner_.is_to_blame()) failed_own_check_ = setback->what;
  }
  if (!dealer_) return worked;
  take_letters();
  worked = dealer_->work(*group_.links()) || worked;
  if (dealer_->course() == Dealer::Course::kEnded) outcome_ = dealer_->outcome();
  return worked || dealer_->course() == Dealer::Course::kNeedsEpoch;
}

ActivityTimes StretchMember::time_spent() const {
  const uint64_t all_us = setup_.now_us() - begun_us_;
  ActivityTimes spent;
  spent[Activity::kSearching] = std::min(effort_.searching_us + effort_.scouting_us, all_us);
  spent[Activity::kWaiting] = all_us - spent[Activity::kSearching];
  return spent;
}

MemberStatus StretchMember::status() const {
  MemberStatus status;
  const bool has_epoch = group_.links() != nullptr;
  status.phase = has_epoch ? MemberPhase::kSearching : MemberPhase::kForming;
  status.term = has_epoch ? group_.assignment().term : 0;
  status.by = SearchBy::kStretches;
  status.memory_bytes = owner_.memory_bytes();
  status.disk_bytes = vault_.bytes();
  status.large = effort_.is_large || effort_.searching_us >= setup_.config.tuning.large_us;
  if (last_trouble_) {
    status.last_trouble = last_trouble_->what;
    status.met_failed_check = last_trouble_->kind == Setback::kFailedCheck;
  }
  if (dealer_) dealer_->describe(status);
  if (outcome_) status.phase = MemberPhase::kFinished;
  group_.add_suspects(status.suspects);
  return status;
}

SearchOutcome StretchMember::outcome_so_far(std::string reason, Cause cause) const {
  ensure(!reason.empty(), "an incomplete outcome needs a reason");
  return dealer_ ? dealer_->outcome_so_far(std::move(reason), cause)
                 : Dealer(setup_).outcome_so_far(std::move(reason), cause);
}

}  // namespace ringcheck::stretch
