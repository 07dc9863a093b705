// What the scheduler tells each member of a job, and what each member tells the scheduler.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/environment.h"
#include "search/outcome.h"

namespace ringcheck {

// So many members keep copies of a partition's checkpoint, beside its owner.
inline constexpr uint32_t kKeepers = 2;

// The defaults suit real machines. Tests shrink them to meet the same paths on small variants.
struct SearchTuning {
  uint64_t probe_after_us = 100'000;          // An unanswered peer is asked again this often,
  uint64_t suspect_after_us = 5'000'000;      // and is reported after this long.
  uint64_t balance_gap_us = 500'000;          // How long a slight imbalance is borne, at least.
  uint64_t lend_after_us = 50'000;            // Members lend each other states in levels that last so long.
  uint64_t large_states = 1'000'000;          // A search is large from here on,
  uint64_t large_us = 2'000'000;              // or once it has run for so long: see MemberStatus::large.
  uint64_t waypoint_buffer_bytes = 16 << 20;  // Small waypoints wait in memory, up to so many bytes.
  uint32_t partitions = 512;                  // At least.
  uint32_t batch_bytes = 56 << 10;
  uint32_t window_bytes = 1 << 20;  // What one link may have sent and not yet seen used. At least 1,024.
  uint32_t direct_members = 12;     // Larger groups route in two hops,
  uint32_t direct_states = 1'200;   // unless a level has so many states for each pair of members.
  uint32_t claim_states =
      64;  // A level sends claims if it has so many states for each message that they add,
  uint32_t claim_successors = 2;  // and so many successors for each state.
  uint32_t slice_states = 4'096;  // About how many states one call of work() expands.
  // What a checkpoint costs a member: so much, and so much more for each byte that it writes and copies once.
  double checkpoint_us = 50'000;
  double checkpoint_us_per_byte = 0.02;
  double least_losses_per_worker_s = 1e-6;  // A calm fleet is taken to lose each worker every 12 days.
  // The most work that a loss may cost a long search. Any other ends within four times as long.
  uint64_t most_lost_us = 30'000'000;

  uint64_t long_progress = 64;  // A proof is long if its progress can reach this: see cells/leader/ranges.h.
  uint64_t range_us = 700'000;  // About the work of a range of progress that one member is dealt.
  uint32_t cell_states = 1 << 20;  // A cell that has more is split.
  uint32_t survey_states = 80;     // That a survey takes of one band, for each member.
  uint32_t message_us = 300;       // What a message costs its two ends. The times of cells are multiples.
};

// Fixed for a member's life.
struct MemberConfig {
  MemberId self = 0;
  // Any bytes that name the variant, its parameters, its limits and the build. Members and logs with another
  // identity are ignored.
  std::string identity;
  SearchLimits limits;
  uint64_t memory_bytes = uint64_t{3} << 30;
  uint64_t disk_bytes = uint64_t{7} << 30;
  SearchTuning tuning;
  uint64_t final_progress = 0;  // The messages of all streams, or 0 if unknown. Only guesses rest on it.
  uint64_t program_bytes = 0;   // About so much of `memory_bytes` is not for states.
  std::string domain;           // Members that have the same one may all be lost at once.
};

// The shape of a group in which a search has fitted. All zeros if none is known.
struct Fit {
  uint32_t members = 0;
  uint32_t partitions = 0;
};

// A job's group. Send it to every worker that it lists, in any order; only the leader acts on the list.
//
// To grow, add members. To drain one, move it to `leaving` and wait for MemberStatus::released. Both take
// effect between two levels and rewind nobody. To declare one lost, leave it out: all go back to a
// checkpoint. After a power cut, list the workers that hold the job's folder, under `leaving` if they are not
// to stay. The leader waits for every listed worker, so drop those that are dead or that the others suspect.
struct Assignment {
  // Higher for each new assignment of the job, whichever scheduler makes it; a lower or equal one is ignored.
  uint64_t term = 0;
  MemberId leader = 0;  // One of `members`. It may change at any time; a change rewinds nobody by itself.
  std::vector<MemberId> members;
  std::vector<MemberId> leaving;
  // The group stops between two levels and takes a checkpoint. Its members may go once the leader reports
  // MemberPhase::kSuspended.
  bool suspend = false;
  // How often the fleet has lately lost a worker for good, which decides when checkpoints pay. An assignment
  // that changes nothing else costs the search nothing.
  double losses_per_worker_s = 0;
  bool last_try = false;  // If the group runs out of room, it will get no more members.
  // If not 0, the job has fitted before, and a search that starts afresh tries so many partitions first.
  uint32_t fitted_partitions = 0;
  std::vector<uint8_t> walk;  // The furthest MemberStatus::walk of this search, if any.
};

enum class MemberPhase : uint8_t {
  kForming,  // Waiting for the group, or loading partitions.
  kSearching,
  kNeedsRoom,  // Out of memory: nothing moves until an assignment has more members. Or give the job up.
  kTracing,
  kFinished,  // The leader has the outcome.
  kSuspended,
};

struct StateRange {
  uint64_t least = 0;
  uint64_t most = 0;
};

enum class SearchBy : uint8_t {
  kLevels,
  kRuns,   // Of a hunt, whose members hold nothing.
  kCells,  // The group holds all states, and a leaver's are searched again or handed over.
};

// The leader's status speaks for the job. From the others, only `suspects`, `large` and their own use of
// memory and disk matter.
struct MemberStatus {
  // If so, members join without a stop, and the levels and widths below are values of progress.
  bool is_unordered() const { return by != SearchBy::kLevels; }

  MemberPhase phase = MemberPhase::kForming;
  uint64_t term = 0;  // Of the latest assignment that has taken effect.
  SearchBy by = SearchBy::kLevels;
  // The rows of the ledger: the levels ever closed. A retry is fruitless only if neither this nor
  // `traced_steps` has grown.
  uint32_t closed_levels = 0;
  uint32_t traced_steps = 0;
  // Once a violation is found that will get a trace, its kind and depth, as a clause.
  std::string finding;
  Fit fit;  // Of the group that found it.
  // From the leader, unless it is too long: the ledger, and the trace as far as it has been walked. It grows
  // with each hop. A group that has only this need search no further than the next waypoint. In a hunt it has
  // the closed seeds instead.
  std::vector<uint8_t> walk;
  uint32_t level = 0;                         // The open level, which is below closed_levels after a rewind.
  uint64_t states = 0;                        // In the closed levels.
  uint64_t width = 0;                         // Of the last closed level.
  uint64_t runs = 0;                          // As in SearchOutcome.
  std::optional<StateRange> expected_states;  // If it runs to its end.
  double states_per_second = 0;
  double level_work_s = 0;  // What a recent level would take one worker.
  double ahead_s = 0;       // A guess at what the rest of the search would; 0 for none.
  double state_s = 0;       // By cells: what a state has lately cost; 0 until that is known.
  double redo_s = 0;  // How long it would take to search again what the loss of a member would cost now.
  // See SearchTuning::most_lost_us. Its group should have over kKeepers members, in two domains or more.
  bool is_long = false;

  uint64_t memory_bytes = 0;  // This member's.
  uint64_t disk_bytes = 0;
  uint64_t group_memory_bytes = 0;  // With what has overflowed to disk.

  uint32_t recoveries = 0;
  uint32_t failed_checks =
      0;                     // Levels or audits that did not add up. Faults cause none; bugs and bad RAM do.
  std::string last_trouble;  // For the operator's log: why this member last gave up an epoch by itself.
  bool met_failed_check = false;  // That was one of `failed_checks`.
  bool disk_unsound = false;      // Damage on this member's disk has kept it from a level again and again.
  // The search has passed SearchTuning::large_states or large_us, so Model::optimise() is worth calling, off
  // this thread.
  bool large = false;

  uint32_t needed_members = 1;  // To hold it with room to grow, in memory and on disk.
  uint32_t useful_members =
      1;  // As many as its levels are wide enough to keep busy. Never fewer than needed.

  std::vector<MemberId> suspects;  // Peers that this member needs and that have not answered for a while.
  std::vector<MemberId> slow;      // Members at under a third of the usual speed, best replaced by draining.
  std::vector<MemberId> released;  // Those of `leaving` that hold nothing the job needs.
};

}  // namespace ringcheck
