// When workers may start a member that has no proof, while a peer is away. Free of sockets, disks and clocks.
//
// B's old disk is a danger to C only if B and A have saved something without C. So when B loses sight of A,
// it ties itself to C: it cuts its etcd off from A's, and then notes that on its disk, with a panel of worker
// processes. It lets A in again only once C's disk, or half of the panel, knows that this tether has ended.
//
// Suppose that B restarts, finds a tether, and neither C nor most of the panel know of its end. Then B has
// not spoken to A since the note. Whatever B has promised is thus on this disk or was promised to C, which
// holds it too. B starts, still tied, and stays so until it has caught up. So no vote of its can reach a
// member that lacks anything, even if its disk is an old image that nobody could expose.
//
// A member that stops cleanly with no partner in view ties itself to nobody.
//
// B starts only on a tether of its own, and only if the one before is known to have ended. So all of B's
// disks that workers would start have the same tether. A's tether to C must not serve for B: it would start
// an image, unknown to the panel of a later disk, which could then return and vote without the image's jobs.
//
// A worker's word rests on its memory alone. One that has restarted vouches for nothing, and can only help to
// end a tether. docs/design/coordinators.md has the limits, and journal/witnesses.md the other designs.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "coordinator/common/standing.h"
#include "scheduler/testimony.h"

namespace ringcheck::coordinator {

using Panel = std::vector<std::pair<uint32_t, uint32_t>>;  // Each worker's folder and process.

struct Tether {
  int64_t number = 0;  // They rise with the clock. 0 for none.
  int partner = kNoMember;
  Panel panel{};
  Panel earlier{};        // Of the tether that this one replaced, until that is known to have ended.
  bool unproven = false;  // Workers have started this disk, and it has not caught up since.

  bool cuts_off(int peer) const { return number != 0 && peer != partner; }
  bool operator==(const Tether&) const = default;
};

// What a member keeps on its disk.
struct TetherNotes {
  Tether tether;
  fleet::TetherEnds ended{};

  bool operator==(const TetherNotes&) const = default;
};

// What a member last said to this process. The default is for one that is out of reach.
struct TetherView {
  bool reachable = false;
  bool running = false;
  bool takes_part = false;  // 0.4.0 does not.
  TetherNotes notes;
};

struct TetherScene {
  int self = 0;
  std::array<TetherView, kCoordinatorCount> members;
  std::span<const fleet::Testimony> workers;  // Those in reach, as they last spoke to this process.
  int64_t now_ms = 0;

  // The one peer in reach, or else kNoMember.
  int only_peer() const;
};

// None, if there is no worker.
Tether new_tether(const TetherScene& scene, int partner);

// What the member should note next. Its etcd must be cut off as the new tether says, before that is written.
TetherNotes next_notes(const TetherScene& scene);

// The tether under which it may start, if any. This process must never have run etcd, and rejoin.h must find
// no bar.
std::optional<Tether> vouched_tether(const TetherScene& scene);

}  // namespace ringcheck::coordinator
