#include "job/parts/parts_round.h"

#include <fmt/core.h>

#include "base/wire.h"
#include "job/parts/sum.h"
#include "job/variant_job.h"

namespace ringcheck {
namespace {

struct PartsProgress {
  enum Phase : uint8_t { kShort, kParts, kWhole };
  Phase phase = kShort;
  uint32_t part = 0;
  std::optional<SearchOutcome> proof;  // Of the parts before `part`.
  std::vector<uint32_t> aborting;      // Those of them that can abort.
};

class PartsRound final : public Round {
 public:
  PartsRound(std::shared_ptr<const Program> program, const ChainOptions& options, const std::string& note,
             uint64_t states_before_parts)
      : program_(std::move(program)), progress_(wire::decode<PartsProgress>(note).value_or(PartsProgress())) {
    if (!options.exhaustive && options.limits.max_states > states_before_parts &&
        progress_.phase != PartsProgress::kWhole) {
      parts_ = independent_parts(*program_);
    }
    due_ = {.program = program_, .limits = options.limits};
    if (parts_.programs.empty()) {
      progress_.phase = PartsProgress::kWhole;
    } else if (progress_.phase == PartsProgress::kShort) {
      due_.limits.max_states = states_before_parts;
    } else {
      due_.program = std::make_shared<const Program>(parts_.programs.at(progress_.part));
      due_.part = progress_.part;
      due_.limits.max_states -= progress_.proof ? progress_.proof->states : 0;
      due_.limits.traces = false;
      due_.name = fmt::format("part {} of {}", progress_.part + 1, parts_.programs.size());
    }
  }

  Ending finish(const SearchOutcome& outcome, double seconds, const ChildControl& control) const override {
    if (progress_.phase == PartsProgress::kParts) return finish_part(outcome, seconds);
    const bool was_cut = progress_.phase == PartsProgress::kShort && !outcome.reason.empty() &&
                         outcome.states > due_.limits.max_states;
    if (!was_cut) return {finish_job(*program_, outcome, seconds, control)};
    // If random runs have found a violation, only the whole search can give the shortest.
    return go_on({outcome.violation ? PartsProgress::kWhole : PartsProgress::kParts});
  }

 private:
  // The whole may meet a violation in one part long before another part has outgrown the room.
  static Ending go_on(const PartsProgress& progress) {
    const bool is_part = progress.phase == PartsProgress::kParts;
    return {.next = wire::encode(progress),
            .next_if_too_large = is_part ? wire::encode(PartsProgress{PartsProgress::kWhole}) : ""};
  }

  Ending finish_part(const SearchOutcome& outcome, double seconds) const {
    if (outcome.verdict != Verdict::kSafe || outcome.states > due_.limits.max_states)
      return go_on({PartsProgress::kWhole});
    PartsProgress next = progress_;
    add_part(next.proof, outcome);
    if (outcome.coverage[Points::kAborted] != 0) next.aborting.push_back(next.part);
    if (++next.part < parts_.programs.size()) return go_on(next);
    SearchOutcome& proof = next.proof.value();
    if (proof.coverage[Points::kDone] != 0 && !finish_together(parts_, next.aborting))
      return go_on({PartsProgress::kWhole});
    settle_unknown_points(parts_, proof);
    return {make_result(*program_, proof, seconds)};
  }

  std::shared_ptr<const Program> program_;
  PartsProgress progress_;
  Parts parts_;
};

}  // namespace

std::unique_ptr<Round> parts_round(std::shared_ptr<const Program> program, const ChainOptions& options,
                                   const std::string& note, uint64_t states_before_parts) {
  return std::make_unique<PartsRound>(std::move(program), options, note, states_before_parts);
}

}  // namespace ringcheck
