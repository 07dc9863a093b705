// How much room a job's default bounds have been given, and what is known of how much they need. Not
// thread-safe.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "job/errands.h"
#include "job/size_mixes.h"

namespace ringcheck {

struct Room {
  Bounds raised;
  // Whether each is endless: a step waits there however large it is, so the job cannot be safe. Only those
  // that one raise did not satisfy are asked about.
  std::map<std::string, bool> endless;
  // Likewise for the forms of all lengths, where a bound can be endless though each length needs only so
  // much.
  std::map<std::string, bool> endless_in_forms;
  uint32_t endless_raises = 0;  // How often endless ones were raised, only to look for a violation.
  uint64_t first_states = 0;    // Of the largest search before that.
  // The bounds that a thread of any search so far could see, with their defaults. The short lengths of a job
  // for any length have code that the others lack.
  Bounds visible;
  SizeMixes mixes;
  // What was full when some mix was left undecided. The job can then only find a violation.
  Bounds skipped;
  bool anticipates = false;        // It has late receives, though no round without them has ended.
  uint64_t states_for_strays = 0;  // If it is not 0, they are followed only for a shorter violation.
  Bounds full;  // The visible bounds that this mix's searches for a shorter violation have found full.
  std::optional<uint64_t>
      states_for_mixes;  // What is left for such searches, once they go through the mixes.

  // Notes the search's visible bounds. False if one had been raised past sizes that this search needs. It is
  // then back at its default, and the round must start again.
  bool heed_visible(const Search& search);

  // Finds out whether each of them is endless, if it has been raised before.
  void ask_if_endless(const Search& search, const Bounds& waiting, const Errands& errands);

  bool is_endless(const Search& search, const std::string& bound) const;

  // False once it is known that no room makes the job safe.
  bool may_suffice(const Search& search) const;

  // The points at which a search should end, since it would have to be repeated with more room.
  std::vector<uint32_t> stop_points(const Search& search, bool shortens) const;

  // The states that a search may have. Only one that can give no `safe` has a budget.
  uint64_t budget() const;

  // For a search that ended at its first wait. A bound that proves endless goes back to its default, and ends
  // no more searches.
  void raise_or_bear(const Search& search, const Bounds& waiting, const Errands& errands);

  // For such a search too. Takes the late receives for which a notice has lacked the receive of a `recv`.
  void heed_missed_recvs(const Search& search, const SearchOutcome& outcome);

  // After an opening. Takes the late receives that it needs at once, if a round without them would add
  // nothing.
  void anticipate(const Search& search, const Bounds& late_receives);

  // False if one of them cannot be raised, or is endless and has been raised enough. It is then all that is
  // left in `needs`.
  bool raise(const Search& search, Needs& needs, const Errands& errands);

  // Likewise after a round with no violation, but it goes through the mixes while the job can still be safe.
  bool raise_after_round(const Search& search, bool was_safe, Needs& needs, const Errands& errands);

  // Moves the visible bounds that this mix must follow up from `needs` to `full`, and drops the others.
  void take_visible(Needs& needs);
  bool has_mixes_left() const { return !full.empty() || !mixes.due.empty(); }
  // After a search of so many states for a shorter violation. False if no mix is left, or no budget.
  bool try_next_mix(const Search& search, uint64_t states, const Errands& errands);

  // Gives more `copies` to each queue pair that lacked them in a search of `program`. False if none gets any.
  bool follow_strays(const Search& search, const Program& program, const std::vector<bool>& reached);
};

}  // namespace ringcheck
