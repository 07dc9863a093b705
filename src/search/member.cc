#include "search/member.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "search/epoch/follower.h"
#include "search/epoch/leader.h"
#include "search/epoch/ledger_pieces.h"
#include "search/plan/forecast.h"
#include "search/plan/sizing.h"
#include "search/trace/leap.h"

namespace ringcheck {

using search::Activity;
using search::Control;
using search::Epoch;
using search::FrameHeader;
using search::FrameKind;
using search::Lane;
using search::Links;
using search::PeerLane;

namespace {

search::MemberSetup make_setup(std::shared_ptr<const Model> model, MemberConfig config,
                               MemberEnvironment environment) {
  const uint64_t job = search::job_of(config.identity);
  return {std::move(model), std::move(config), environment, job};
}

std::string finding_in(const search::Knowledge& knowledge) {
  const std::optional<search::Ending>& ending = knowledge.ending;
  return ending && ending->trail ? finding_text(ending->trail->kind, ending->levels - 1) : "";
}

}  // namespace

std::string finding_text(ViolationKind kind, uint32_t depth) {
  return fmt::format("a violation ({}) had been found at depth {}", name_of(kind), depth);
}

// Routes messages to their epoch, and decides when this member, as the leader, begins a new one.
class Member::Parts {
 public:
  Parts(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment);

  void assign(const Assignment& newer);
  void receive(MemberId from, const Message& message);
  bool work();
  MemberStatus status() const;
  std::string take_note();

  const search::MemberSetup setup;
  search::Knowledge knowledge{search::Ledger(setup.job)};
  std::unique_ptr<search::Log> log =
      setup.has_log() ? std::make_unique<search::Log>(setup, knowledge) : nullptr;
  search::Statistics statistics;
  search::Follower follower{setup, knowledge, log.get(), statistics};
  std::optional<SearchOutcome> outcome;

 private:
  bool leads() const { return assignment_.leader == setup.config.self; }
  const search::EpochWork* own_work() const;
  bool wants_epoch() const;
  void begin_epoch();
  bool take_control_messages();
  MemberPhase phase() const;
  Activity activity() const;

  Assignment assignment_;
  std::vector<MemberId> listed_;            // Its workers, ascending.
  std::unique_ptr<search::Leader> leader_;  // Of the newest epoch, if this member began it.
  bool regroup_ = false;                    // The assignment has changed since then.
  bool alarm_ = false;
  bool busy_ = false;  // The last work() had more to do.
  search::MemoryRetries retries_;
  Epoch established_;
  uint64_t effective_term_ = 0;
  // It costs more than a narrow level does, so it is made again only once the levels have grown by a share.
  struct Forecast {
    static constexpr uint32_t kShare = 4096;
    uint32_t levels = 0;
    std::optional<StateRange> expected;
    double ahead = 0;
    double widening = 1;
  };
  mutable Forecast forecast_;
  mutable std::vector<uint8_t> walk_;
};

Member::Parts::Parts(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment)
    : setup(make_setup(std::move(model), std::move(config), environment)) {
  if (const std::optional<ViolationKind> kind = setup.model->initial_violation()) {
    knowledge.ledger.record(0, {});
    knowledge.ending = {1, "", search::Trail{*kind, 0, std::vector<uint64_t>(setup.model->state_words())}};
  }
}

void Member::Parts::assign(const Assignment& newer) {
  if (newer.term <= assignment_.term) {
    return;
  }
  ensure(std::ranges::count(newer.members, newer.leader) == 1, "a leader must be one of the members");
  // Letting released members go changes nothing for those that stay.
  const search::EpochWork* current = own_work();
  const std::vector<MemberId> listed = search::listed_in(newer);
  const bool same = leader_ && leads() && newer.leader == assignment_.leader &&
                    newer.suspend == assignment_.suspend &&
                    std::ranges::is_permutation(newer.members, assignment_.members) &&
                    (current != nullptr && current->established() ? std::ranges::includes(listed_, listed)
                                                                  : current != nullptr && listed == listed_);
  statistics.losses_per_worker_s = newer.losses_per_worker_s;
  regroup_ = regroup_ || !same;
  assignment_ = newer;
  listed_ = listed;
}

void Member::Parts::receive(MemberId from, const Message& message) {
  const search::Framer framer{setup.job, setup.config.self};
  const std::optional<FrameHeader> header = framer.open(from, *message);
  if (!header || from == setup.config.self) {
    return;
  }
  // In a new epoch, only its leader speaks first, and on this lane.
  const Epoch epoch = header->epoch();
  if (header->lane == Lane::kControl && epoch.term >= assignment_.term &&
      (follower.links() == nullptr || epoch > follower.links()->epoch())) {
    leader_.reset();
    follower.enter(epoch, from);
  }
  bool taken = false;
  follower.for_each_links([&](Links& links) { taken = links.accept(from, *header, message) || taken; });
  if (!taken && header->kind == FrameKind::kProbe) {
    const bool gone = follower.links() != nullptr && follower.links()->epoch() > epoch;
    setup.environment.network->send(from, framer.refuse(from, *header, gone));
  }
}

// The work of the epoch that this member has begun and planned, or null.
const search::EpochWork* Member::Parts::own_work() const {
  const search::EpochWork* current = follower.epoch_work();
  return leader_ && current != nullptr && current->epoch().links.get() == follower.links() ? current
                                                                                           : nullptr;
}

bool Member::Parts::wants_epoch() const {
  const Links* links = follower.links();
  if (!leads() || knowledge.settled() || (links != nullptr && links->epoch().term > assignment_.term)) {
    return false;
  }
  const search::EpochWork* current = own_work();
  if (alarm_ || (current != nullptr && current->end().paused && !current->suspended())) {
    return true;
  }
  // Partitions that are on their way would be lost, so a change that can wait for them does.
  const auto listed = [&](MemberId participant) { return std::ranges::binary_search(listed_, participant); };
  return regroup_ && (current == nullptr || current->established() ||
                      !std::ranges::all_of(current->epoch().plan.participants, listed));
}

void Member::Parts::begin_epoch() {
  const Epoch last = follower.links() != nullptr ? follower.links()->epoch() : Epoch{};
  leader_.reset();
  follower.enter({assignment_.term, last.term == assignment_.term ? last.count + 1 : 0}, setup.config.self);
  leader_ =
      std::make_unique<search::Leader>(setup, knowledge, statistics.progress, retries_, *follower.links(),
                                       assignment_, established_, follower.last_members());
  regroup_ = alarm_ = false;
}

bool Member::Parts::take_control_messages() {
  bool took = false;
  while (PeerLane* link = follower.links() != nullptr ? follower.links()->ready(Lane::kControl) : nullptr) {
    search::Reader reader(*link->peek());
    Control control{};
    reader(control);
    if (control == Control::kInventory && leader_) {
      leader_->take_inventory(link->peer(), reader.rest());
    } else if (control == Control::kPausing && leader_) {
      leader_->take_pause_notice(link->peer(), reader.rest());
    } else if (control == Control::kAlarm && leader_) {
      alarm_ = true;
    } else if (control == Control::kAskRows) {
      search::send_rows(knowledge.ledger, *link, reader.rest());
    } else if (control == Control::kRows && leader_) {
      leader_->take_rows(link->peer(), reader.rest());
    } else {
      follower.obey(link->peer(), control, reader.rest());
    }
    link->pop();
    took = true;
  }
  return took;
}

bool Member::Parts::work() {
  const uint64_t now_us = setup.now_us();
  const bool searches = activity() == Activity::kBlocked || activity() == Activity::kWaiting;
  statistics.time.charge(busy_ && searches ? Activity::kHost : activity(), now_us);
  follower.for_each_links([&](Links& links) { links.tick(now_us); });
  if (wants_epoch()) {
    begin_epoch();
  }
  bool worked = leader_ && leader_->work();
  worked = take_control_messages() || worked;
  worked = follower.work() || worked;
  if (const search::EpochWork* current = follower.epoch_work();
      current != nullptr && current->established()) {
    established_ = current->epoch().links->epoch();
    effective_term_ = own_work() != nullptr && !regroup_ ? assignment_.term : established_.term;
  }
  if (!outcome && leads() && knowledge.settled()) {
    outcome = knowledge.outcome_of(*knowledge.ending);
  }
  statistics.time.charge(activity(), setup.now_us());
  return busy_ = worked;
}

Activity Member::Parts::activity() const {
  return follower.epoch_work() != nullptr ? follower.epoch_work()->activity() : Activity::kForming;
}

MemberPhase Member::Parts::phase() const {
  const search::EpochWork* current = follower.epoch_work();
  if (outcome) {
    return MemberPhase::kFinished;
  }
  if (leader_ && leader_->wanted_members() > 0 && !regroup_) {
    return MemberPhase::kNeedsRoom;
  }
  if (own_work() != nullptr && !regroup_ && current->suspended()) {
    return MemberPhase::kSuspended;
  }
  if (knowledge.ending) {
    return MemberPhase::kTracing;
  }
  return current != nullptr && current->established() && current->active() ? MemberPhase::kSearching
                                                                           : MemberPhase::kForming;
}

MemberStatus Member::Parts::status() const {
  const uint32_t levels = knowledge.ledger.size();
  const bool traces = knowledge.ending && knowledge.ending->trail;
  if (levels < forecast_.levels || levels - forecast_.levels > levels / Forecast::kShare) {
    const uint64_t last = setup.config.final_progress;
    forecast_ = {levels, search::expected_states(knowledge.ledger, last),
                 search::states_ahead(knowledge.ledger, last),
                 search::widening_ahead(knowledge.ledger, last)};
  }
  // A deep walk is noted once, while its trail is short.
  const bool notes_walk = traces && setup.config.limits.traces && leads();
  if (notes_walk && (walk_.empty() || levels <= search::NotedWalk::kMostLevels))
    walk_ = search::note_of_walk(knowledge, setup.config.identity);
  MemberStatus status{
      .phase = phase(),
      .term = effective_term_,
      .closed_levels = levels,
      .traced_steps = traces ? static_cast<uint32_t>(knowledge.ending->trail->steps.size()) : 0,
      .finding = setup.config.limits.traces ? finding_in(knowledge) : "",
      .fit = knowledge.history.fit,
      .walk = notes_walk ? walk_ : std::vector<uint8_t>(),
      .level = statistics.progress.level,
      .states = knowledge.ledger.states_before(levels).count,
      .width = levels > 0 ? knowledge.ledger[levels - 1].states.count : 0,
      .expected_states = knowledge.ending ? std::nullopt : forecast_.expected,
      .states_per_second = statistics.progress.states_per_second,
      .level_work_s = statistics.progress.level_work_s,
      .is_long = statistics.progress.is_long,
      .memory_bytes = follower.memory_bytes(),
      .disk_bytes = log ? log->bytes() : 0,
      .group_memory_bytes = statistics.progress.memory_bytes,
      .recoveries = knowledge.history.recoveries,
      .failed_checks = knowledge.history.failed_checks,
      .last_trouble = follower.last_trouble(),
      .met_failed_check = follower.met_failed_check(),
      .disk_unsound = follower.disk_unsound(),
      .large = setup.is_large(knowledge)};
  const search::EpochWork* current = follower.epoch_work();
  const uint32_t partitions = current != nullptr ? current->epoch().plan.layout.partitions : 0;
  if (current != nullptr) {
    status.redo_s =
        knowledge.search_us(statistics.progress.saved_level, status.level, current->epoch().plan.members) /
        1e6;
  }
  if (const double ahead = forecast_.ahead; ahead > 0) {
    // The ledger outlasts a rewind.
    const uint64_t again =
        status.states - knowledge.ledger.states_before(std::min(status.level, levels)).count;
    status.ahead_s = (ahead + static_cast<double>(again)) * statistics.progress.least_state_s;
  }
  status.needed_members = std::max(search::needed_members(setup, statistics.progress, partitions),
                                   leader_ ? leader_->wanted_members() : 0);
  status.useful_members =
      std::max(status.needed_members,
               search::useful_members(status.level_work_s * forecast_.widening,
                                      partitions > 0 ? partitions : search::partitions_for(setup, 1)));
  follower.for_each_links([&](const Links& links) { links.add_suspects(status.suspects); });
  std::erase_if(status.suspects, [&](MemberId peer) { return !std::ranges::binary_search(listed_, peer); });
  std::ranges::sort(status.suspects);
  status.suspects.erase(std::ranges::unique(status.suspects).begin(), status.suspects.end());
  if (leader_) {
    status.slow = leader_->slow();
  }
  // A search that is set aside and cannot be saved has only the logs of those that leave.
  const bool is_unsaved = assignment_.suspend && statistics.progress.saved_level < status.level;
  if (outcome || (own_work() != nullptr && !regroup_ && current->secured() && !is_unsaved)) {
    status.released = assignment_.leaving;
  }
  return status;
}

std::string Member::Parts::take_note() {
  const std::string plan_note = leader_ ? leader_->take_note() : "";
  return plan_note.empty() ? std::exchange(statistics.note, {}) : plan_note;
}

Member::Member(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment)
    : parts_(std::make_unique<Parts>(std::move(model), std::move(config), environment)) {}

Member::~Member() = default;

void Member::assign(const Assignment& assignment) { parts_->assign(assignment); }

void Member::receive(MemberId from, const Message& message) { parts_->receive(from, message); }

void Member::link_reset(MemberId peer) {
  parts_->follower.for_each_links([&](Links& links) { links.reset(peer); });
}

bool Member::work() { return parts_->work(); }

std::string Member::take_note() { return parts_->take_note(); }

ActivityTimes Member::time_spent() const { return parts_->statistics.time.spent(); }

const std::string& Member::failed_own_check() const { return parts_->follower.failed_own_check(); }

MemberStatus Member::status() const { return parts_->status(); }

const std::optional<SearchOutcome>& Member::outcome() const { return parts_->outcome; }

SearchOutcome Member::outcome_so_far(std::string reason, Cause cause) const {
  ensure(!reason.empty(), "an incomplete outcome needs a reason");
  const search::Knowledge& knowledge = parts_->knowledge;
  if (const std::string finding = finding_in(knowledge); !finding.empty()) {
    reason += "; " + finding;
  }
  return knowledge.outcome_of({knowledge.ledger.size(), std::move(reason), {}, cause});
}

}  // namespace ringcheck
