#include "job/lone_search.h"

#include <array>
#include <new>
#include <utility>

#include "base/error.h"

namespace ringcheck {
namespace {

constexpr size_t kSliceStates = 4096;

}  // namespace

LoneSearch::LoneSearch(std::shared_ptr<const Model> model)
    : model_(std::move(model)), shard_(model_, {}, {}) {
  if (model_->initial_violation()) standing_ = Standing::kUnproved;
  shard_.set_routes(std::array{kRouteHere});
  shard_.expander().begin_levels(false);
  shard_.seed();
}

void LoneSearch::work() {
  if (shard_.unexpanded() > 0) shard_.expand(kSliceStates);
  if (shard_.out_of_memory()) throw std::bad_alloc();
  const LevelSummary summary = shard_.summary();
  open_work_ = summary.work;
  const std::optional<Suspect>& suspect = shard_.expander().suspect();
  if (summary.least_finding || (suspect && suspect->stuck)) {
    standing_ = Standing::kUnproved;
  } else if (summary.given_up || suspect) {
    standing_ = Standing::kUndecided;
  } else if (shard_.unexpanded() == 0 && !shard_.settle() && !shard_.out_of_memory()) {
    close_level();
  }
}

void LoneSearch::close_level() {
  const LevelSummary summary = shard_.summary();
  ensure(summary.expanded.count == (level_widths_.empty() ? 0 : level_widths_.back()),
         "a level is expanded in full");
  closed_work_ += std::exchange(open_work_, 0);
  transitions_ += summary.transitions;
  shard_.advance();
  if (summary.found.count == 0) {
    Tally audited;
    for (Shard::Cursor at; shard_.audit(0, at, audited);) {
    }
    ensure(audited == visited_ && !level_widths_.empty(), "the visited set holds the states of all levels");
    standing_ = Standing::kSafe;
    return;
  }
  visited_ += summary.found;
  level_widths_.push_back(summary.found.count);
  shard_.retire(summary.min_progress);
}

SearchOutcome LoneSearch::outcome() {
  ensure(standing_ == Standing::kSafe, "only a search that has ended is safe");
  const std::span<const uint8_t> coverage = shard_.expander().coverage();
  SearchOutcome outcome{.verdict = Verdict::kSafe,
                        .states = visited_.count,
                        .depth = static_cast<uint32_t>(level_widths_.size() - 1),
                        .digest = visited_.digest,
                        .transitions = transitions_,
                        .coverage = {coverage.begin(), coverage.end()},
                        .collision_probability = collision_probability(visited_.count),
                        .fingerprint_bits = kFingerprintBits,
                        .workers = 1};
  outcome.level_widths = level_widths_;
  return outcome;
}

}  // namespace ringcheck
