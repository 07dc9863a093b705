#include "hunt/group/runs_member.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/failed_check.h"
#include "base/memory_limit.h"
#include "compiler/profile/counted_levels.h"

namespace ringcheck::hunt {
namespace {

// A failing seed waits for all lower ones, so seeds are short. But each needs a few whole runs, since its
// first only guesses how long a run is.
constexpr uint64_t kUsualWorkOfASeed = 250'000'000;
constexpr uint64_t kMostWorkOfASeed = 8'000'000'000;
constexpr uint64_t kLeastSeeds = 8;
// More runs than this count as further seeds. Few bugs are left after many thousands, however cheap those
// were.
constexpr uint64_t kRunsOfASeed = 64;
constexpr uint64_t kShrinkingSeeds = 4;  // A find is shrunk for the work of so many.

constexpr double kWorkOfASecond = 1e9;
constexpr double kLeastSecondsOfAMember = 4;  // It has to compile first.
constexpr double kMembersOfASecond = 8;  // Most bugs show in the first seeds, so a group grows by and by.
constexpr uint64_t kWaitForMemoryUs = 100'000;
constexpr uint32_t kMostRefusals = 6;  // Of one seed. Then the job does without further runs.
// A lower seed, or the shrinking, may yet give another kind.
constexpr const char* kFinding = "random runs found a violation";
constexpr size_t kMostLetters = 4096;

}  // namespace

RunsMember::RunsMember(std::shared_ptr<const Model> model, MemberConfig config, MemberEnvironment environment)
    : model_(std::move(model)),
      config_(std::move(config)),
      environment_(environment),
      framer_{search::job_of(config_.identity), config_.self},
      work_of_a_seed_(std::clamp<uint64_t>(config_.limits.work_of_runs / kLeastSeeds, 1, kUsualWorkOfASeed)),
      seeds_(config_.limits.work_of_runs, work_of_a_seed_) {}

void RunsMember::assign(const Assignment& assignment) {
  if (assignment.term <= assignment_.term) return;
  if (assignment.leader != assignment_.leader) asks_at_us_ = 0;
  assignment_ = assignment;
  if (const auto closed = wire::decode<Tally>(std::string(assignment.walk.begin(), assignment.walk.end())))
    seeds_.take(*closed);
  seeds_.keep_only(assignment.members);
  most_members_ = std::max<uint32_t>(most_members_, assignment.members.size());
}

void RunsMember::receive(MemberId from, const Message& message) {
  if (letters_.size() == kMostLetters || !framer_.open(from, *message)) return;
  if (auto letter = wire::decode<Letter>(std::string_view(*message).substr(sizeof(search::FrameHeader))))
    letters_.emplace_back(from, *std::move(letter));
}

void RunsMember::send(MemberId to, Letter letter) {
  letter.closed = seeds_.closed();
  environment_.network->send(
      to, framer_.seal(to, {}, std::string(sizeof(search::FrameHeader), 0) + wire::encode(letter)));
}

void RunsMember::take_letters() {
  for (const auto& [from, letter] : std::exchange(letters_, {})) {
    seeds_.take(letter.closed);
    if (letter.is_answer) {
      if (!leads() && !seed_ && letter.after == last_.end) begin(letter.seed);
    } else if (leads() && std::ranges::count(assignment_.members, from) != 0) {
      seeds_.take(letter.last);
      send(from, {.seed = seeds_.deal(from), .after = letter.last.end, .is_answer = true});
    }
  }
}

void RunsMember::begin(std::optional<uint64_t> seed) {
  seed_ = seed;
  shrinks_ = leads();
  simulator_.reset();
}

// Seed 0 is a small search, since an estimate can be far too high. A hunt with another allowance has other
// runs. Gives the tally once the seed has ended.
std::optional<Tally> RunsMember::advance() {
  const Model& model = model_->for_runs();
  Tally tally{.first = seed_.value(), .end = *seed_ + 1, .ends_hunt = true};
  try {
    const Refusable refusable;
    if (model.initial_violation()) return tally;
    if (tally.first == 0) {
      tally.ends_hunt = count_levels(model, {.work = work_of_a_seed_}).is_whole;
      return tally;
    }
    if (!simulator_) {
      simulator_.emplace(model, RunOptions{.seed = walking::mix(config_.limits.work_of_runs, tally.first),
                                           .max_steps = config_.limits.depth_limit(),
                                           .work = std::min(config_.limits.work_of_runs, kMostWorkOfASeed),
                                           .ample_work = work_of_a_seed_,
                                           .shrinking_work = kShrinkingSeeds * work_of_a_seed_});
    }
    const uint64_t before = simulator_->work_done();
    const bool goes_on = simulator_->work() && (shrinks_ || !simulator_->is_shrinking());
    own_work_ += simulator_->work_done() - before;
    if (goes_on) return {};
  } catch (const std::bad_alloc&) {
    // Searches make room for what was refused, and the seed then comes to the same.
    simulator_.reset();
    waits_until_us_ = environment_.clock->now_us() + (kWaitForMemoryUs << refusals_);
    return ++refusals_ < kMostRefusals ? std::nullopt : std::optional(tally);
  } catch (const InputError&) {
    return tally;  // A step passes a limit of the language. The search will say so, if it gets that far.
  } catch (const FailedCheck& error) {
    failed_own_check_ = error.what();
    return tally;
  }
  SearchOutcome made = simulator_->so_far().outcome;
  if (made.violation && shrinks_ && (!found_ || tally.first < found_->first))
    found_ = {tally.first, *made.violation};
  return Tally{.first = tally.first,
               .end = tally.end,
               .work = std::max(simulator_->work_done(),
                                simulator_->counts().started * work_of_a_seed_ / kRunsOfASeed),
               .runs = simulator_->counts().started,
               .coverage = std::move(made.coverage),
               .fails = made.violation.has_value()};
}

void RunsMember::lead() {
  const std::optional<uint64_t> failing = seeds_.lowest_failing();
  const bool is_shrunk = failing && found_ && found_->first == failing;
  if (seeds_.has_ended() || (is_shrunk && failing == seeds_.closed().end)) {
    outcome_ = outcome_so_far("the random runs have ended", Cause::kStopPoint);
  } else if (!seed_ || *seed_ < seeds_.closed().end || (failing && *seed_ > *failing)) {
    begin(failing && !is_shrunk ? failing : seeds_.deal(config_.self));
  }
}

bool RunsMember::work() {
  const bool takes_part = std::ranges::count(assignment_.members, config_.self) != 0 && !assignment_.suspend;
  const uint64_t now_us = environment_.clock->now_us();
  time_.charge(seed_ ? Activity::kHost : Activity::kWaiting, now_us);
  if (!takes_part || outcome_) return false;
  take_letters();
  if (leads()) {
    lead();
  } else if (!seed_ && now_us >= asks_at_us_) {
    send(assignment_.leader, {.last = last_});
    asks_at_us_ = now_us + config_.tuning.probe_after_us;
  }
  if (!seed_ || outcome_ || now_us < waits_until_us_) return false;
  if (std::optional<Tally> tally = advance()) {
    last_ = *std::move(tally);
    refusals_ = 0;
    seeds_.take(last_);
    begin({});
    asks_at_us_ = 0;
  }
  time_.charge(Activity::kSearching, environment_.clock->now_us());
  return true;
}

bool RunsMember::has_find() const {
  return !seeds_.has_ended() && (seeds_.lowest_failing() || (simulator_ && simulator_->is_shrinking()));
}

// Members come and go without a stop, and a closed seed counts as a level.
MemberStatus RunsMember::status() const {
  const Tally& closed = seeds_.closed();
  MemberStatus status;
  status.phase = outcome_                ? MemberPhase::kFinished
                 : assignment_.suspend   ? MemberPhase::kSuspended
                 : assignment_.term == 0 ? MemberPhase::kForming
                                         : MemberPhase::kSearching;
  status.term = assignment_.term;
  status.by = SearchBy::kRuns;
  status.level = status.closed_levels = closed.end;
  status.width = 1;
  status.runs = closed.runs;
  status.large = own_work_ > work_before_optimising(*model_);
  status.ahead_s = static_cast<double>(seeds_.work_left()) / kWorkOfASecond;
  status.useful_members = 1 + static_cast<uint32_t>(std::min(
                                  status.ahead_s / kLeastSecondsOfAMember,
                                  static_cast<double>(closed.work) / kWorkOfASecond * kMembersOfASecond));
  status.released = assignment_.leaving;
  if (has_find()) status.finding = kFinding;
  if (leads()) {
    const std::string bytes = wire::encode(closed);
    status.walk.assign(bytes.begin(), bytes.end());
  }
  return status;
}

// A hunt that is cut short gives the find that it has in hand, however long its path still is.
SearchOutcome RunsMember::outcome_so_far(std::string reason, Cause cause) const {
  SearchOutcome outcome{.cause = cause,
                        .reason = std::move(reason),
                        .coverage = seeds_.closed().coverage,
                        .runs = seeds_.closed().runs,
                        .workers = most_members_};
  if (seeds_.has_ended()) return outcome;
  if (found_) {
    outcome.violation = found_->second;
  } else if (simulator_) {
    outcome.violation = simulator_->so_far().outcome.violation;
  }
  if (outcome.violation) {
    outcome.verdict = Verdict::kViolation;
    outcome.violation->is_of_runs = true;
  } else if (has_find()) {
    outcome.reason += std::string("; ") + kFinding;
  }
  return outcome;
}

}  // namespace ringcheck::hunt
