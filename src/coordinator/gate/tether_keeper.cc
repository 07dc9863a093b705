#include "coordinator/gate/tether_keeper.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "coordinator/common/small_file.h"
#include "coordinator/gate/gate_json.h"

namespace ringcheck::coordinator {
namespace {

constexpr Duration kTestimonyLasts = 3s;

}  // namespace

TetherKeeper::TetherKeeper(int index, const Folder& folder, const EtcdClient& etcd, const Peers& peers,
                           PeerPort& port)
    : index_(index),
      path_(folder.data() / "tether"),
      etcd_(etcd),
      peers_(peers),
      port_(port),
      saved_(load()) {
  view_.takes_part = true;
  view_.notes = saved_;
  if (saved_.tether.number != 0) port_.confine_etcd(saved_.tether.partner);
}

void TetherKeeper::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (rest(stop, 20ms)) {
      try {
        catch_up();
      } catch (const EtcdError& error) {
        spdlog::debug("{}", error.what());
      }
    }
  });
}

void TetherKeeper::hear(const fleet::Testimony& worker) {
  const std::lock_guard lock(mutex_);
  auto place = std::ranges::lower_bound(workers_, worker.folder, {},
                                        [](const auto& heard) { return heard.first.folder; });
  if (place == workers_.end() || place->first.folder != worker.folder) place = workers_.emplace(place);
  *place = {worker, Clock::now()};
}

TetherView TetherKeeper::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

TetherScene TetherKeeper::scene() {
  std::array<TetherView, kCoordinatorCount> members;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const PeerStatus status = peers_.status(member);
    members.at(member) = status.tethers;
    members.at(member).reachable = status.reachable;
    members.at(member).running = status.running;
  }
  const std::lock_guard lock(mutex_);
  const auto oldest = Clock::now() - kTestimonyLasts;
  std::erase_if(workers_, [&](const auto& heard) { return heard.second < oldest; });
  in_reach_.clear();
  for (const auto& heard : workers_) in_reach_.push_back(heard.first);
  return {index_, members, in_reach_, unix_time_ms()};
}

TetherNotes TetherKeeper::load() const {
  const std::optional<std::string> text = SmallFile(path_, O_RDONLY).read_checked();
  return text ? nlohmann::json::parse(*text).get<TetherNotes>() : TetherNotes();
}

void TetherKeeper::save(const TetherNotes& notes) {
  write_small_file(path_, nlohmann::json(notes).dump());
  saved_ = notes;
}

// The others rely on the ends of their tethers that this member shows, so those must be on its disk first.
void TetherKeeper::adopt(const TetherNotes& notes) {
  const Tether before = view().notes.tether;
  if (before.number == 0 && notes.tether.number != 0) {
    port_.confine_etcd(notes.tether.partner);
    spdlog::info("{} workers can vouch for this disk from now on", notes.tether.panel.size());
  } else if (before.number != 0 && notes.tether.number == 0) {
    port_.confine_etcd(std::nullopt);
    spdlog::info("workers no longer vouch for this disk");
  }
  std::unique_lock lock(mutex_);
  view_.notes.tether = notes.tether;
  view_.notes.ended.at(index_) = notes.ended.at(index_);
  lock.unlock();
  if (notes != saved_) save(notes);
  lock.lock();
  view_.notes = notes;
}

void TetherKeeper::advance() {
  TetherScene now = scene();
  Tether& own = now.members.at(index_).notes.tether;
  if (const std::lock_guard lock(mutex_); own.number == proven_) own.unproven = false;
  try {
    adopt(next_notes(now));
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
}

void TetherKeeper::tie_at_stop(int partner) {
  const TetherScene now = scene();
  const TetherNotes& notes = now.members.at(index_).notes;
  if (notes.tether.number == 0 && (partner == kNoMember || now.members.at(partner).takes_part))
    adopt({new_tether(now, partner), notes.ended});
}

bool TetherKeeper::take_workers_word(const std::function<bool(int peer)>& disk_is_fit) {
  const TetherScene now = scene();
  const TetherNotes& notes = now.members.at(index_).notes;
  const std::optional<Tether> tether = vouched_tether(now);
  if (!tether || on_disk() != notes.tether || !disk_is_fit(now.only_peer())) return false;
  adopt({*tether, notes.ended});
  return true;
}

void TetherKeeper::untie() {
  TetherNotes notes = view().notes;
  saved_ = load();
  const int64_t number = std::max(std::exchange(notes.tether, {}).number, saved_.tether.number);
  if (number != 0) notes.ended.at(index_) = std::max({notes.ended.at(index_), number, unix_time_ms()});
  adopt(notes);
}

// A write that this member's etcd carries out shows that it holds all that was committed before.
void TetherKeeper::catch_up() {
  const PeerStatus own = peers_.status(index_);
  if (!own.running || !own.tethers.notes.tether.unproven) return;
  etcd_.commit({}, 2s);
  const std::lock_guard lock(mutex_);
  proven_ = own.tethers.notes.tether.number;
}

}  // namespace ringcheck::coordinator
