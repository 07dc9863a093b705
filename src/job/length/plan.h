// Which searches decide a variant whose length is `any`, and in what order. docs/design/methods.md gives
// the reasons. The plan depends only on the variant and on the outcomes so far. Not thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "job/default_bounds.h"
#include "merge/parts.h"
#include "search/outcome.h"

namespace ringcheck {

// The length that is due was safe, but not without its default bounds, and is searched again with more room.
struct RoomierLength {
  Bounds raised;
  uint32_t raises = 0;
  uint64_t first_states = 0;
  bool is_broken = false;  // Random runs have met a violation, so no budget cuts the search short.
  Bounds safe_at;          // The bounds of the last safe search,
  SearchOutcome safe;      // and its outcome.
};

// How far a plan has got.
struct LengthProgress {
  // The search that is due: of this fixed length, or else of forms.
  std::optional<int64_t> length;
  uint32_t part = 0;
  uint32_t refinement = 0;
  std::optional<RoomierLength> roomier;

  // The searches of fixed lengths.
  std::optional<int64_t> first_length;
  int64_t longest_safe = 0;
  int64_t next_length = 0;
  int64_t last_length = 0;  // They go on up to here, before forms are searched again.
  bool skipped_lengths = false;
  uint64_t fixed_states = 0;
  std::vector<uint8_t> witnessed;    // The coverage points that they reached,
  std::vector<uint8_t> unknown;      // or may have left out.
  Needs needs;                       // A short length can have code and queue pairs that the forms lack.
  std::vector<std::string> assumed;  // Likewise what the model assumes of those.
  std::string held;                  // Why one of them is undecided, if runs were left out there.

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

  // Each takes the outcome of the search that was due. `written` and `fixed` are as above, at its length.
  void take_safe_length(const Program& written, const Program& fixed, const SearchOutcome& outcome);
  void take_proof(const SearchOutcome& outcome);
  void take_alarm(const SearchOutcome& outcome);

 private:
  bool is_last_refinement() const;
  bool has_spent(uint64_t allowances) const;
  void choose_search();

  const Program& written_;
  const Program& program_;
  uint32_t parts_;
  LengthProgress progress_;
  Standing standing_ = Standing::kSearching;
};

}  // namespace ringcheck
