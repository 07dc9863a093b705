#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr uint64_t kLeastTimedStates = 1000;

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
  const uint64_t expected = job.note.expected_states;
  if (progress.expected_states || progress.states < kLeastTimedStates || progress.states >= expected)
    return progress.ahead_s;
  const auto states = static_cast<double>(progress.states);
  return std::max(progress.ahead_s, work_done_s(job) / states * (static_cast<double>(expected) - states));
}

}  // namespace ringcheck::fleet
