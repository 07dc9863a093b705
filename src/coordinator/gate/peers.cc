#include "coordinator/gate/peers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "coordinator/common/word.h"
#include "coordinator/gate/gate_json.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PeerStatus, reachable, running, ready, token, obstacle,
                                                failing, disk_lost, folder, source, restored_ms, standing,
                                                release, checking, sighting, vouched, sole_holders, seen,
                                                stall, utc_offset_s, tethers, troubled)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WalReport, disk, crc)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Receipt, ticket, log)

const char* PeerStatus::state() const {
  if (!reachable) return "unreachable";
  if (!running) return "at the gate";
  return ready && !checking ? "ready" : "catching up";
}

std::optional<Release> PeerStatus::release_to_heed() const {
  return reachable && (ready || release >= own_release()) ? std::optional(release) : std::nullopt;
}

void Peers::start(std::function<PeerStatus()> own_status) {
  own_status_ = std::move(own_status);
  port_.handle("status", 2, [this](const nlohmann::json& request) {
    if (request.is_null()) return nlohmann::json(own_status_());
    Receipt next = request.at("receipt");
    const std::lock_guard lock(mutex_);
    Receipt& kept = receipts_.at(request.at("from"));
    const WalReport taken = std::exchange(kept.log, next.ticket == kept.ticket ? next.log : WalReport());
    kept.ticket = net::random_id();
    return nlohmann::json{{"receipt", Receipt{kept.ticket, taken}}};
  });
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (member == index_) continue;
    watchers_.emplace_back([this, member](const std::stop_token& stop) { watch(stop, member); });
  }
}

void Peers::watch(const std::stop_token& stop, int member) {
  PeerStatus status;
  while (!stop.stop_requested()) {
    const uint64_t ended_pipes = port_.ended_pipes(member);
    const auto answer = port_.call(member, "status", nullptr, 1500ms);
    const std::string_view before = status.state();
    status = answer ? answer->get<PeerStatus>() : PeerStatus();
    if (status.reachable && status.release < kOldestPeer) status = {.too_old = true};
    // With no other etcd running, a cold round will end one that hangs.
    if (status.stall == Stall::kDisk ||
        (status.stall == Stall::kEtcd &&
         (own_status_().running || this->status(0 + 1 + 2 - index_ - member).running)))
      status = {.stall = status.stall};
    if (before != status.state()) spdlog::info("coordinator {} is {}", member, status.state());
    std::unique_lock lock(mutex_);
    statuses_.at(member) = status;
    if (status.utc_offset_s != kNoUtcOffset) utc_offsets_s_.at(member) = status.utc_offset_s;
    utc_offsets_s_.at(index_) = own_utc_offset_s();
    agree_on_zone(utc_offsets_s_);
    lock.unlock();
    // The end of a pipe is the first sign of a crash.
    const auto due = Clock::now() + (status.ready && !status.checking ? 200ms : 50ms);
    while (rest(stop, 25ms) && Clock::now() < due && port_.ended_pipes(member) == ended_pipes) {
    }
  }
}

std::optional<Receipt> Peers::swap_receipt(int member, const Receipt& next) const {
  const auto answer = port_.call(member, "status", {{"from", index_}, {"receipt", next}}, 500ms);
  return answer ? std::optional(answer->at("receipt").get<Receipt>()) : std::nullopt;
}

PeerStatus Peers::status(int member) const {
  if (member == index_) return own_status_();
  const std::lock_guard lock(mutex_);
  return statuses_.at(member);
}

bool Peers::majority_runs() const {
  return status(index_).running && (status((index_ + 1) % kCoordinatorCount).running ||
                                    status((index_ + 2) % kCoordinatorCount).running);
}

uint64_t Peers::furthest_vouched() const {
  uint64_t entries = 0;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (const PeerStatus peer = status(member); peer.running) entries = std::max(entries, peer.vouched);
  }
  return entries;
}

std::array<DiskView, kCoordinatorCount> Peers::disks() const {
  std::array<DiskView, kCoordinatorCount> disks;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus peer = status(member);
    if (peer.reachable) disks.at(member) = {peer.running, peer.disk_lost, peer.restored_ms, peer.standing};
  }
  return disks;
}

bool Peers::is_stranded(int member) const {
  const Tether tether = status(member).tethers.notes.tether;
  const auto is_kept_out = [&](int peer) {
    return peer != member && tether.cuts_off(peer) && status(peer).reachable;
  };
  return std::ranges::any_of(std::array{0, 1, 2}, is_kept_out) &&
         (tether.partner == kNoMember || !status(tether.partner).running);
}

std::string Peers::problem() const {
  std::vector<std::string> missing;
  int disowner = kNoMember;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus peer = status(member);
    if (peer.reachable && peer.running) continue;
    if (port_.is_disowned_by(member)) {
      disowner = member;
      continue;
    }
    const CoordinatorAddress address = port_.address(member);
    missing.push_back(fmt::format("coordinator {} ({}:{}) {}", member, address.host, address.api_port,
                                  peer.too_old ? "is too old to be upgraded in turn, so upgrade it now"
                                  : peer.stall != Stall::kNone ? "has a disk or an etcd that hangs"
                                  : !peer.reachable            ? "is unreachable"
                                  : peer.failing               ? "cannot start its etcd (see its log)"
                                                               : "waits at the start gate"));
  }
  // A machine that may have been replaced gets no advice on how to let it in.
  if (disowner != kNoMember) {
    missing.push_back(fmt::format(
        "coordinator {} does not find this one at its address for coordinator {}; if this machine was "
        "replaced, turn it off, or else check that one's cluster.json and its way to this `peer_port`",
        disowner, index_));
    return fmt::format("no majority of coordinators: {}", fmt::join(missing, ", and "));
  }
  if (missing.empty()) {
    return fmt::format(
        "coordinator {} is in touch with the others but cannot write yet: it is catching up, an election is "
        "under way, or a disk has stalled or is damaged",
        index_);
  }

  if (is_outlived()) {
    return "the coordinators' disks have gone back in time: a worker or a client has seen more than they "
           "hold" +
           advice();
  }
  return fmt::format("no majority of coordinators: {}{}", fmt::join(missing, ", and "), advice());
}

int64_t Peers::last_restore_ms() const {
  return std::ranges::max(disks(), {}, &DiskView::restored_ms).restored_ms;
}

bool Peers::is_outlived() const {
  const int64_t restored_ms = last_restore_ms();
  return std::ranges::any_of(disks(), [&](const DiskView& disk) {
    return disk.standing.outlived && disk.restored_ms == restored_ms;
  });
}

std::string Peers::command(const char* name, int member) const {
  return fmt::format("`ringcheck {} --dir {}` on {}", name, status(member).folder, address(member).host);
}

std::string Peers::advice_to_restore(int source) const {
  if (source != kNoMember && is_outlived()) {
    return "; put back any later disk that is not here, or give up what only those held with " +
           command("restore", source);
  }
  if (source != kNoMember && status(source).disk_lost && status(source).vouched == 0) {
    return "; all three disks are damaged or empty, so put a sound backup on one. If there is none, keep "
           "what "
           "is left, with no telling how many of its last jobs are gone, with " +
           command("restore", source);
  }
  if (source != kNoMember) {
    return "; two disks are damaged or empty, or were put back from a copy or an image, so bring one back, "
           "or give up the jobs that only they held with " +
           command("restore", source) +
           (status(source).vouched == 0 ? std::string(". ") + kLacksItsMark : "");
  }
  return "; all three disks are damaged or empty, so put a sound backup on one. A store that gave way to a "
         "later disk is in etcd.damaged, and can be renamed to etcd";
}

std::string Peers::advice() const {
  const PeerStatus rounds = status(0);
  const GateObstacle obstacle = rounds.obstacle;
  if (obstacle == GateObstacle::kMixedClusters) {
    return "; their folders come from different clusters, so move those that do not belong to a safe place";
  }
  if (obstacle == GateObstacle::kForked) {
    return fmt::format(
        "; the disk of coordinator {} has served apart from another, and each has saved what the other "
        "lacks. Only one history can go on, so move either that folder or the other two to a safe place",
        rounds.source);
  }
  if (obstacle == GateObstacle::kTwoDisksLost) {
    std::string text = advice_to_restore(rounds.source);
    for (const int member : rounds.sole_holders) {
      text += fmt::format(
          ". Coordinator {} has saved what a restore would give up, though it would keep the files in "
          "etcd.given-up. Its disk is {}",
          member,
          status(member).disk_lost ? "damaged, so look for a sound copy first, or move the other two folders "
                                     "to a safe place to restore what is left on it"
          : status(member).restored_ms == last_restore_ms()
              ? "of another history; to go on with it, move the other two folders to a safe place"
              : "from before the last restore; to go on with it, move the folders that "
                "were restored to a safe place");
    }
    return text;
  }
  if (obstacle == GateObstacle::kNoCluster) {
    return "; they hold no job store, so put a backup on one and restore it, or found a new cluster, which "
           "voids all earlier tokens, with " +
           command("found", rounds.source);
  }
  if (is_outlived()) return "; once all three run, they name the disk to restore from";
  const int reachable = status(0).reachable + status(1).reachable + status(2).reachable;
  if (reachable == kCoordinatorCount) return "";
  if (reachable == 1) return "; bring the others back";
  return advice_to_rejoin();
}

std::string Peers::advice_to_rejoin() const {
  const std::array<DiskView, kCoordinatorCount> all = disks();
  bool rejoining_helps = true;
  bool overrules_workers = false;
  std::vector<std::string> commands;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (!status(member).reachable || (all.at(member).running && !is_stranded(member))) continue;
    overrules_workers |= is_stranded(member);
    rejoining_helps =
        rejoining_helps && rejoin_bar(member, all) == RejoinBar::kNone && !all.at(member).standing.behind;
    commands.push_back(command("rejoin", member));
  }
  if (!rejoining_helps || commands.empty()) return "; bring back or replace each one that is unreachable";
  return fmt::format(
      "; a coordinator cannot prove that its disk is current, and no workers have yet settled that, so bring "
      "back the unreachable, or, if no backup was put in its place{}, run {}",
      overrules_workers ? " and no worker is merely paused or cut off" : "", fmt::join(commands, " and "));
}

}  // namespace ringcheck::coordinator
