#include "cells/tree/tree.h"

#include <algorithm>

#include "base/failed_check.h"
#include "search/common/encoding.h"

namespace ringcheck::cells {
namespace {

constexpr const char* kTreesDisagree = "two members' trees of cells disagree";

}  // namespace

Region::Region(const Path& path) {
  for (const auto& [test, passes] : path) {
    if (test.is_of_progress()) {
      low_ = passes ? std::max(low_, test.least) : low_;
      last_ = passes ? last_ : std::min(last_, test.least - 1);
      continue;
    }
    const auto known = std::ranges::find(words_, test.word, &Bits::word);
    Bits& bits = test.word == Test::kTag ? tag_
                 : known != words_.end() ? *known
                                         : words_.emplace_back(Bits{test.word});
    bits.mask |= test.mask();
    bits.value |= passes ? test.mask() : 0;
  }
}

Path Tree::path_to(Node node) const {
  Path path;
  for (; node != kRoot; node = entries_[node].parent) {
    const Fork& fork = forks_[entries_[node].parent];
    path.push_back({fork.test, node != fork.child});
  }
  std::ranges::reverse(path);
  return path;
}

std::vector<Node> Tree::leaves_of(Node node) const {
  std::vector<Node> leaves;
  for (std::vector<Node> stack{node}; !stack.empty();) {
    const Node next = stack.back();
    stack.pop_back();
    is_leaf(next) ? leaves.push_back(next)
                  : void(stack.insert(stack.end(), {child(next, true), child(next, false)}));
  }
  return leaves;
}

// All go down one step together, so that their loads overlap and no branch depends on a state.
void Tree::descend(Node from, const uint64_t* states, const Tag* tags, std::span<uint32_t> some,
                   Node* leaves) const {
  for (const uint32_t index : some) leaves[index] = from;
  const Fork* const forks = forks_.data();
  const size_t words = words_;
  while (!some.empty() && forks[from].child != 0) {
    size_t kept = 0;
    for (const uint32_t index : some) {
      const Fork& fork = forks[leaves[index]];
      const Node next = fork.child + static_cast<Node>(fork.test.passes(states + index * words, tags[index]));
      leaves[index] = next;
      some[kept] = index;
      kept += static_cast<size_t>(forks[next].child != 0);
    }
    some = some.first(kept);
  }
}

void Tree::split(Node leaf, Test test) {
  check_own_work(test.word < words_ || test.word == Test::kTag, kTreesDisagree);
  forks_[leaf] = {test, static_cast<Node>(size())};
  forks_.resize(size() + 2);
  const Entry parent = entries_[leaf];
  const uint64_t part = search::checksum(search::encode(test), parent.territory);
  for (const uint64_t territory : {part, parent.territory - part})
    entries_.push_back({leaf, parent.owner, parent.version, territory});
}

Node Tree::follow(Node from, const Path& path, MemberId keeper) {
  for (const auto& [test, passes] : path) {
    if (is_leaf(from)) {
      check_own_work(keeper == 0 || owner(from) != keeper, kTreesDisagree);
      split(from, test);
    }
    check_own_work(forks_[from].test == test, kTreesDisagree);
    from = child(from, passes);
  }
  return from;
}

bool Tree::apply(const Move& move, MemberId keeper) {
  bool has_changed = false;
  for (const Node leaf : leaves_of(follow(kRoot, move.path, keeper))) {
    Entry& entry = entries_[leaf];
    if (move.version <= entry.version) continue;
    check_own_work(keeper == 0 || entry.owner != keeper, kTreesDisagree);
    entry.owner = move.owner;
    entry.version = move.version;
    has_changed = true;
  }
  return has_changed;
}

}  // namespace ringcheck::cells
