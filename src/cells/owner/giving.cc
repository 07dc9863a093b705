#include "cells/owner/giving.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ringcheck::cells {
namespace {

constexpr uint32_t kMostGifts = 4;
constexpr uint64_t kGiftsPerFullCell = 2;  // By their states. A larger gift would stand still too long.
// In states moved for each that waits. Above the first a split is tried, and above the second nothing is
// given.
constexpr double kGoodPrice = 8;
constexpr double kMostPrice = 64;  // Unless room is short, since a gift leaves two more copies of its states.

struct Offer {
  Node node = kRoot;
  uint64_t states = 0;
  uint64_t backlog = 0;
  uint64_t gain = 0;  // The part of that which is wanted, less what it has too much.
  double price = INFINITY;
};

uint64_t backlog_on_offer(const Holdings& holdings, const Cell& cell, const Terms& terms) {
  return (cell.band >= holdings.due_bands) == terms.is_ahead ? cell.backlog() : 0;
}

Offer best_offer(const Holdings& holdings, uint64_t wanted, const Terms& terms) {
  const Tree& tree = holdings.tree();
  const uint64_t most_states = holdings.most_cell_states() / kGiftsPerFullCell;
  std::vector<Offer> offers(tree.size());
  Offer best;
  for (Node node = tree.size(); node-- > 0;) {
    Offer& offer = offers[node];
    offer.node = node;
    if (!tree.is_leaf(node)) {
      for (const bool side : {false, true}) {
        offer.states = std::min(offer.states + offers[tree.child(node, side)].states, most_states + 1);
        offer.backlog += offers[tree.child(node, side)].backlog;
      }
    } else if (const Cell* cell = holdings.cell_at(node)) {
      offer.states = cell->is_pinned ? most_states + 1 : cell->states;
      offer.backlog = backlog_on_offer(holdings, *cell, terms);
    } else if (!holdings.owns(node)) {
      offer.states = most_states + 1;
    }
    if (offer.states > most_states || offer.backlog == 0 || offer.backlog >= 2 * wanted) continue;
    offer.gain = std::min(offer.backlog, 2 * wanted - offer.backlog);
    offer.price = static_cast<double>(offer.states + terms.fixed_states) / static_cast<double>(offer.gain);
    if (offer.price < best.price) best = offer;
  }
  return best;
}

// Null if none can move.
Cell* fullest_cell(const Holdings& holdings, const Terms& terms) {
  Cell* fullest = nullptr;
  for (Node node = 0; node < holdings.tree().size(); ++node) {
    Cell* cell = holdings.cell_at(node);
    if (cell == nullptr || cell->is_pinned || backlog_on_offer(holdings, *cell, terms) == 0) continue;
    if (fullest == nullptr || cell->backlog() > fullest->backlog()) fullest = cell;
  }
  return fullest;
}

}  // namespace

void share_work(Holdings& holdings, Peer& to, const Terms& terms) {
  const uint64_t half = (terms.is_ahead ? holdings.backlog_ahead() : holdings.backlog()) / 2;
  bool has_split = false;
  for (uint64_t gifts = 0, given = 0; gifts < kMostGifts && 2 * given < half; ++gifts) {
    Offer offer = best_offer(holdings, half - given, terms);
    const auto costs_over = [&](double price) {
      return offer.gain == 0 || static_cast<double>(offer.states) > price * static_cast<double>(offer.gain);
    };
    Cell* const movable = fullest_cell(holdings, terms);
    if (movable == nullptr) return;
    Cell& fullest = *movable;
    const bool is_lumpy = fullest.backlog() > half - given && 4 * offer.gain < half - given;
    const bool has_aged = fullest.states > 2 * fullest.states_at_birth && costs_over(kGoodPrice);
    const bool is_too_large =
        kGiftsPerFullCell * fullest.states > holdings.most_cell_states() && costs_over(kGoodPrice);
    if ((is_lumpy || has_aged || is_too_large) && !std::exchange(has_split, true)) {
      holdings.split(fullest, true);
      offer = best_offer(holdings, half - given, terms);
    }
    if (costs_over(terms.is_short_of_room ? kGoodPrice : kMostPrice)) return;
    holdings.give(offer.node, to);
    given += offer.backlog;
  }
}

}  // namespace ringcheck::cells
