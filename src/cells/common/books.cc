#include "cells/common/books.h"

#include <algorithm>

#include "base/failed_check.h"
#include "cells/tree/tree.h"
#include "search/proof/steps.h"

namespace ringcheck::cells {
namespace {

// An empty flow gives 0, since its other end may have no account for it.
uint64_t hash_of(const Flow& flow, MemberId from, MemberId to) {
  const uint64_t seed = link_weight(from, to);
  return search::checksum(search::encode(flow), seed) - search::checksum(search::encode(Flow{}), seed);
}

void add_to(Flow& total, const Flow& flow) {
  total.successors += flow.successors;
  total.cells += flow.cells;
  total.done += flow.done;
}

}  // namespace

uint64_t link_weight(MemberId from, MemberId to) { return search::checksum(search::encode(from, to), 0) | 1; }

Statement Books::close(MemberId self, std::span<const MemberId> present, const Tally& tables) const {
  Statement statement{.tables = tables, .initial = initial};
  Account all;
  Account absent;
  for (const auto& [peer, account] : accounts) {
    add_to(all.out, account.out);
    add_to(all.in, account.in);
    if (std::ranges::binary_search(present, peer)) {
      statement.unmatched += hash_of(account.out, self, peer) - hash_of(account.in, peer, self);
    } else {
      add_to(absent.out, account.out);
      add_to(absent.in, account.in);
    }
  }
  check_own_work(initial + made + all.in.successors + refiled == probed + spared + all.out.successors,
                 "a member has not filed or sent all the successors that it had");
  check_own_work(inserted + all.in.cells == tables + all.out.cells,
                 "a member's tables do not have the states that it put there");
  check_own_work(expanded + all.in.done == tables + all.out.done,
                 "a member has not expanded the states in its tables");
  check_own_work(refiled == absent.out.successors + absent.out.cells,
                 "a member has not filed again what it sent to one that is lost");
  check_own_work(expanded_again == absent.in.done,
                 "a member has not expanded again what it took from one that is lost");
  return statement;
}

Statement audit(std::span<const Statement> statements, const Tally& initial_state) {
  Statement total;
  for (const Statement& statement : statements) {
    total.tables += statement.tables;
    total.initial += statement.initial;
    total.unmatched += statement.unmatched;
    total.territory += statement.territory;
    total.transitions += statement.transitions;
    search::add_coverage(statement.coverage, total.coverage);
  }
  check_own_work(total.unmatched == 0, "the states that members sent are not those that they got");
  check_own_work(total.initial == initial_state, "the initial state was not filed");
  check_own_work(total.territory == Tree::kWholeTerritory, "the members' cells do not fit together");
  return total;
}

}  // namespace ringcheck::cells
