#include "scheduler/headway.h"

#include <algorithm>
#include <bit>

namespace ringcheck::fleet {
namespace {

// Of its states. A job that always fails at one place gets a little further now and then by chance.
constexpr uint64_t kLeastGainShare = 64;
constexpr int kSavedBits = 4;  // Of its most states, so the note is never over an eighth behind.

bool note_states(State& state, JobEntry& job, uint64_t states) {
  JobNote& note = job.note;
  if (states <= note.best_states) return false;
  if (note.large && std::bit_width(states ^ note.best_states) + kSavedBits > std::bit_width(states))
    state.unsaved.insert({Record::kNote, job.id()});
  note.best_states = states;
  if (states <= note.headway_states + note.headway_states / kLeastGainShare) return false;
  note.headway_states = states;
  return true;
}

}  // namespace

bool note_headway(State& state, JobEntry& job, const MemberStatus& status) {
  JobNote& note = job.note;
  const bool has_closed_more =
      status.closed_levels > note.best_levels || status.traced_steps > note.best_traced;
  note.best_levels = std::max(note.best_levels, status.closed_levels);
  note.best_traced = std::max(note.best_traced, status.traced_steps);
  if (status.by != SearchBy::kCells) return has_closed_more;
  return note_states(state, job, status.states) || (has_closed_more && status.states >= note.best_states);
}

bool is_behind(const JobEntry& job) {
  return job.goes_by_cells() ? job.progress.states < job.note.best_states
                             : job.progress.level + 1 < job.note.best_levels;
}

bool is_far_behind(const JobEntry& job) {
  const auto is_far = [](uint64_t now, uint64_t best) { return 10 * now < 9 * best; };
  return job.goes_by_cells() ? is_far(job.progress.states, job.note.best_states)
                             : is_far(job.progress.level + 1, job.note.best_levels);
}

}  // namespace ringcheck::fleet
