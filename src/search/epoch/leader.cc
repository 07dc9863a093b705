#include "search/epoch/leader.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "search/epoch/ledger_pieces.h"
#include "search/epoch/speed_test.h"
#include "search/plan/sizing.h"
#include "search/trace/leap.h"

namespace ringcheck::search {
namespace {

// After so many failed checks the logs are no longer used, and after so many the job is given up.
constexpr uint32_t kChecksToStartAfresh = 2;
constexpr uint32_t kChecksToGiveUp = 4;
constexpr double kFullFill = 0.92;
constexpr uint32_t kTriesPerLevel = 4;
constexpr uint64_t kLeastSavedShare =
    32;  // To save less than this part of its memory, no search begins again.

// Members keep their order, and newcomers take the places of those that have gone, so most keep their
// neighbours.
std::vector<MemberId> ordered_like(const std::vector<MemberId>& previous,
                                   const std::vector<MemberId>& members) {
  const std::set<MemberId> present(members.begin(), members.end());
  std::set<MemberId> newcomers = present;
  for (const MemberId member : previous) {
    newcomers.erase(member);
  }
  std::vector<MemberId> ordered;
  for (const MemberId member : previous) {
    if (present.contains(member)) {
      ordered.push_back(member);
    } else if (!newcomers.empty()) {
      ordered.push_back(newcomers.extract(newcomers.begin()).value());
    }
  }
  ordered.insert(ordered.end(), newcomers.begin(), newcomers.end());
  return ordered;
}

}  // namespace

std::vector<MemberId> listed_in(const Assignment& assignment) {
  std::vector<MemberId> listed = assignment.members;
  listed.insert(listed.end(), assignment.leaving.begin(), assignment.leaving.end());
  std::ranges::sort(listed);
  return listed;
}

Leader::Leader(const MemberSetup& setup, Knowledge& knowledge, const GroupProgress& progress,
               MemoryRetries& retries, Links& links, const Assignment& assignment, Epoch established,
               const std::vector<MemberId>& previous)
    : setup_(setup),
      knowledge_(knowledge),
      progress_(progress),
      retries_(retries),
      links_(links),
      established_(established),
      previous_(previous),
      losses_per_worker_s_(assignment.losses_per_worker_s),
      last_try_(assignment.last_try),
      fitted_partitions_(std::min(assignment.fitted_partitions, kMaxPartitions)),
      walk_(assignment.walk.begin(), assignment.walk.end()) {
  std::vector<MemberId>& participants = survey_.participants = ordered_like(previous, assignment.members);
  survey_.members = participants.size();
  survey_.suspend = assignment.suspend;
  survey_.copies = !assignment.suspend || assignment.losses_per_worker_s > 0 || progress.is_long;
  participants.insert(participants.end(), assignment.leaving.begin(), assignment.leaving.end());
  survey_.inventories.resize(participants.size());
  for (uint32_t place = 0; place < participants.size(); ++place) {
    awaited_[participants[place]] = place;
    links_.to(participants[place], Lane::kControl).await(true);
  }
  losses_ = std::ranges::count_if(previous, [&](MemberId member) { return !awaited_.contains(member); });
  // Newcomers are tested if that takes little time beside the move.
  const SearchTuning& tuning = setup.config.tuning;
  const bool test_speed =
      !std::ranges::is_permutation(previous, assignment.members) &&
      progress.move_us(tuning, survey_.members) > 4.0 * static_cast<double>(SpeedTest::duration_us(tuning));
  const std::string survey = encode(
      Control::kSurvey, Survey{listed_in(assignment), established, knowledge_.ledger.size(), test_speed});
  for (const MemberId participant : participants) {
    links_.to(participant, Lane::kControl).send(survey);
  }
}

bool Leader::gave_up(const Inventory& inventory) const {
  return inventory.halted && *inventory.halted >= established_;
}

void Leader::take_inventory(MemberId from, std::string_view bytes) {
  std::optional<Inventory> inventory = decode<Inventory>(bytes);
  const auto place = awaited_.find(from);
  if (!inventory || place == awaited_.end()) {
    return;
  }
  pausing_.erase(from);
  if (inventory->paused) {
    ++paused_[*inventory->paused];
  }
  if (!gave_up(*inventory)) {
    inventory->trouble.reset();
  }
  survey_.inventories[place->second] = std::move(*inventory);
  awaited_.erase(place);
  links_.to(from, Lane::kControl).await(false);
  halt_the_stranded();
}

void Leader::take_pause_notice(MemberId from, std::string_view bytes) {
  if (awaited_.contains(from)) {
    pausing_[from] = decode<PauseNotice>(bytes).value_or(PauseNotice{});
    halt_the_stranded();
  }
}

// A group can pause only if every one of its members is pausing, or has paused, in the same epoch.
void Leader::halt_the_stranded() {
  if (pausing_.size() < awaited_.size()) {
    return;
  }
  std::map<Epoch, uint32_t> present = paused_;
  for (const auto& [member, notice] : pausing_) {
    ++present[notice.epoch];
  }
  for (auto it = pausing_.begin(); it != pausing_.end();) {
    if (present[it->second.epoch] == it->second.group_size) {
      ++it;
    } else {
      links_.to(it->first, Lane::kControl).send(encode(Control::kHalt));
      it = pausing_.erase(it);
    }
  }
}

const Trouble* Leader::trouble_of_kind(TroubleKind kind) const {
  for (const Inventory& inventory : survey_.inventories) {
    if (inventory.trouble && inventory.trouble->kind == kind) {
      return &*inventory.trouble;
    }
  }
  return nullptr;
}

// 0 if the present members will do.
uint32_t Leader::members_to_fit() {
  double used_bytes = 0;
  double held_bytes = 0;
  double budget_bytes = 0;
  uint32_t too_few = 0;
  for (uint32_t place = 0; place < survey_.inventories.size(); ++place) {
    const Inventory& inventory = survey_.inventories[place];
    budget_bytes += place < survey_.members ? static_cast<double>(inventory.budget_bytes) : 0;
    for (const PartitionLoad& load : inventory.loads) {
      held_bytes += static_cast<double>(load.bytes);
      used_bytes += inventory.memory_level ? static_cast<double>(load.bytes) : 0;
    }
    if (inventory.trouble && inventory.trouble->kind == TroubleKind::kOutOfMemory) {
      too_few = std::max(too_few, inventory.group_size);
    }
  }
  // If one member ran out while the others had room, the plan was at fault. The next one evens out memory
  // alone, and the same members try again. A level takes a few tries, since an overflow hides the sizes that
  // the member's partitions would have reached.
  if (setup_.has_log() && survey_.members == too_few && too_few > 1 &&
      held_bytes <= (last_try_ ? kFullFill : kWantedFill) * budget_bytes) {
    if (retries_.members != too_few || progress_.level > retries_.level) {
      retries_.members = too_few;
      retries_.level = progress_.level;
      retries_.tries = 0;
    }
    if (++retries_.tries <= kTriesPerLevel) {
      return 0;
    }
  }
  const bool fits = survey_.members > too_few && used_bytes <= kFullFill * budget_bytes;
  return fits ? 0 : std::max(survey_.members, too_few) + 1;
}

// As few as fill the members evenly. 0 if that would save little.
uint32_t Leader::fewest_partitions() const {
  uint64_t held_bytes = 0;
  uint64_t fixed_bytes = 0;
  uint64_t budget_bytes = 0;
  uint64_t least_bytes = UINT64_MAX;
  uint64_t partitions = 0;
  for (const Inventory& inventory : std::span(survey_.inventories).first(survey_.members)) {
    budget_bytes += inventory.budget_bytes - inventory.program_bytes;
    least_bytes = std::min(least_bytes, inventory.budget_bytes - inventory.program_bytes);
    partitions += inventory.loads.size();
    for (const PartitionLoad& load : inventory.loads) {
      held_bytes += load.bytes;
      fixed_bytes += load.fixed_bytes;
    }
  }
  const uint64_t fewest = budget_bytes / std::max<uint64_t>(least_bytes, 1);
  return 2 * fewest <= partitions && kLeastSavedShare * fixed_bytes > held_bytes ? fewest : 0;
}

// Partitions cannot be split, so a group that has grown much cannot fill its members evenly. A walk needs no
// tables, while the search up to its next waypoint is smaller than the one that has fitted. And each
// partition has a table for every progress that is live, so many partitions can waste the room that is
// lacking.
bool Leader::may_fit_afresh() {
  const bool is_coarse =
      retries_.few_partitions == 0 &&
      std::ranges::any_of(survey_.inventories, [&](const Inventory& inventory) {
        return inventory.layout && 2 * inventory.layout->partitions < partitions_for(setup_, survey_.members);
      });
  const std::optional<Ending>& ending = knowledge_.ending;
  const uint32_t trail_level = ending && ending->trail ? ending->trail->level : 0;
  uint32_t few_partitions = retries_.few_partitions;
  if ((!is_coarse && trail_level == 0 && fitted_partitions_ == 0) ||
      retries_.searched_again_at == trail_level) {
    few_partitions = few_partitions == 0 ? fewest_partitions() : 0;
    if (few_partitions == 0) {
      return false;
    }
  }
  retries_ = {.members = few_partitions > 0 ? survey_.members : 0,
              .searched_again_at = trail_level,
              .few_partitions = few_partitions};
  return true;
}

bool Leader::is_recovery(const EpochPlan& plan) const {
  const auto loses_work = [&](const Inventory& inventory) {
    return gave_up(inventory) || (inventory.memory_level > plan.level && inventory.layout == plan.layout);
  };
  return knowledge_.ledger.size() > 0 &&
         (paused_.empty() || std::ranges::any_of(survey_.inventories, loses_work));
}

std::string Leader::reason_for(const EpochPlan& plan) const {
  if (losses_ > 0) {
    return "a member was lost";
  }
  for (const Inventory& inventory : survey_.inventories) {
    if (inventory.trouble && inventory.trouble->kind != TroubleKind::kDeserted) {
      return inventory.trouble->what;
    }
  }
  if (previous_.empty()) {
    return knowledge_.ledger.size() == 0 ? "the job starts" : "it has a new leader";
  }
  if (plan.participants != previous_) {
    return "its group has changed";
  }
  if (is_recovery(plan)) {
    return "the last epoch broke off";
  }
  return "it evens out time or memory, or has a new assignment";
}

std::string Leader::note_on(const EpochPlan& plan) const {
  uint32_t moved = 0;
  for (uint32_t partition = 0; partition < plan.sources.size(); ++partition) {
    moved += plan.sources[partition] != plan.owners[partition] ? 1 : 0;
  }
  const uint32_t levels = knowledge_.ledger.size();
  return fmt::format(
      "begins an epoch on {} member(s) from level {} (last closed: {}), moving {} of {} partitions: {}",
      plan.members, plan.level, levels == 0 ? "none" : std::to_string(levels - 1), moved,
      plan.layout.partitions, reason_for(plan));
}

void Leader::take_rows(MemberId from, std::string_view bytes) {
  if (std::exchange(asked_, {}) &&
      !search::take_rows(knowledge_.ledger, links_.to(from, Lane::kControl), bytes)) {
    unhelpful_.insert(from);
  }
}

// False if no inventory leaves a gap.
bool Leader::fetch_rows() {
  for (uint32_t place = 0; place < survey_.participants.size(); ++place) {
    const MemberId member = survey_.participants[place];
    if (survey_.inventories[place].news.first_level > knowledge_.ledger.size() &&
        !unhelpful_.contains(member)) {
      ask_for_rows(setup_, knowledge_.ledger, links_.to(member, Lane::kControl), 1);
      asked_ = member;
      return true;
    }
  }
  return false;
}

bool Leader::work() {
  if (!awaited_.empty() || asked_ || planned_ || wanted_members_ > 0 || knowledge_.settled()) {
    return false;
  }
  if (!afresh_ && !fetch_rows()) {
    judge_survey();
  }
  if (afresh_) {
    send_plan(make_plan(setup_, knowledge_, survey_, *afresh_));
  }
  return true;
}

void Leader::judge_survey() {
  // Only now, since this member's own search may have been going on. A member whose ledger is at odds with
  // the leader's will refuse the plan, as a failed check.
  for (const Inventory& inventory : survey_.inventories) {
    knowledge_.learn(inventory.news, setup_.model->state_words());
  }
  if (const std::optional<NotedWalk> noted = decode<NotedWalk>(walk_)) {
    knowledge_.learn(noted->news, setup_.model->state_words());
  }
  if (knowledge_.settled()) {
    return;
  }
  History& history = knowledge_.history;
  const Trouble* failed = trouble_of_kind(TroubleKind::kFailedCheck);
  const bool failed_check = failed != nullptr;
  history.failed_checks += failed_check ? 1 : 0;
  if (const Trouble* refused = trouble_of_kind(TroubleKind::kBadVariant)) {
    knowledge_.ending = {knowledge_.ledger.size(), refused->what, {}, Cause::kBadVariant};
  } else if (failed_check && history.failed_checks >= kChecksToGiveUp) {
    knowledge_.ending = {.levels = knowledge_.ledger.size(),
                         .reason = fmt::format("the search failed its own checks {} times: {}",
                                               history.failed_checks, failed->what),
                         .cause = Cause::kUnsound};
  }
  wanted_members_ = failed_check ? 0 : members_to_fit();
  const bool searches_again = wanted_members_ > 0 && last_try_ && may_fit_afresh();
  if (searches_again) {
    wanted_members_ = 0;
  }
  if (knowledge_.settled() || wanted_members_ > 0) {
    return;
  }
  survey_.partitions =
      last_try_ && retries_.few_partitions > 0 ? retries_.few_partitions : fitted_partitions_;
  survey_.by_memory = retries_.members == survey_.members;
  survey_.distrust_memory = failed_check;
  const double losses_per_us =
      std::max(history.losses_per_us(), losses_per_worker_s_ / 1e6) * survey_.members;
  survey_.harried = losses_per_us * static_cast<double>(setup_.config.tuning.most_lost_us) >= 1;
  afresh_ = searches_again || (failed_check && history.failed_checks >= kChecksToStartAfresh) ||
            trouble_of_kind(TroubleKind::kSearchAgain) != nullptr;
}

void Leader::send_plan(EpochPlan plan) {
  History& history = knowledge_.history;
  const bool suspended = history.suspensions % 2 == 1;
  // An epoch that a new assignment broke off before it had closed a level has cost nothing.
  const auto is_harmed = [](const Inventory& it) {
    return it.lost_peer || (it.trouble && it.trouble->kind != TroubleKind::kDeserted);
  };
  const auto had_plan = [](const Inventory& it) { return it.group_size > 0; };
  const bool harmless = std::ranges::any_of(survey_.inventories, had_plan) &&
                        plan.level + 1 >= knowledge_.ledger.size() &&
                        std::ranges::none_of(survey_.inventories, is_harmed);
  const bool recovers = is_recovery(plan) && !suspended && !harmless;
  const bool short_of_room = trouble_of_kind(TroubleKind::kOutOfMemory) != nullptr || *afresh_;
  history.recoveries += recovers ? 1 : 0;
  history.losses += recovers && !short_of_room ? 1 : 0;
  history.suspensions += suspended != plan.suspending ? 1 : 0;
  plan.regrouped = is_recovery(plan) || plan.participants.size() > plan.members;
  // With one hop, each member may hold a window from every other.
  plan.may_be_direct =
      uint64_t{plan.members} * setup_.config.tuning.window_bytes <= setup_.config.memory_bytes / 16;
  plan.frugal = last_try_ && fitted_partitions_ > 0;
  plan.lends = plan.level == progress_.level && progress_.lends;
  history.most_members = std::max(history.most_members, plan.members);
  const std::string encoded = encode(Control::kPlan, plan);
  const std::vector<double> speeds = relative_speeds(survey_);
  for (uint32_t place = 0; place < survey_.participants.size(); ++place) {
    const News news =
        news_for(setup_, knowledge_, survey_.inventories[place].known_levels, survey_.participants.size());
    links_.to(survey_.participants[place], Lane::kControl).send(encoded, encode(news));
    if (place < survey_.members && speeds[place] < kSlowSpeed) {
      slow_.push_back(survey_.participants[place]);
    }
  }
  note_ = note_on(plan);
  survey_.inventories.clear();
  planned_ = true;
}

}  // namespace ringcheck::search
