#include "cells/cell_member.h"

#include <utility>

#include "base/error.h"
#include "search/proof/attempt.h"

namespace ringcheck::cells {

using search::Setback;

namespace {

constexpr uint64_t kWelcomesPerSuspicion = 5;
constexpr uint64_t kSuspicionsForAWelcome = 2;
constexpr uint32_t kMostDamages = 3;

}  // namespace

CellMember::CellMember(std::shared_ptr<const Model> model, const MemberConfig& config,
                       MemberEnvironment environment)
    : setup_{std::move(model), config, environment, job_by_cells(config)},
      group_(setup_, config.tuning.probe_after_us, [this](MemberId leader) { enter(leader); }) {}

void CellMember::assign(const Assignment& assignment) {
  if (!group_.assign(assignment)) return;
  const MemberId self = setup_.config.self;
  // A leader that is to leave goes on until the next takes over, which may first have to be let in.
  const bool lingers = leader_ && leader_->course() >= Leader::Course::kTakingStock && !outcome_ &&
                       std::ranges::count(assignment.leaving, self) > 0;
  if (assignment.leader != self && !lingers) resign();
  if (assignment.leader != self) named_us_.reset();
  if (leader_) leader_->assign(assignment);
}

void CellMember::resign() {
  if (!std::exchange(leader_, nullptr) || group_.links() == nullptr) return;
  const Assignment& assignment = group_.assignment();
  if (std::ranges::count(assignment.leaving, setup_.config.self) == 0) return;
  group_.links()
      ->to(assignment.leader, search::Lane::kControl)
      .send(search::encode(Letter(Order(Resignation{}))));
}

void CellMember::enter(MemberId leader) {
  if (leader != setup_.config.self) leader_.reset();
  obeyed_ = {group_.links()->epoch().term, leader};
  setback_.reset();
  has_resigned_ = false;
  owner_.reset();  // Its memory is free before the next takes any.
  shelf_.tidy();
  owner_ = std::make_unique<Owner>(setup_, *group_.links(), leader, time_, shelf_, vault_);
}

bool CellMember::awaits_welcome() {
  if (leader_ || group_.assignment().leaving.empty() || (owner_ && owner_->has_started())) return false;
  if (!named_us_) named_us_ = setup_.now_us();
  // An epoch of its own would cost the leavers their cells, so it waits longer for one that has greeted it.
  const bool is_greeted = owner_ && std::ranges::count(group_.assignment().leaving, obeyed_.leader) > 0;
  const uint64_t suspicion_us = setup_.config.tuning.suspect_after_us;
  return !has_resigned_ && setup_.now_us() - *named_us_ < (is_greeted ? kSuspicionsForAWelcome * suspicion_us
                                                                      : suspicion_us / kWelcomesPerSuspicion);
}

void CellMember::lead() {
  if (!group_.leads()) return;
  search::Links* links = group_.links();
  if (obeyed_.term > group_.assignment().term || awaits_welcome()) return;
  if (!leader_) {
    const bool has_started = owner_ && owner_->has_started();
    leader_ = std::make_unique<Leader>(setup_);
    leader_->assign(group_.assignment());
    if (has_started) leader_->take_over(*links);
  }
  if (links != nullptr && links->deserted() && links->epoch().term < group_.assignment().term)
    leader_->start_afresh("another member has led");
  if (leader_->course() != Leader::Course::kNeedsEpoch) return;
  group_.begin_epoch();
  leader_->begin(*group_.links());
}

void CellMember::take_order(MemberId from, const Order& order) {
  const auto* takeover = std::get_if<Takeover>(&order);
  if (takeover != nullptr ? takeover->term <= obeyed_.term : from != obeyed_.leader) return;
  has_resigned_ = std::holds_alternative<Resignation>(order);
  if (has_resigned_) return;
  if (takeover != nullptr) obeyed_ = *takeover;
  if (from != setup_.config.self && leader_ && obeyed_.term >= group_.assignment().term) leader_.reset();
  if (owner_) return owner_->take(order);
  if (takeover != nullptr && setback_) give_up(Setback(*setback_));
}

void CellMember::take_letters() {
  while (search::PeerLane* link = group_.links()->ready(search::Lane::kControl)) {
    std::optional<Letter> letter = search::decode<Letter>(link->peek().value_or(""));
    link->pop();
    if (!letter) {
      give_up({Setback::kFailedCheck, "a message between the leader and a member is malformed"});
    } else if (const auto* order = std::get_if<Order>(&*letter)) {
      take_order(link->peer(), *order);
    } else if (leader_) {
      leader_->take(link->peer(), std::get<Report>(std::move(*letter)));
    }
  }
}

void CellMember::give_up(const Setback& setback) {
  owner_.reset();
  setback_ = setback;
  if (setback.kind != Setback::kAlarm) last_trouble_ = setback;
  group_.links()
      ->to(obeyed_.leader, search::Lane::kControl)
      .send(search::encode(Letter(Report{.setback = setback})));
}

// Damage to the overflow is a fault like any other, and says nothing against the checkpoint. Only if it keeps
// coming does it count as a failed check, which bounds the tries.
bool CellMember::work_as_owner() {
  bool worked = true;
  std::optional<search::Mishap> mishap =
      search::attempt([&] { worked = owner_ && owner_->work(); }, "a member's cells outgrew its memory");
  if (!mishap) return worked;
  if (mishap->is_of_machine) failed_own_check_ = mishap->setback.what;
  if (mishap->is_of_disk)
    mishap->setback.kind = ++damages_ > kMostDamages ? Setback::kFailedCheck : Setback::kLostCheckpoint;
  give_up(mishap->setback);
  return true;
}

bool CellMember::work() {
  const uint64_t now_us = setup_.now_us();
  time_.charge(rest_, now_us);
  if (!outcome_) lead();
  if (group_.links() == nullptr) return false;
  group_.links()->tick(now_us);
  if (leader_ && outcome_) return false;
  take_letters();
  bool worked = work_as_owner();
  rest_ = owner_ ? owner_->rest() : search::Activity::kWaiting;
  if (!leader_) return worked;
  take_letters();
  worked = leader_->work() || worked;
  if (group_.assignment().leader != setup_.config.self && !leader_->is_in_epoch()) {
    resign();
    return true;
  }
  if (leader_->course() == Leader::Course::kEnded) outcome_ = leader_->outcome();
  return worked || leader_->course() == Leader::Course::kNeedsEpoch ||
         group_.links()->ready(search::Lane::kControl) != nullptr;
}

MemberStatus CellMember::status() const {
  MemberStatus status;
  // One that is named as the leader speaks for the job only once it leads.
  const bool is_named = group_.assignment().leader == setup_.config.self;
  status.phase =
      !is_named && owner_ && owner_->has_started() ? MemberPhase::kSearching : MemberPhase::kForming;
  status.term = group_.links() != nullptr ? group_.assignment().term : 0;
  status.by = SearchBy::kCells;
  if (owner_) {
    status.memory_bytes = owner_->memory_bytes();
    status.disk_bytes = owner_->disk_bytes() + shelf_.bytes();
  }
  if (last_trouble_) {
    status.last_trouble = last_trouble_->what;
    status.met_failed_check = last_trouble_->kind == Setback::kFailedCheck;
  }
  status.disk_unsound = damages_ > kMostDamages;
  if (leader_) leader_->describe(status);
  if (outcome_) status.phase = MemberPhase::kFinished;
  // The others may have gone on without it, and then answer it no more.
  if (!setback_ || setback_->kind != Setback::kNoRoom || leader_) group_.add_suspects(status.suspects);
  return status;
}

SearchOutcome CellMember::outcome_so_far(std::string reason, Cause cause) const {
  ensure(!reason.empty(), "an incomplete outcome needs a reason");
  return leader_ ? leader_->outcome_so_far(std::move(reason), cause)
                 : Leader(setup_).outcome_so_far(std::move(reason), cause);
}

}  // namespace ringcheck::cells
