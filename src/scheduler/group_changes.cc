#include "scheduler/group_changes.h"

#include <set>
#include <utility>

#include "base/error.h"

namespace ringcheck::fleet {
namespace {

// So a trial beside a large job does not make the link forget that job's group.
bool is_worth_abridging(const Group& group) { return group.peers.size() > 2; }

// Right for any two groups, and short if those that stay keep their order and come first.
Reassign difference_between(const Group& from, const Group& to) {
  Reassign difference;
  auto next = to.peers.begin();
  for (const Peer& peer : from.peers) {
    if (next != to.peers.end() && *next == peer) {
      ++next;
    } else {
      difference.gone.push_back(peer.member);
    }
  }
  auto rest = std::make_shared<Group>(to);
  rest->peers.assign(next, to.peers.end());
  rest->assignment.members.clear();
  difference.assign.group = std::move(rest);
  return difference;
}

}  // namespace

ToWorker GroupAbridger::abridge(const Assign& assign, LastGroup& last) {
  if (!is_worth_abridging(*assign.group)) return assign;
  const LastGroup before = std::exchange(last, assign.group);
  if (before == nullptr) return assign;
  if (from_ != before || to_ != last) difference_ = difference_between(*before, *last);
  from_ = before;
  to_ = last;
  return Reassign{{assign.job, difference_.assign.group, assign.guest}, difference_.gone};
}

void restore_group(ToWorker& message, LastGroup& last) {
  if (const auto* change = std::get_if<Reassign>(&message)) {
    if (last == nullptr) throw InputError("a change to a group that was never sent");
    auto group = std::make_shared<Group>(*change->assign.group);
    const std::vector<Peer> joined = std::exchange(group->peers, last->peers);
    const std::set<MemberId> gone(change->gone.begin(), change->gone.end());
    std::erase_if(group->peers, [&](const Peer& peer) { return gone.contains(peer.member); });
    group->peers.insert(group->peers.end(), joined.begin(), joined.end());
    const std::set<MemberId> leaving(group->assignment.leaving.begin(), group->assignment.leaving.end());
    for (const Peer& peer : group->peers) {
      if (!leaving.contains(peer.member)) group->assignment.members.push_back(peer.member);
    }
    message = Assign{change->assign.job, std::move(group), change->assign.guest};
  }
  if (const auto* assign = std::get_if<Assign>(&message);
      assign != nullptr && is_worth_abridging(*assign->group))
    last = assign->group;
}

}  // namespace ringcheck::fleet
