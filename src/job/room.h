// How much room a job's default bounds have been given, and what is known of how much they need. Not
// thread-safe.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "job/default_bounds.h"
#include "job/errands.h"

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
  // The visible bounds that some search has found full. The job can then only find a violation.
  Bounds unsized;
  bool anticipates = false;        // It has late receives, though no round without them has ended.
  uint64_t states_for_strays = 0;  // If it is not 0, they are followed only for a shorter violation.

  // Finds out whether each of them is endless, if it has been raised before.
  void ask_if_endless(const Search& search, const Bounds& waiting, const Errands& errands);

  bool is_endless(const Search& search, const std::string& bound) const;

  // False once it is known that no room makes the job safe.
  bool may_suffice(const Search& search) const;

  // The points at which a search should end, since it would have to be repeated with more room.
  std::vector<uint32_t> stop_points(const Search& search, bool shortens, bool at_unsized) const;

  // The states that a search may have. Only one that can give no `safe` has a budget.
  uint64_t budget(bool shortens) const;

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

  // Gives more `copies` to each queue pair that lacked them in a search of `program`. False if none gets any.
  bool follow_strays(const Search& search, const Program& program, const std::vector<bool>& reached);
};

}  // namespace ringcheck
