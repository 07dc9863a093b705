#include "cells/common/books.h"

#include <algorithm>

#include "search/proof/steps.h"

namespace ringcheck::cells {
namespace {

// A Flow below a line.
struct Part {
  Tally successors;
  Tally cells;
  Tally done;

  void add(const Flow& flow, uint32_t line) {
    successors += flow.successors.below(line);
    cells += flow.cells.below(line);
    done += flow.done.below(line);
  }
};

// An empty flow gives 0, since its other end may have no account for it.
uint64_t hash_of(const Flow& flow, uint32_t line, MemberId from, MemberId to) {
  Part part;
  part.add(flow, line);
  const uint64_t seed = link_weight(from, to);
  return search::checksum(search::encode(part), seed) - search::checksum(search::encode(Part{}), seed);
}

void demand(Statement& statement, bool holds, const char* flaw) {
  if (!holds && statement.flaw.empty()) statement.flaw = flaw;
}

}  // namespace

uint64_t link_weight(MemberId from, MemberId to) { return search::checksum(search::encode(from, to), 0) | 1; }

Account& Account::operator+=(const Account& other) {
  for (const auto way : {&Account::out, &Account::in}) {
    for (const auto kind : {&Flow::successors, &Flow::cells, &Flow::done})
      this->*way.*kind += other.*way.*kind;
  }
  return *this;
}

void Books::add_own(const Books& other) {
  for (const auto entry : {&Books::initial, &Books::made, &Books::refiled, &Books::probed, &Books::spared,
                           &Books::inserted, &Books::expanded, &Books::expanded_again, &Books::transitions})
    this->*entry += other.*entry;
  retired += other.retired;
  pieces.insert(pieces.end(), other.pieces.begin(), other.pieces.end());
}

Statement Books::close(MemberId self, std::span<const MemberId> present, uint32_t line, const Tally& tables,
                       uint64_t retired_territory, const std::optional<Tally>& ahead) const {
  Statement statement{.tables = tables,
                      .ahead = ahead.value_or(Tally{}),
                      .pieces = pieces,
                      .transitions = transitions.below(line).count};
  Tally filed;
  for (const Piece& piece : pieces) filed += piece.states;
  demand(statement, filed == initial.total(), "a member has not filed the pieces that it names");
  Tally unexpanded = tables - expanded.below(line);
  for (const auto& [peer, account] : accounts)
    unexpanded += account.out.done.below(line) - account.in.done.below(line);
  if (ahead) line = kMostBands;
  Part out;
  Part in;
  Part to_absent;
  Part from_absent;
  for (const auto& [peer, account] : accounts) {
    out.add(account.out, line);
    in.add(account.in, line);
    if (std::ranges::binary_search(present, peer)) {
      statement.unmatched += hash_of(account.out, line, self, peer) - hash_of(account.in, line, peer, self);
    } else {
      to_absent.add(account.out, line);
      from_absent.add(account.in, line);
    }
  }
  demand(statement,
         initial.below(line) + made.below(line) + in.successors + refiled.below(line) ==
             probed.below(line) + spared.below(line) + out.successors,
         "a member has not filed or sent all the successors that it had");
  demand(statement, inserted.below(line) + in.cells == tables + statement.ahead + out.cells,
         "a member's tables do not have the states that it put there");
  demand(statement, unexpanded == Tally{}, "a member has not expanded the states in its tables");
  demand(statement, refiled.below(line) == to_absent.successors + to_absent.cells,
         "a member has not filed again what it sent to one that is lost");
  demand(statement, expanded_again.below(line) == from_absent.done,
         "a member has not expanded again what it took from one that is lost");
  demand(statement, retired == retired_territory, "a member has retired a cell that passed no audit");
  return statement;
}

Statement audit(std::span<const Statement> statements, const Tally& entries, uint64_t territory) {
  Statement total;
  std::map<PieceName, Tally> pieces;  // Some may have been filed twice, or once in part.
  for (const Statement& statement : statements) {
    demand(total, statement.flaw.empty(), statement.flaw.c_str());
    total.tables += statement.tables;
    total.ahead += statement.ahead;
    for (const auto& [name, states] : statement.pieces) {
      if (states.count > pieces[name].count) pieces[name] = states;
    }
    total.unmatched += statement.unmatched;
    total.territory += statement.territory;
    total.transitions += statement.transitions;
    search::add_coverage(statement.coverage, total.coverage);
  }
  demand(total, total.unmatched == 0, "the states that members sent are not those that they got");
  Tally filed;
  for (const auto& [name, states] : pieces) filed += states;
  demand(total, filed == entries, "the initial state or a piece of the base was not filed");
  demand(total, total.territory == territory, "the members' cells do not fit together");
  return total;
}

}  // namespace ringcheck::cells
