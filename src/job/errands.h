// The short pieces of work around a job's searches, which are done in place by whoever holds the plan. Each
// answer depends on the question alone. Code generation and replay have no bound on time or memory, so they
// run in child processes, and each throws as call_child() does. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "compiler/marks/weighing.h"
#include "induction/attempt.h"
#include "job/child_process.h"
#include "job/fair_cycles.h"
#include "job/induction/confirmation.h"
#include "job/pilot.h"
#include "job/real_coverage.h"
#include "job/replay.h"
#include "job/search.h"
#include "job/sizes/wraps.h"
#include "report/profile.h"

namespace ringcheck {

// The outcome of a search so small that it is not worth a group. If it aims to decide, a violation is one
// that has replayed and stands.
using SmallOutcome = std::optional<SearchOutcome>;

class Errands {
 public:
  // Without a control they run in this process, which suits only a variant that is known to be small.
  explicit Errands(std::optional<ChildControl> control = {}) : control_(std::move(control)) {}

  // Of work for a try, which the job can do without: why it has failed, if it has. It throws only if the job
  // is stopped, or if another time or machine may do better.
  std::optional<std::string> failure_of(const std::function<void()>& attempt) const;

  Replayed replay(const Search& search, const FoundViolation& found) const;
  bool is_endless(const Variant& written, const std::string& bound) const;
  Piloted fly_pilot(const Variant& written, const Bounds& raised) const;
  QueueWidths measure_queues(const Search& search, uint64_t states = UINT64_MAX) const;
  WeighedMarks weigh_marks(const Search& proof) const;
  uint64_t price_states(const Search& search) const;  // As Expansion::work, in its first levels.
  std::vector<uint8_t> sample_points(const Variant& variant, uint32_t depth) const;

  // These take as long as a search.
  WrapTry try_wraps(const Variant& written, uint64_t max_states, bool is_last) const;
  std::vector<uint32_t> seek_covers(const Variant& variant, const Variant& fixed,
                                    const std::vector<uint32_t>& covers) const;
  Survey survey(const Variant& written) const;
  induction::Attempt induce(const induction::Request& request) const;
  Confirmed confirm(const Variant& written, const Induction& proof) const;
  CyclesJudged judge_cycles(CycleRequest request) const;
  SearchOutcome search_numbered(const Search& search) const;
  // It gives nothing if the variant passes a limit of the language or a violation does not replay, and
  // Cause::kNoRoom if memory runs out.
  SmallOutcome search_or_fail(const Search& search) const;

  // It gives nothing if the machine is too small for it even with no search beside it. That confirms no
  // point.
  std::optional<UnconfirmedPoints> find_unconfirmed(const Variant& variant,
                                                    const std::vector<uint32_t>& points) const;

  // As search_or_fail(), but likewise.
  SmallOutcome search(const Search& search) const;

  // No verdict or pass rests on it, so it gives nothing in either case, or if it is stopped.
  std::optional<Profile> profile(const Variant& variant) const;

  // The same, but it throws in those cases: InputError for a limit. Takes seconds.
  Profile profile_or_fail(const Variant& variant) const;
  // Samples the program again under each stronger setting.
  std::vector<CheaperSetting> cheaper_settings(const Program& program, const Profile& profile) const;

  // Of all those programs together. It only analyses them, in this process, and gives nothing if it is
  // stopped or lacks the memory.
  std::vector<ReductionOff> reductions_off(std::span<const Program> programs, Reductions reductions) const;

 private:
  template <typename Ask>
  auto unless_too_large(const Ask& ask) const -> decltype(ask());
  template <typename Ask>
  auto unless_cut_short(const Ask& ask) const -> decltype(ask());

  std::optional<ChildControl> control_;
};

// Throws as compile() and call_child() do. Model::optimise() heeds the same stop token.
std::shared_ptr<const Model> compile_search(const Search& search, const ChildControl& control);

// Adds the reductions that were off, and a profile if the verdict is incomplete at a limit of the search.
void explain_cost(JobVerdict& verdict, const Errands& errands);

// Throws ChildFailed if this machine cannot compile even the smallest variant.
void test_children();

// The child's side of these.
[[noreturn]] void serve_job_child();

}  // namespace ringcheck
