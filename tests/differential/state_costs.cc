// state_costs FILE [NAME=VALUE...]: what a state of the variant's proof costs, early and late in the job, as
// one line of JSON. It takes a few seconds at any size. A narrow beam runs through the job, and a short
// breadth-first search from two of its levels is timed, so that caches fare as they would there. Such a beam
// seldom fills a window, so a second one keeps the fullest states, and its work is counted.
#include <fmt/format.h>
#include <xxhash.h>

#include <ctime>
#include <map>
#include <unordered_set>

#include "compiler/compile.h"
#include "compiler/marks/weighing.h"
#include "compiler/profile/fullness.h"
#include "job/pilot.h"
#include "job/widths.h"
#include "language/frontend.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

constexpr size_t kBeamWidth = 3;  // For each number of faults left.
constexpr size_t kMostKeptLevels = 32;
constexpr double kSecondsOfBeam = 1;
constexpr double kSecondsOfSample = 0.25;
constexpr size_t kBatch = 64;
constexpr size_t kLevelsOfFullBeam = 400;
constexpr uint64_t kWorkOfFullBeam = 2'000'000'000;

using Words = std::vector<uint64_t>;
using Hashes = std::unordered_set<uint64_t>;

double seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Sampler {
 public:
  Sampler(const Model& model, EndId ends) : model_(model), words_(model.state_words()), ends_(ends) {
    std::iota(ends_.begin(), ends_.end(), 0);
  }

  // Levels at even distances.
  std::vector<Words> run_beam() {
    std::vector<Words> kept;
    Words level(model_.initial_state().begin(), model_.initial_state().end());
    const double end = seconds() + kSecondsOfBeam;
    for (size_t depth = 0, stride = 1; !level.empty() && seconds() < end; ++depth) {
      if (depth % stride == 0) kept.push_back(level);
      if (kept.size() == kMostKeptLevels) {
        for (size_t at = 1; 2 * at < kept.size(); ++at) kept[at].swap(kept[2 * at]);
        kept.resize(kMostKeptLevels / 2);
        stride *= 2;
      }
      level = narrowed(new_successors(level, true), false);
    }
    return kept;
  }

  // The first third of the time only warms the caches. A search that ends begins again.
  double nanoseconds_from(const Words& level) {
    expander_ = model_.expander();
    const double start = seconds();
    double warm = start;
    size_t states = 0;
    Words queue;
    for (size_t next = 0; states == 0 || seconds() < start + kSecondsOfSample;) {
      if (seconds() < start + kSecondsOfSample / 3) std::tie(warm, states) = std::pair(seconds(), 0);
      if (next == queue.size()) std::tie(queue, next, seen_) = std::tuple(level, 0, Hashes());
      const size_t count = std::min(queue.size() - next, kBatch * words_);
      const Words found = new_successors({&queue[next], count}, false);
      queue.insert(queue.end(), found.begin(), found.end());
      next += count;
      states += count / words_;
    }
    return 1e9 * (seconds() - warm) / static_cast<double>(states);
  }

  // The mean of a state, in the dearest level.
  uint64_t work_with_full_queues() {
    expander_ = model_.expander();
    seen_.clear();
    work_ = 0;
    uint64_t most = 0;
    Words level(model_.initial_state().begin(), model_.initial_state().end());
    for (size_t depth = 0; depth < kLevelsOfFullBeam && !level.empty() && work_ < kWorkOfFullBeam; ++depth) {
      const uint64_t before = work_;
      const Words found = new_successors(level, false);
      most = std::max(most, (work_ - before) * words_ / level.size());
      level = narrowed(found, true);
    }
    return most;
  }
  bool is_over_budget() const { return expander_->coverage()[Points::kOverBudget] != 0; }

 private:
  uint64_t hash_of(const uint64_t* state) const { return XXH3_64bits(state, words_ * sizeof(uint64_t)); }

  Words new_successors(std::span<const uint64_t> states, bool only_steps) {
    Words found;
    finish_batch(*expander_, only_steps ? expander_->take_steps(states) : expander_->expand(states),
                 [&](const Expansion& part) {
                   work_ += part.work;
                   for (auto at = part.records.begin(); at != part.records.end(); at += words_)
                     if (seen_.insert(hash_of(&*at)).second) found.insert(found.end(), at, at + words_);
                 });
    return found;
  }

  // Most successors spend a fault, so each number of faults left has places of its own.
  Words narrowed(const Words& states, bool keeps_fullest) const {
    std::map<uint64_t, std::map<std::pair<int64_t, uint64_t>, const uint64_t*>> by_faults;
    for (size_t at = 0; at < states.size(); at += words_) {
      uint64_t faults = 0;
      for (const BitField& field : model_.fault_fields())
        faults += (states[at + field.word] >> field.shift) % (uint64_t{1} << field.bits);
      auto& least = by_faults[faults];
      const int64_t held = keeps_fullest ? entries_in(model_.for_runs(), &states[at], ends_).sum : 0;
      least[{-held, hash_of(&states[at])}] = &states[at];
      if (least.size() > kBeamWidth) least.erase(std::prev(least.end()));
    }
    Words level;
    for (const auto& [faults, least] : by_faults)
      for (const auto& [hash, state] : least) level.insert(level.end(), state, state + words_);
    return level;
  }

  const Model& model_;
  const size_t words_;
  std::vector<EndId> ends_;
  std::unique_ptr<Expander> expander_ = model_.expander();
  Hashes seen_;
  uint64_t work_ = 0;
};

// As a job's plan would make it after its opening.
std::shared_ptr<const Model> proof_of(const Program& written) {
  Search proof{.raised = fly_pilot(written, {}).needed, .compile = {for_proof(kHopeful)}};
  proof.program = std::make_shared<const Program>(with_bounds(written, proof.raised));
  if (Plan(*proof.program, proof.compile.reductions).reductions.applies(Reduction::kMarks))
    weigh_marks(*proof.program, proof.compile.reductions).apply_to(proof.compile);
  Widths widths;
  widths.shape(proof);
  if (widths.is_guess_for(proof)) widths.measure(proof, UINT64_MAX, Errands());
  widths.shape(proof);
  return compile(*proof.program, proof.compile);
}

}  // namespace
}  // namespace ringcheck

int main(int count, char** words) {
  using namespace ringcheck;
  const std::vector<std::string> arguments(words + 1, words + count);
  std::map<std::string, std::string> defines;
  for (const std::string& define : std::span(arguments).subspan(1))
    defines[define.substr(0, define.find('='))] = define.substr(define.find('=') + 1);
  const Program program = build_program(load_variant(arguments[0], defines));
  const auto model = proof_of(program);
  model->optimise();
  const double prepared = seconds();
  Sampler sampler(*model, program.ends());
  const std::vector<Words> levels = sampler.run_beam();
  const double early = sampler.nanoseconds_from(levels[levels.size() / 8]);
  const double late = sampler.nanoseconds_from(levels[levels.size() / 2]);
  const uint64_t full = sampler.work_with_full_queues();
  fmt::print(R"({{"bytes": {}, "seconds_to_prepare": {:.2f}, "early_ns": {:.0f}, "late_ns": {:.0f}, )"
             R"("full_work": {}, "over_budget": {}}})"
             "\n",
             model->state_words() * sizeof(uint64_t), prepared, early, late, full, sampler.is_over_budget());
}
