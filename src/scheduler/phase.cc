#include "scheduler/phase.h"

#include <array>
#include <cstddef>
#include <initializer_list>

namespace ringcheck::fleet {
namespace {

using enum Phase;

constexpr uint32_t set_of(std::initializer_list<Phase> phases) {
  uint32_t bits = 0;
  for (const Phase phase : phases) bits |= 1U << static_cast<unsigned>(phase);
  return bits;
}

struct PhaseRow {
  const char* name;
  uint32_t next;
};

// In the order of the enum. A job that loses its last member is queued first, whatever comes of it then.
constexpr std::array<PhaseRow, 10> kPhases = {{
    {"queued", set_of({kGathering, kTrial, kOutgrown, kConcluding, kDescribing, kSaving})},
    {"gathering", set_of({kQueued, kTrial, kOutgrown, kConcluding, kDescribing, kSaving})},
    {"on trial", set_of({kQueued, kOutgrown, kConcluding})},
    {"outgrown", set_of({kQueued, kBorrowing, kRunning, kSuspending, kConcluding})},
    {"borrowing", set_of({kQueued, kOutgrown, kRunning, kSuspending, kConcluding})},
    {"running", set_of({kQueued, kOutgrown, kSuspending, kConcluding})},
    {"suspending", set_of({kQueued, kOutgrown, kBorrowing, kRunning, kConcluding})},
    {"concluding", set_of({kQueued, kTrial, kBorrowing, kRunning, kDescribing})},
    {"describing", set_of({kQueued, kTrial, kBorrowing})},
    {"saving", 0},
}};

}  // namespace

const char* name_of(Phase phase) { return kPhases.at(static_cast<size_t>(phase)).name; }

bool may_follow(Phase before, Phase after) {
  return before == after || (kPhases.at(static_cast<size_t>(before)).next & set_of({after})) != 0;
}

}  // namespace ringcheck::fleet
