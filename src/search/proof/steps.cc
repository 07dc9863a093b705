#include "search/proof/steps.h"

#include <algorithm>

#include "base/error.h"
#include "base/failed_check.h"
#include "shard/store/level_states.h"

namespace ringcheck::search {
namespace {

constexpr size_t kStatesPerBatch = 256;
constexpr size_t kWordsPerBatch = 2 << 10;  // More successors would push the tape out of the cache.
constexpr uint64_t kWorkPerSuccessorWord = 8;
constexpr uint64_t kWorkPerProbe = 64;  // Of a table, for each successor.

}  // namespace

Steps::Steps(const MemberSetup& setup)
    : words(setup.model->state_words()),
      batch_words(words *
                  std::clamp<size_t>(kWordsPerBatch / words, 1,
                                     std::min<size_t>(kStatesPerBatch, setup.config.tuning.slice_states))),
      fingerprinter(words, setup.model->progress_fields()),
      model_(*setup.model),
      limits_(setup.config.limits),
      expander_(setup.model->expander()) {}

std::span<const uint64_t> Steps::successors_of(std::span<const uint64_t> records) {
  try {
    const Refusable refusable;
    last_ = is_midway() ? expander_->resume() : expander_->expand(records);
  } catch (const InputError& error) {
    throw Setback{Setback::kAlarm, error.what()};
  }
  add_coverage(expander_->coverage(), coverage_);
  // A wait comes first, since it may be the cause of what else the batch shows.
  if (std::vector<uint32_t> stops = stops_in(limits_, coverage_); !stops.empty())
    throw Setback{Setback::kAlarm, "it reached a point to stop at", std::move(stops)};
  if (!last_.findings.empty()) throw Setback{Setback::kAlarm, "it met a violation"};
  if (expander_->suspect()) throw Setback{Setback::kAlarm, "a state may be stuck"};
  expanded += is_midway() ? 0 : records.size() / words;
  work += last_.work + kWorkPerSuccessorWord * last_.records.size() +
          kWorkPerProbe * last_.records.size() / words;
  return last_.records;
}

void Steps::abandon_batch() {
  if (std::exchange(last_, {}).unfinished) expander_ = model_.expander();
}

void Steps::check_successors() const {
  check_own_work(sum_of(last_.records) == last_.sum, "a successor changed in memory");
}

void Steps::check(std::span<const uint64_t> records, const Tally& tally) const {
  check_own_work(fingerprinter.tally(records) == tally, shard::kChangedState);
}

uint64_t Steps::faults_of(const uint64_t* state) const {
  uint64_t sum = 0;
  uint32_t mix = 0;
  for (const BitField& field : model_.fault_fields()) {
    sum += read_field(field, state);
    mix = mix << 8 ^ read_field(field, state);
  }
  return sum << 32 | mix;
}

}  // namespace ringcheck::search
