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
      vault_(setup_) {}

void StretchMember::assign(const Assignment& assignment) {
  if (assignment.term <= assignment_.term) return;
  ensure(std::ranges::count(assignment.members, assignment.leader) == 1,
         "a leader must be one of the members");
  earlier_members_ = std::exchange(assignment_, assignment).members;
  if (assignment.leader != setup_.config.self) dealer_.reset();
  if (dealer_) dealer_->assign(assignment);
}

void StretchMember::enter(search::Epoch epoch, MemberId dealer) {
  vault_.clear_out();
  SearchTuning tuning = setup_.config.tuning;
  tuning.probe_after_us *= kProbeSlackening;
  links_ = std::make_unique<search::Links>(epoch, search::Framer{setup_.job, setup_.config.self},
                                           *setup_.environment.network, tuning);
  owner_.enter(*links_, dealer);
}

void StretchMember::receive(MemberId from, const Message& message) {
  const search::Framer framer{setup_.job, setup_.config.self};
  const std::optional<search::FrameHeader> header = framer.open(from, *message);
  if (!header || from == setup_.config.self) return;
  // In a new epoch, only its dealer speaks first on this lane.
  if (header->lane == search::Lane::kControl && (!links_ || header->epoch() > links_->epoch())) {
    dealer_.reset();
    enter(header->epoch(), from);
  }
  if (!(links_ && links_->accept(from, *header, message)) && header->kind == search::FrameKind::kProbe) {
    setup_.environment.network->send(
        from, framer.refuse(from, *header, links_ && links_->epoch() > header->epoch()));
  }
}

void StretchMember::link_reset(MemberId peer) {
  if (links_) links_->reset(peer);
}

void StretchMember::lead() {
  const search::Epoch last = links_ ? links_->epoch() : search::Epoch{};
  if (assignment_.leader != setup_.config.self || last.term > assignment_.term) return;
  if (!dealer_) {
    dealer_ = std::make_unique<Dealer>(setup_);
    dealer_->assign(assignment_);
    dealer_->await(assignment_.leaving);
    if (links_) dealer_->await(earlier_members_);
  }
  if (links_ && links_->deserted() && last.term < assignment_.term)
    dealer_->deal_again("another member has led");
  if (dealer_->course() != Dealer::Course::kNeedsEpoch) return;
  enter({assignment_.term, last.term == assignment_.term ? last.count + 1 : 0}, setup_.config.self);
  dealer_->begin();
}

bool StretchMember::take_letters() {
  bool took = false;
  while (search::PeerLane* link = links_->ready(search::Lane::kControl)) {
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
  if (!links_) return false;
  links_->tick(setup_.now_us());
  if (dealer_ && outcome_) return false;
  bool worked = take_letters();
  worked = owner_.work() || worked;
  if (const std::optional<Setback>& setback = owner_.setback(); setback && setback->kind != Setback::kAlarm) {
    last_trouble_ = setback;
    if (owner_.is_to_blame()) failed_own_check_ = setback->what;
  }
  if (!dealer_) return worked;
  take_letters();
  worked = dealer_->work(*links_) || worked;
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
  status.phase = links_ ? MemberPhase::kSearching : MemberPhase::kForming;
  status.term = links_ ? assignment_.term : 0;
  status.by_stretches = true;
  status.memory_bytes = owner_.memory_bytes();
  status.disk_bytes = vault_.bytes();
  status.large = effort_.is_large || effort_.searching_us >= setup_.config.tuning.large_us;
  if (last_trouble_) {
    status.last_trouble = last_trouble_->what;
    status.met_failed_check = last_trouble_->kind == Setback::kFailedCheck;
  }
  if (dealer_) dealer_->describe(status);
  if (outcome_) status.phase = MemberPhase::kFinished;
  if (links_) links_->add_suspects(status.suspects);
  std::erase_if(status.suspects, [&](MemberId peer) {
    return std::ranges::count(assignment_.members, peer) + std::ranges::count(assignment_.leaving, peer) == 0;
  });
  std::ranges::sort(status.suspects);
  status.suspects.erase(std::ranges::unique(status.suspects).begin(), status.suspects.end());
  return status;
}

SearchOutcome StretchMember::outcome_so_far(std::string reason, Cause cause) const {
  ensure(!reason.empty(), "an incomplete outcome needs a reason");
  return dealer_ ? dealer_->outcome_so_far(std::move(reason), cause)
                 : Dealer(setup_).outcome_so_far(std::move(reason), cause);
}

}  // namespace ringcheck::stretch
