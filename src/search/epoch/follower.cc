#include "search/epoch/follower.h"

#include <algorithm>

#include "search/epoch/ledger_pieces.h"

namespace ringcheck::search {
namespace {

// A speed measured over less time is noise.
constexpr uint64_t kLeastMeasuredUs = 2'000;
// Damage to the overflow or to waypoints is a fault like any other. Only if it keeps the search from its next
// level this often does it count as a failed check, which bounds the tries.
constexpr uint32_t kDamagesPerLevel = 3;

}  // namespace

void Follower::enter(Epoch epoch, MemberId leader) {
  links_ = std::make_shared<Links>(epoch, Framer{setup_.job, setup_.config.self}, *setup_.environment.network,
                                   setup_.config.tuning);
  leader_ = leader;
  survey_.reset();
  planned_.reset();
  answered_ = false;
  if (speed_test_.per_second() == 0) {
    speed_test_ = {};
  }
}

void Follower::obey(MemberId from, Control control, std::string_view bytes) {
  if (from != leader_) {
    return;
  }
  if (control == Control::kSurvey) {
    take_survey(decode<Survey>(bytes).value_or(Survey{}));
  } else if (control == Control::kHalt) {
    halt();
  } else if (control == Control::kPlan && answered_) {
    take_plan(bytes);
  } else if (control == Control::kRows && planned_) {
    planned_->lacks_rows = false;
    if (take_rows(knowledge_.ledger, links_->to(leader_, Lane::kControl), bytes)) {
      ask_if_rows_lack();
    }
  }
}

void Follower::take_survey(Survey survey) {
  if (work_) {
    const auto listed = [&](MemberId member) { return std::ranges::binary_search(survey.listed, member); };
    const bool all_entered = work_->established() || work_->epoch().links->epoch() == survey.established;
    if (all_entered && std::ranges::all_of(last_members_, listed)) {
      work_->ask_pause();
      if (work_->active()) {
        const PauseNotice notice{work_->epoch().links->epoch(), work_->epoch().plan.members};
        links_->to(leader_, Lane::kControl).send(encode(Control::kPausing, notice));
      }
    } else {
      halt();
    }
  }
  survey_ = std::move(survey);
}

void Follower::halt() {
  if (!work_) {
    return;
  }
  const EpochView& epoch = work_->epoch();
  const std::optional<Trouble>& trouble = work_->end().trouble;
  note_loads();
  if (work_->active() || trouble) {
    last_.halted = epoch.links->epoch();
  } else if (epoch.searches()) {
    return;
  }
  // After any other trouble, its memory is not to be trusted.
  const bool sound = !trouble || trouble->kind == TroubleKind::kDeserted ||
                     trouble->kind == TroubleKind::kDamagedLog ||
                     (trouble->kind == TroubleKind::kOutOfMemory && share_ && share_->shard.out_of_memory());
  work_.reset();
  taking_back_ = share_ && sound && share_->resumable;
  if (taking_back_) {
    take_back_some();
  } else {
    share_.reset();
  }
}

// If the disk fails it after the inventory, the plan meets a missing piece.
void Follower::take_back_some() {
  try {
    taking_back_ = share_->shard.abandon_level(setup_.config.tuning.slice_states / 4 + 1);
  } catch (const ScratchError&) {
    taking_back_ = false;
    share_.reset();
  } catch (const FailedCheck& error) {
    failed_own_check_ = error.what();
    taking_back_ = false;
    share_.reset();
  }
}

void Follower::give_up(Trouble trouble) {
  const bool damaged = trouble.kind == TroubleKind::kDamagedOverflow || (work_ && work_->end().lost_waypoint);
  const std::optional<Ending>& ending = knowledge_.ending;
  const size_t walked = ending && ending->trail ? ending->trail->steps.size() : 0;
  if (damaged && ++damages_[knowledge_.ledger.size() + walked] > kDamagesPerLevel) {
    trouble.kind = TroubleKind::kFailedCheck;
    disk_unsound_ = true;
  }
  if (trouble.kind == TroubleKind::kFailedOwnCheck) {
    trouble.kind = TroubleKind::kFailedCheck;
    failed_own_check_ = trouble.what;
  }
  last_trouble_ = trouble.what;
  met_failed_check_ = trouble.kind == TroubleKind::kFailedCheck;
  last_.trouble = std::move(trouble);
  halt();
  if (!survey_) {
    links_->to(leader_, Lane::kControl).send(encode(Control::kAlarm));
  }
}

void Follower::note_loads() {
  const EpochView& epoch = work_->epoch();
  WorkMeter& meter = statistics_.meter;
  last_.layout = epoch.plan.layout;
  last_.loads.clear();
  // If the epoch broke off while partitions moved, they are not yet where its plan put them.
  for (const uint32_t partition : share_ ? share_->partitions : epoch.owned) {
    last_.loads.push_back(share_ ? PartitionLoad{partition, share_->shard.memory_bytes(partition),
                                                 share_->shard.fixed_bytes(partition)}
                                 : PartitionLoad{partition});
  }
  if (work_->established() && meter.work > 0 && meter.busy_us >= kLeastMeasuredUs) {
    // An epoch may last one short level, whose noise must not outweigh what was known.
    const uint64_t known_us = meter.work_per_second > 0 ? SpeedTest::duration_us(setup_.config.tuning) : 0;
    meter.work_per_second = std::max<uint64_t>(
        (meter.work * 1'000'000 + meter.work_per_second * known_us) / (meter.busy_us + known_us), 1);
  }
}

void Follower::send_inventory() {
  if (work_ && work_->epoch().searches()) {
    last_.paused = work_->epoch().links->epoch();
    note_loads();
  }
  Inventory inventory = last_;
  inventory.news = news_for(setup_, knowledge_, survey_->known_levels, survey_->listed.size());
  inventory.known_levels = knowledge_.ledger.size();
  inventory.group_size = last_members_.size();
  inventory.lost_peer = !std::ranges::all_of(
      last_members_, [&](MemberId member) { return std::ranges::binary_search(survey_->listed, member); });
  if (share_ && share_->resumable) {
    inventory.memory_level = share_->level;
    inventory.memory_origin = share_->origin;
    inventory.in_memory = share_->partitions;
  }
  inventory.domain = setup_.config.domain;
  inventory.budget_bytes = setup_.capacity_bytes();
  inventory.program_bytes = setup_.config.program_bytes;
  inventory.work_per_second = statistics_.meter.work_per_second;
  inventory.tests_per_second = speed_test_.per_second();
  if (log_ != nullptr) {
    inventory.log_layout = log_->layout();
    inventory.checkpoints = log_->checkpoints();
    inventory.is_log_crowded = log_->is_crowded();
  }
  links_->to(leader_, Lane::kControl).send(encode(Control::kInventory, inventory));
  survey_.reset();
  answered_ = true;
}

void Follower::take_plan(std::string_view bytes) {
  Planned& planned = planned_.emplace(Planned{});
  Reader reader(bytes);
  reader(planned.plan, planned.news);
  planned.readable = reader.ok();
  answered_ = false;
  ask_if_rows_lack();
}

void Follower::ask_if_rows_lack() {
  planned_->lacks_rows =
      planned_->news.first_level > knowledge_.ledger.size() && !planned_->news.rows.empty();
  if (planned_->lacks_rows) {
    ask_for_rows(setup_, knowledge_.ledger, links_->to(leader_, Lane::kControl),
                 planned_->plan.participants.size());
  }
}

void Follower::begin_plan(Planned planned) {
  EpochPlan& plan = planned.plan;
  if (std::exchange(taking_back_, false)) {
    share_.reset();
  }
  work_.reset();
  last_ = {};
  const size_t state_words = setup_.model->state_words();
  const bool sound = planned.readable && plan.is_sound() && knowledge_.learn(planned.news, state_words) &&
                     std::ranges::count(plan.participants, setup_.config.self) == 1 &&
                     (plan.level == 0 || plan.level < knowledge_.ledger.size());
  if (!sound) {
    share_.reset();
    last_.halted = links_->epoch();
    give_up({TroubleKind::kFailedCheck, "the leader's plan or ledger is at odds with this member's"});
    return;
  }
  last_members_.assign(plan.participants.begin(), plan.participants.begin() + plan.members);
  work_ = std::make_unique<EpochWork>(setup_, links_, std::move(plan), knowledge_, log_, share_, statistics_);
}

bool Follower::work() {
  bool worked = taking_back_;
  if (taking_back_) {
    take_back_some();
  }
  if (planned_ && !planned_->lacks_rows && !(taking_back_ && uses_share(planned_->plan, *share_))) {
    begin_plan(*std::exchange(planned_, {}));
    worked = true;
  }
  worked = (work_ && work_->work()) || worked;
  if (work_ && work_->end().trouble) {
    give_up(*work_->end().trouble);
    worked = true;
  }
  if (survey_ && !(work_ && work_->active())) {
    if (!survey_->test_speed || !speed_test_.work(setup_)) {
      send_inventory();
    }
    worked = true;
  }
  return worked;
}

}  // namespace ringcheck::search
