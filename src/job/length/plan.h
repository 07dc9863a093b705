// Which searches decide a variant whose length is `any`, and in what order. docs/design/methods.md gives
// the reasons. The plan depends only on the variant and on the outcomes so far. Not thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "merge/parts.h"
#include "report/verdict.h"

namespace ringcheck {

// How far a plan has got.
struct LengthProgress {
  // The search that is due: of this fixed length, or else of forms.
  std::optional<int64_t> length;
  uint32_t part = 0;
  uint32_t refinement = 0;
  bool has_one_class = false;

  // The searches of fixed lengths.
  std::optional<int64_t> first_length;
  int64_t longest_safe = 0;
  int64_t next_length = 0;
  int64_t last_length = 0;  // They go on up to here, before forms are searched again.
  bool skipped_lengths = false;
  uint64_t fixed_states = 0;
  std::vector<uint8_t> witnessed;    // The coverage points that they reached,
  std::vector<uint8_t> unknown;      // or may have left out.
  std::vector<std::string> assumed;  // What the model assumes of the short ones, whose code the forms lack.
  std::vector<ShortPoint> short_points;
  std::vector<std::string> claims;  // Those of short ones that the forms lack.
  std::string held;                 // Why one of them is undecided, if runs were left out there.

  std::optional<SearchOutcome> proof;  // Of the parts before `part`.
  std::optional<SearchOutcome> alarm;  // The latest, unless that part has been proved since.
};

// None, if it is to be proved as a whole.
Parts parts_to_prove(const Program& program);

// Whether a search of forms met a violation or a state that may be stuck, and not just a limit.
bool is_alarm(const SearchOutcome& outcome);

class LengthPlan {
 public:
  enum class Standing : uint8_t { kSearching, kProved, kUndecided };

  // `program` is `written` with raised bounds, and both must outlive it. With no `progress`, the first search
  // is due.
  LengthPlan(const Program& written, const Program& program, uint32_t parts,
             std::optional<LengthProgress> progress);

  const LengthProgress& progress() const { return progress_; }
  Standing standing() const { return standing_; }

  // Each takes the outcome of the search that was due. `fixed` is `program` at its length.
  void take_safe_length(const Program& fixed, const SearchOutcome& outcome);
  void take_proof(const SearchOutcome& outcome);
  void take_alarm(const SearchOutcome& outcome);

 private:
  bool is_last_refinement() const;
  bool can_join_classes() const;
  bool has_spent(uint64_t allowances) const;
  void choose_search();

  const Program& written_;
  const Program& program_;
  uint32_t parts_;
  LengthProgress progress_;
  Standing standing_ = Standing::kSearching;
};

}  // namespace ringcheck
