// How a job ended, as typed values. The plan decides on these, and report/result.h writes them as JSON. The
// functions keep no state and are thread-safe.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "compiler/profile/profile.h"
#include "language/program.h"
#include "merge/reductions.h"
#include "report/induction.h"
#include "report/smaller_sizes.h"
#include "search/outcome.h"

namespace ringcheck {

struct Trace;  // reference/trace/trace.h

enum class Engine : uint8_t { kFast, kReference, kLiteral, kSimulate, kReplay };

// By the name that -D gives them after its prefix: "stores", "unplaced.link[0]" and so on.
using Bounds = std::map<std::string, uint32_t>;

// Whether an `incomplete` comes from the variant and its limits, and not from what befell the job.
bool is_of_the_variant(Cause cause);
// Whether the same job might get further with more room or time.
bool is_for_want_of_means(Cause cause);

// Whether the search was stopped by a cancel, a failure or a limit on time.
bool is_from_outside(Cause cause);

// A bound that made a step wait, or a test fail.
struct BoundWait {
  uint32_t pair = kNone;  // kNone for `stores`.
  Points::Queue queue = Points::kSendQueue;
  std::string_view setting;  // That sets it.
  uint32_t value = 0;
};

// A flag for each of Program::points.
std::vector<bool> reached_in(const Program& program, const SearchOutcome& outcome);

std::vector<BoundWait> waits_of(const Program& program, const std::vector<bool>& reached);

// A violation whose trace has replayed.
struct Violated {
  // Why a shorter one could not be ruled out.
  enum Doubt : uint8_t {
    kNoDoubt,
    kNotSearchedFor,
    kUndecidedHang,
    kDefaultBound,
    kFirstCycle,
    kLeftOutRuns
  };

  ViolationKind kind = ViolationKind::kAssertion;
  uint64_t depth = 0;
  Doubt doubt = kNotSearchedFor;  // Only job/shortest.h clears it.
  std::string message;
  std::string file;  // Empty if no one line is to blame.
  uint32_t line = 0;
  std::vector<std::string> summary;
  std::optional<int64_t> length;  // Of its trace, if a parameter is `any`.
  Bounds raised;                  // Likewise, the defaults that have larger values there.
};

// Replays the trace.
Violated violated_in(const Program& program, const Trace& trace);

// A short search of a safe variant, with more room where a bound that stands made a step wait.
struct LargerSearch {
  Bounds settings;
  Verdict verdict = Verdict::kIncomplete;
  std::optional<ViolationKind> kind;
  bool clears = false;  // More room would add no run, and this much adds no caveat.
};

// A point in code that only short lengths have, since a constant switches it off in the forms.
struct ShortPoint {
  enum Kind : uint8_t { kStatement, kCover, kAssume };

  Kind kind = kStatement;
  Location where;
  std::string name;      // Of a cover.
  bool reached = false;  // An `assume` held.
  bool cut = false;      // An `assume` cut a run.
};

// For a parameter that is `any`.
struct LengthFacts {
  std::string parameter;
  int64_t from = 0;
  std::optional<int64_t> searched;  // The length that the verdict is about. Nothing for a search of forms.
  bool skipped = false;             // Some lower one is undecided.
  uint64_t fixed_states = 0;        // Of the searches at fixed lengths, on which the verdict rests too.
  std::vector<uint32_t> possible_covers;  // Of Points::goals, those that no real run was seen to reach.
  std::vector<std::string> assumptions;   // What the model assumes of the short lengths.
  std::vector<ShortPoint> short_points;
  std::vector<std::string> claims;  // That only they rest on.
};

struct JobVerdict {
  std::shared_ptr<const Program> program;  // As it was searched.
  // The verdict, its cause, and the counts. Its `violation` is one that could not be replayed, if any.
  SearchOutcome outcome;
  Engine engine = Engine::kFast;
  bool is_tallied = true;            // If not, nothing is known of its levels, digest and coverage.
  std::vector<Violated> violations;  // One at most, except from the reference checker.
  std::string trace;                 // The first one's file.

  std::shared_ptr<const Program> job;  // As it was submitted, if that differs from `program`.
  Bounds raised;                       // The defaults that `program` has larger values for.
  std::vector<LargerSearch> larger;
  std::optional<LengthFacts> length;
  std::optional<Profile> profile;
  std::optional<Survey> survey;
  std::optional<Induction> induction;
  std::vector<uint32_t> unconfirmed;  // Reached points, to which no run with sequence numbers was found.
  // Of the search that found no fair goal starved. Until it has, a variant with such a goal is not safe.
  std::optional<uint64_t> cycle_states;
  bool awaits_cycles = false;                // That search is all that was left.
  Reductions reductions;                     // That its search asked for,
  std::vector<ReductionOff> reductions_off;  // and those that it had to do without.

  bool is(Verdict verdict) const { return outcome.verdict == verdict; }
  bool is_by_induction() const { return induction && induction->is_proof(); }
  std::vector<bool> reached() const { return reached_in(*program, outcome); }
  void withhold(Cause cause, std::string reason);
  // Takes a violation that its own search did not give.
  void fall_back_on(Violated violation, std::string trace_file);
  void fall_back_on(const JobVerdict& other) { fall_back_on(other.violations.at(0), other.trace); }
};

}  // namespace ringcheck
