// A panel has up to five workers, and one that loses a worker is replaced within seconds. Whatever bars
// `rejoin` bars a start on a tether too, as does any sign of a copy or an old image, since a round ends a
// tether without telling the panel. A new tether ends all earlier ones, also those that its disk does not
// know. If both tied members restart, job ids jump.
//
// Workers are on the path of no write, and the loss of one coordinator never waits for them. But if C goes as
// A returns, B serves only once half of its panel has answered, or after `rejoin`.
#include "coordinator/gate/tether.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kPanelSeats = 5;

// Those of the panel that have run ever since, and know of no end.
size_t count_vouchers(const TetherScene& scene, const Tether& tether) {
  return std::ranges::count_if(tether.panel, [&](const auto& seat) {
    return std::ranges::any_of(scene.workers, [&](const fleet::Testimony& worker) {
      return std::pair(worker.folder, worker.process) == seat && worker.ended.at(scene.self) < tether.number;
    });
  });
}

bool still_holds(const TetherScene& scene, const Tether& tether) {
  const auto knows_end = [&](const TetherView& one) {
    return one.notes.ended.at(scene.self) >= tether.number;
  };
  return std::ranges::none_of(scene.members, knows_end) &&
         2 * count_vouchers(scene, tether) > tether.panel.size();
}

// Whether no start can rest on that tether of this member's any more.
bool end_is_known(const TetherScene& scene, int64_t number, int partner, const Panel& panel) {
  const size_t told = std::ranges::count_if(panel, [&](const auto& seat) {
    return std::ranges::any_of(scene.workers, [&](const fleet::Testimony& worker) {
      return worker.folder == seat.first && worker.ended.at(scene.self) >= number;
    });
  });
  const auto would_refuse = [&](int member) {
    return (partner != kNoMember && member != partner) ||
           scene.members.at(member).notes.ended.at(scene.self) >= number;
  };
  return 2 * told >= panel.size() || std::ranges::all_of(std::array{0, 1, 2}, would_refuse);
}

bool should_end(const TetherScene& scene, const Tether& tether) {
  for (int peer = 0; peer < kCoordinatorCount; ++peer) {
    if (peer != scene.self && scene.members.at(peer).reachable && tether.cuts_off(peer)) return true;
  }
  // Alone, it must get free while enough of the panel is left.
  return count_vouchers(scene, tether) < tether.panel.size() &&
         (scene.workers.empty() || scene.only_peer() == kNoMember);
}

}  // namespace

int TetherScene::only_peer() const {
  const int next = (self + 1) % kCoordinatorCount;
  const int last = (self + 2) % kCoordinatorCount;
  if (members.at(next).reachable == members.at(last).reachable) return kNoMember;
  return members.at(next).reachable ? next : last;
}

// The least hashes are a random sample, so one rack seldom has most of it.
Tether new_tether(const TetherScene& scene, int partner) {
  const TetherNotes& own = scene.members.at(scene.self).notes;
  const int64_t number = std::max({scene.now_ms, own.ended.at(scene.self) + 1, own.tether.number + 1});
  Panel panel;
  for (const fleet::Testimony& worker : scene.workers) {
    if (worker.ended.at(scene.self) < number) panel.emplace_back(worker.folder, worker.process);
  }
  const size_t seats = std::min(panel.size(), kPanelSeats);
  std::ranges::partial_sort(panel, panel.begin() + static_cast<ptrdiff_t>(seats));
  panel.resize(seats);
  return panel.empty() ? Tether() : Tether{number, partner, panel};
}

TetherNotes next_notes(const TetherScene& scene) {
  TetherNotes notes = scene.members.at(scene.self).notes;
  for (const TetherView& member : scene.members) fleet::learn(notes.ended, member.notes.ended);
  Tether& tether = notes.tether;
  int64_t& ended = notes.ended.at(scene.self);
  // This may be an old image, and the disk that it replaced must not start on a tether of its own.
  ended = std::max(ended, tether.number - 1);
  if (!scene.members.at(scene.self).running || tether.unproven) return notes;

  if (tether.number == 0) {
    const int peer = scene.only_peer();
    if (peer != kNoMember && scene.members.at(peer).running && scene.members.at(peer).takes_part)
      tether = new_tether(scene, peer);
  } else if (ended < tether.number && should_end(scene, tether)) {
    ended = std::max(tether.number, scene.now_ms);  // With any later ones that this disk has forgotten.
  } else if (!tether.earlier.empty()) {
    if (end_is_known(scene, tether.number - 1, tether.partner, tether.earlier)) tether.earlier.clear();
  } else if (ended >= tether.number) {
    if (end_is_known(scene, tether.number, tether.partner, tether.panel)) tether = {};
  } else if (Tether fresh = new_tether(scene, tether.partner);
             fresh.panel.size() > count_vouchers(scene, tether) ||
             (!fresh.panel.empty() && fresh.panel.size() < tether.panel.size())) {
    fresh.earlier = tether.panel;
    tether = fresh;
    ended = tether.number - 1;
  }
  return notes;
}

std::optional<Tether> vouched_tether(const TetherScene& scene) {
  const int peer = scene.only_peer();
  if (peer == kNoMember || !scene.members.at(peer).takes_part) return std::nullopt;
  Tether tether = scene.members.at(scene.self).notes.tether;
  if (!tether.earlier.empty()) return std::nullopt;  // An image may have started on the earlier one.
  if (!still_holds(scene, tether) || (tether.partner != peer && tether.partner != kNoMember))
    return std::nullopt;
  tether.unproven = tether.partner == peer;
  return tether;
}

}  // namespace ringcheck::coordinator
