// Orders of racing writes multiply, and each gives other rests. But if only threads read a word, the order of
// its writes changes nothing except that word. So each such race is taken in one order, and a scout walks
// from those rests. A way out that names no such word is a way out after every order. Those that it does name
// are taken in each order in the next try. Whatever else happens, all is done again with every race in order.
// A puller with no scout can pass its budget where this does not, so the two number their steps differently.
#include "compiler/pull/puller.h"

namespace ringcheck::compiler {
namespace {

constexpr int kMostTries = 4;

}  // namespace

void Puller::with_fewest_races(const uint64_t* state, int64_t flags, Callback<void> come_to_rest) {
  // A `final`, an `exempt` or a timer may read any word.
  const bool is_done = (flags & kDone) != 0;
  if (scout_ == nullptr || (is_done && !table_.program.finals.empty()) || tape_.has_timers() ||
      watches_duties(table_.program))
    return come_to_rest();
  const size_t own_steps = tape_.steps.size();
  const int64_t budget = tape_.budget;
  backlog_.races.heeded.clear();
  for (int tries = 0;; ++tries) {
    backlog_.races.may_be_left = tries < kMostTries;
    backlog_.races.unheeded.clear();
    come_to_rest();
    if (!std::exchange(backlog_.races.may_be_left, false) || (tape_.flags & Tape::kLeftRace) == 0) return;
    named_words_.clear();
    bool has_ways = tape_.budget >= 0 && tape_.steps.size() == own_steps;
    for (size_t rest = 0; has_ways && !is_done && rest < tape_.rests.size(); ++rest) {
      has_ways = scout_->walks_out(stepper_, tape_.rests.state(rest), named_words_);
    }
    if (has_ways && !backlog_.races.heed(named_words_)) {
      has_scouted_rests_ = tape_.rests.size() != 0;
      return tape_.rests.truncate(0);
    }
    if (!has_ways) tries = kMostTries;
    tape_.steps.truncate(own_steps);
    tape_.rests.truncate(0);
    tape_.starts.truncate(0);
    tape_.budget = budget;
    tape_.open(state, true);
  }
}

}  // namespace ringcheck::compiler
