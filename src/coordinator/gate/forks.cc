// Two disks have forked if each lacks the other's last entry, or if the better log lacks the other's. If one
// holds all that any has saved, the other counts as empty. If it lacks only the bookmark that exposed the
// other, the gate asks for a restore from it. If it holds less, the gate obeys no `restore` until the
// operator has taken one history away.
//
// An entry that is only in a lost disk's Raft log may have been confirmed by the other two, or by nobody. So
// that disk's data is kept, but it exposes no other.
#include "coordinator/gate/forks.h"

#include <algorithm>
#include <tuple>

namespace ringcheck::coordinator {
namespace {

auto raft_rank(const GateReport& one) { return std::pair(one.disk.term, one.disk.index); }

// Within one history, the better log holds what the other knows to be committed. A member that is failing
// understates its log.
bool outranks_without(const GateReport& one, const GateReport& other) {
  return one.lacks(other.end) && !other.failing && raft_rank(one) >= raft_rank(other);
}

bool are_apart(const GateReport& one, const GateReport& other) {
  return one.end.length != 0 && other.end.length != 0 &&
         ((one.lacks(other.end) && other.lacks(one.end)) || outranks_without(one, other) ||
          outranks_without(other, one));
}

}  // namespace

std::vector<LogPosition> entries_to_compare(const GateReports& disks) {
  std::vector<LogPosition> entries;
  for (const GateReport& one : disks) {
    if (one.end.length != 0) entries.insert(entries.end(), {one.end, one.saved, one.standing.missed});
    entries.insert(entries.end(), one.unsettled.begin(), one.unsettled.end());
  }
  return entries;
}

std::optional<Fork> find_fork(const GateReports& disks) {
  std::vector<std::pair<int, int>> pairs;
  for (int stray = 0; stray < kCoordinatorCount; ++stray) {
    for (int heir = 0; heir < kCoordinatorCount; ++heir) {
      if (are_apart(disks.at(stray), disks.at(heir))) pairs.emplace_back(stray, heir);
    }
  }
  if (pairs.empty()) return std::nullopt;
  const auto holds_all = [&](int member) {
    return std::ranges::none_of(disks,
                                [&](const GateReport& other) { return disks.at(member).lacks(other.saved); });
  };
  // If either history would do, the one with two disks goes on, since that takes no restore.
  const auto [stray, heir] = std::ranges::max(pairs, {}, [&](const std::pair<int, int>& pair) {
    const GateReport& kept = disks.at(pair.second);
    return std::tuple(holds_all(pair.second),
                      std::ranges::count(pairs, pair.first, &std::pair<int, int>::first), raft_rank(kept),
                      kept.restore_ms != 0);
  });
  if (!holds_all(heir)) return Fork{stray};
  return Fork{stray, heir, disks.at(heir).lacks(disks.at(stray).standing.missed)};
}

}  // namespace ringcheck::coordinator
