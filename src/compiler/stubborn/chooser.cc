#include "compiler/stubborn/chooser.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

// For one state.
constexpr int kMostTries = 1000;
constexpr size_t kMostTests = 48;
constexpr uint64_t kMostChoiceEffort = 500'000;

}  // namespace

Chooser::Chooser(Snapshot& snapshot, std::span<const Property> kept_covers)
    : now_(snapshot), watches_(snapshot, kept_covers), run_ahead_(snapshot, watches_) {}

Choice Chooser::choice_of(Actors set, Actors key) const {
  const Actor& actor = now_.actors[std::countr_zero(key)];
  return {set, key, actor.move, set == key && actor.moves == 1};
}

// Actors that come later in a message's life are tried first. Queues then stay short, and runs soon meet.
Choice Chooser::choose() {
  const int actors = static_cast<int>(now_.actors.size());
  if (actors == 1 && !now_.has_other_moves && watches_.can_be_key(now_.actors[0])) {
    return {.move = now_.actors[0].move, .is_only = now_.actors[0].moves == 1};
  }
  conflicts_.clear();
  tries_left_ = kMostTries;
  most_effort_ = effort() + kMostChoiceEffort;
  needs_room_ = true;
  for (int room = 0; room + 1 < actors && std::exchange(needs_room_, false); ++room) {
    for (int index = actors - 1; index >= 0; --index) {
      const Actors key = Actors{1} << index;
      if (const std::optional<Actors> set =
              watches_.can_be_key(now_.actors[index]) ? grow(key, key, room) : std::nullopt) {
        return choice_of(*set, key);
      }
    }
  }
  return {};
}

// A valid set with at most `room` more actors.
std::optional<Actors> Chooser::grow(Actors set, Actors key, int room) {
  if (--tries_left_ < 0) {
    return std::nullopt;
  }
  const Actors all = (Actors{1} << now_.actors.size()) - 1;
  std::optional<Actors> blame;
  for (const Conflict& conflict : conflicts_) {
    if ((conflict.victim & (conflict.as_key ? key : set)) != 0 && (conflict.blame & set) == 0 &&
        (!blame || std::popcount(conflict.blame) < std::popcount(*blame))) {
      blame = conflict.blame;
    }
  }
  if (!blame) {
    if (conflicts_.size() == kMostTests || effort() > most_effort_) {
      return std::nullopt;
    }
    const std::optional<Conflict> conflict = run_ahead_.test(set, key);
    if (!conflict) {
      return set;
    }
    blame = conflict->blame & all & ~set;
    conflicts_.push_back({conflict->victim, conflict->as_key, *blame});
  }
  needs_room_ = needs_room_ || (room == 0 && *blame != 0);
  for (Actors left = room == 0 ? 0 : *blame; left != 0; left &= left - 1) {
    if (const std::optional<Actors> found = grow(set | (left & -left), key, room - 1)) {
      return found;
    }
  }
  return std::nullopt;
}

bool Chooser::is_key_move(const Choice& choice, Move move) const {
  return choice.set != kEveryone && now_.actor_of(move) == choice.key &&
         watches_.is_key_move(now_.actors[std::countr_zero(choice.key)], move);
}

}  // namespace ringcheck::compiler
