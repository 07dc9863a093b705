#include "coordinator/gate/witness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "coordinator/common/small_file.h"
#include "coordinator/gate/gate_json.h"

namespace ringcheck::coordinator {

Witness::Witness(int index, const Folder& folder, const EtcdClient& etcd, const Peers& peers)
    : index_(index), path_(folder.path() / "seen"), etcd_(etcd), peers_(peers) {
  if (const auto text = SmallFile(path_, O_RDONLY).read_checked()) seen_ = nlohmann::json::parse(*text);
}

void Witness::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (rest(stop, 250ms)) {
      look_at_own_etcd();
      try {
        note();
      } catch (const std::system_error& error) {
        spdlog::debug("{}", error.what());
      }
    }
  });
}

void Witness::retire() {
  thread_ = {};
  std::filesystem::remove(path_);
}

Sighting Witness::own() const {
  const std::lock_guard lock(mutex_);
  return own_;
}

Sightings Witness::seen() const {
  const std::lock_guard lock(mutex_);
  return seen_;
}

// The restore is read first. If another comes meanwhile, the sighting is of a history that has ended.
void Witness::look_at_own_etcd() {
  const int64_t restored_ms = peers_.status(index_).restored_ms;
  try {
    const EtcdStatus status = etcd_.status(200ms);
    const std::lock_guard lock(mutex_);
    own_ = {status.cluster, restored_ms, status.applied};
  } catch (const EtcdError&) {
    return;  // The last sighting stays true.
  }
}

void Witness::note() {
  Sightings now = seen();
  for (int member = 0; member < kCoordinatorCount; ++member) {
    if (const Sighting told = peers_.status(member).sighting; told.index != 0) now.at(member) = told;
  }
  if (const std::lock_guard lock(mutex_); std::exchange(seen_, now) == now) return;
  write_small_file(path_, nlohmann::json(now).dump());
}

}  // namespace ringcheck::coordinator
