// All traffic between coordinators: their calls to each other, and their etcds' own connections.
//
// Each etcd knows its peers only as sockets in its own folder. What it sends there is carried to the peer's
// port and handed to the etcd behind it. So etcd has no port of its own, and never learns an address that
// could change.
//
// Two processes must never act as one member, as they would if a machine that was replaced booted again. So
// each draws an id, and a caller is served only if it is the process that answers at its member's address.
//
// Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "base/cluster_file.h"
#include "coordinator/common/clock.h"
#include "coordinator/common/folder.h"

namespace ringcheck::coordinator {

class PeerPort {
 public:
  // It may block, since each has threads of its own. If it throws, the call fails.
  using Handler = std::function<nlohmann::json(const nlohmann::json& request)>;

  // Listens at once. Throws InputError if it cannot.
  PeerPort(const std::filesystem::path& cluster_file, int index, const std::string& listen_host,
           const Folder& folder);
  ~PeerPort();

  // Set every handler before start(), and keep them valid until stop() has returned.
  void handle(const std::string& name, size_t threads, Handler handler);
  void start();
  void stop();

  // The cluster file is read again every few seconds, so a peer can move without a restart of the others.
  CoordinatorAddress address(int member) const;

  // From its return on, etcd has pipes only to that member, if it is one. With no value, to both peers again.
  void confine_etcd(std::optional<int> partner);
  uint64_t ended_pipes(int member) const;

  // Whether that member refused the last call because it does not find this process at its address.
  bool is_disowned_by(int member) const;

  // Nothing, if the call fails or is late. It may still take effect. A coordinator may call itself.
  std::optional<nlohmann::json> call(int member, const std::string& name, const nlohmann::json& request,
                                     Duration timeout);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ringcheck::coordinator
