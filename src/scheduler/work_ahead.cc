#include "scheduler/work_ahead.h"

#include <cmath>

namespace ringcheck::fleet {
namespace {

constexpr uint64_t kLeastTimedStates = 1000;
// Cells forecast as if each message had as many states, but a ring's first lap has far fewer. So a search
// grows by a power of what they say. Smaller sizes, which can be 180 times off, only choose within these
// powers. See journal/size-estimate.md.
constexpr double kLeastExponent = 1.75;
constexpr double kMostExponent = 2.5;
constexpr double kMostEvenGrowth = 8;
constexpr double kMostGrowth = 100;

}  // namespace

double work_done_s(const JobEntry& job) {
  return static_cast<double>(job.note.activities.us[static_cast<size_t>(Activity::kSearching)]) / 1e6 -
         job.note.lost_work_s;
}

void note_lost_work(JobEntry& job, uint64_t states_before) {
  if (job.progress.states >= states_before) return;
  const double kept = static_cast<double>(job.progress.states) / static_cast<double>(states_before);
  job.note.lost_work_s += (1 - kept) * work_done_s(job);
}

// A search's own forecast is too low until it has a range.
double work_ahead_s(const JobEntry& job) {
  const MemberStatus& progress = job.progress;
  if (progress.expected_states || progress.states < kLeastTimedStates) return progress.ahead_s;
  const double done_s = work_done_s(job);
  const double suggested =
      static_cast<double>(job.note.expected_states) / static_cast<double>(progress.states);
  if (!job.goes_by_cells() || done_s <= 0) return std::max(progress.ahead_s, done_s * (suggested - 1));
  const double even = std::min(1 + progress.ahead_s / done_s, kMostEvenGrowth);
  const double most = std::min(std::pow(even, kMostExponent), kMostGrowth);
  const double growth = std::clamp(suggested, std::pow(even, kLeastExponent), most);
  return std::max(progress.ahead_s, done_s * (growth - 1));
}

}  // namespace ringcheck::fleet
