#include "job/length/length_round.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/wire.h"
#include "job/length/plan.h"
#include "job/parts/sum.h"
#include "job/variant_job.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "report/caveats.h"
#include "report/grounds.h"
#include "shard/shard.h"

namespace ringcheck {
namespace {

using nlohmann::json;

class LengthRound final : public Round {
 public:
  LengthRound(std::shared_ptr<const Program> written, const Bounds& raised,
              std::shared_ptr<const Program> program, const ChainOptions& options, const std::string& note)
      : written_(std::move(written)),
        program_(std::move(program)),
        parts_(options.exhaustive ? Parts() : parts_to_prove(*program_)),
        progress_(
            LengthPlan(*written_, *program_, part_count(), wire::decode<LengthProgress>(note)).progress()) {
    due_ = {.program = program_, .limits = options.limits};
    if (progress_.length) {
      fixed_ = build_program(at_length(*written_, *progress_.length));
      due_.raised = progress_.roomier ? progress_.roomier->raised : raised;
      due_.program =
          std::make_shared<const Program>(with_haste(with_bounds(fixed_, due_.raised), program_->is_hasty));
      if (progress_.roomier && !progress_.roomier->is_broken) {
        due_.limits.max_states = std::min(
            due_.limits.max_states, budget_of(progress_.roomier->raises, progress_.roomier->first_states));
      }
      due_.name = fmt::format("{}={}", length_name(*program_), *progress_.length);
      return;
    }
    due_.refinement = progress_.refinement;
    due_.limits.traces = false;
    due_.name = "every " + length_name(*program_);
    if (part_count() > 1) {
      due_.program = std::make_shared<const Program>(parts_.programs.at(progress_.part));
      due_.part = progress_.part;
      due_.name += fmt::format(", part {} of {}", progress_.part + 1, part_count());
    }
  }

  Ending finish(const SearchOutcome& outcome, double seconds, const ChildControl& control) const override {
    LengthProgress next = progress_;
    // The proof may lack this length's code, so a run that is left out here must keep the round from a
    // `safe`.
    if (next.length && next.held.empty() && outcome.verdict == Verdict::kSafe &&
        has_left_out_runs(*due_.program, outcome.coverage)) {
      next.held = json::parse(make_result(*due_.program, outcome, seconds).json).at("reason");
      next.skipped_lengths = true;
    }
    LengthPlan plan(*written_, *program_, part_count(), next);
    if (const std::optional<RoomierLength> roomier = next_roomier(outcome)) {
      next.roomier = roomier;
      return {.next = wire::encode(next)};
    }
    if (outcome.verdict == Verdict::kSafe) {
      progress_.length ? plan.take_safe_length(fixed_, *due_.program, outcome) : plan.take_proof(outcome);
    } else if (progress_.roomier && !outcome.violation) {
      // A later length may still have a violation. If none has, the whole round is raised.
      plan.take_safe_length(fixed_, with_bounds(fixed_, progress_.roomier->safe_at), progress_.roomier->safe);
    } else if (!progress_.length && is_alarm(outcome)) {
      plan.take_alarm(outcome);
    } else {
      return {for_round(finish_job(*due_.program, outcome, seconds, control))};
    }
    const LengthProgress& now = plan.progress();
    switch (plan.standing()) {
      case LengthPlan::Standing::kProved:
        if (!now.held.empty()) return {with_length(incomplete(now.proof.value(), now.held, seconds), now)};
        // A search of forms alone says nothing of a short length at which a bound was felt.
        return {.result = with_length(proved(now, outcome, seconds, control), now),
                .speaks_for_larger = !waits_at(now.witnessed) && !waits_at(now.unknown),
                .needs = now.needs};
      case LengthPlan::Standing::kUndecided:
        return {.result = with_length(undecided(now, seconds), now),
                .maybe_stuck = now.alarm.value().maybe_stuck};
      default:
        return {.next = wire::encode(now)};
    }
  }

  Result for_round(Result result) const override { return with_length(std::move(result), progress_); }

 private:
  uint32_t part_count() const { return std::max<uint32_t>(parts_.programs.size(), 1); }

  // If the length that is due has to be searched once more.
  std::optional<RoomierLength> next_roomier(const SearchOutcome& outcome) const {
    RoomierLength next = progress_.roomier.value_or(RoomierLength{.first_states = outcome.states});
    if (outcome.violation && !outcome.reason.empty() && progress_.roomier &&
        !std::exchange(next.is_broken, true))
      return next;
    // Once one length has never stopped waiting, the others are left to a round with raised bounds.
    if (!progress_.length || outcome.verdict != Verdict::kSafe || !progress_.needs.empty())
      return std::nullopt;
    Needs needs;
    add_needs(needs, fixed_, *due_.program,
              bounds_json(*due_.program, {outcome.coverage.begin(), outcome.coverage.end()}));
    const std::optional<Bounds> raised =
        needs.empty() ? std::nullopt : raise_bounds(fixed_, due_.raised, needs);
    if (!raised) return std::nullopt;
    return RoomierLength{*raised, next.raises + 1, next.first_states, false, due_.raised, outcome};
  }

  bool waits_at(const std::vector<uint8_t>& points) const {
    return !bounds_json(*program_, {points.begin(), points.end()}).at("waited").empty();
  }

  Result incomplete(SearchOutcome outcome, std::string reason, double seconds) const {
    outcome.verdict = Verdict::kIncomplete;
    outcome.reason = std::move(reason);
    return make_result(*program_, outcome, seconds);
  }

  Result undecided(const LengthProgress& progress, double seconds) const {
    const std::string reason = fmt::format(
        "no proof for every {} was found, though {} up to {} is safe{}; the proof keeps meeting a run that "
        "may "
        "not exist",
        length_name(*program_), progress.skipped_lengths ? "each one tried" : "each one",
        progress.longest_safe, progress.needs.empty() ? "" : " within the default bounds");
    return incomplete(progress.alarm.value(), reason, seconds);
  }

  // Forms stand for runs that may not exist, so a cover counts only once a real run has reached it.
  Result proved(const LengthProgress& progress, const SearchOutcome& last, double seconds,
                const ChildControl& control) const {
    SearchOutcome proof = progress.proof.value();
    proof.workers = std::max(proof.workers, last.workers);
    proof.recoveries = last.recoveries;
    std::vector<uint8_t> witnessed = progress.witnessed;
    const auto is_doubtful = [&](const Points::Goal& goal) {
      return proof.coverage[goal.point] != 0 && witnessed[goal.point] == 0;
    };
    if (std::ranges::any_of(program_->points.goals, is_doubtful)) {
      std::ranges::transform(sample_points_job(program_->variant, proof.depth, control), witnessed,
                             witnessed.begin(), std::bit_or{});
    }
    for (uint32_t point = 0; point < witnessed.size(); ++point) {
      proof.coverage[point] |= witnessed[point];
      if (progress.unknown[point] != 0) proof.unknown_points.push_back(point);
    }
    settle_unknown_points(parts_, proof);
    json result = json::parse(make_result(*program_, proof, seconds).json);
    for (size_t goal = 0; goal < program_->points.goals.size(); ++goal) {
      if (is_doubtful(program_->points.goals[goal])) {
        result["coverage"]["covers"][goal].update({{"reached", false}, {"possible", true}});
      }
    }
    for (const json phrase : progress.assumed) {
      if (std::ranges::count(result.at("assumptions"), phrase) == 0) result["assumptions"].push_back(phrase);
    }
    result["caveats"] = caveats(result);
    return {json_line(result)};
  }

  Result with_length(Result result, const LengthProgress& progress) const {
    json object = json::parse(result.json);
    object["params"] = params_json(*program_);
    object["length"] = {
        {"parameter", length_name(*program_)},
        {"from", std::min(progress.first_length.value_or(INT64_MAX), least_length(*program_))},
        {"searched", progress.length ? json(*progress.length) : json()},
        {"skipped", progress.skipped_lengths || (progress.length && !progress.needs.empty())}};
    // What it says of lower lengths rests on their searches too.
    object["collision_probability"] =
        object.at("collision_probability").get<double>() + collision_probability(progress.fixed_states);
    // An early trace is stored without the rest of its result.
    if (object.at("violation").is_object()) object["violation"]["with"] = due_.name;
    if (!progress.length) object["method"] = object.at("parts") > 1 ? "parts+forms" : "forms";
    result.json = json_line(object);
    return result;
  }

  std::shared_ptr<const Program> written_;
  std::shared_ptr<const Program> program_;
  Program fixed_;  // The length that is due, as written.
  Parts parts_;    // Those that are proved one by one, if any.
  LengthProgress progress_;
};

}  // namespace

std::unique_ptr<Round> length_round(std::shared_ptr<const Program> written, const Bounds& raised,
                                    std::shared_ptr<const Program> program, const ChainOptions& options,
                                    const std::string& note) {
  return std::make_unique<LengthRound>(std::move(written), raised, std::move(program), options, note);
}

}  // namespace ringcheck
