#include "coordinator/coordinator.h"

#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/build_id.h"
#include "coordinator/api/api.h"
#include "coordinator/api/issued_certificate.h"
#include "coordinator/common/home.h"
#include "coordinator/common/restart.h"
#include "coordinator/common/zone.h"
#include "coordinator/gate/gatekeeper.h"
#include "coordinator/gate/rebuild.h"
#include "coordinator/gate/stall_watch.h"
#include "coordinator/gate/store_owner.h"
#include "coordinator/store/bookmarks.h"
#include "coordinator/store/scrubber.h"
#include "coordinator/store/stored_history.h"
#include "net/address.h"
#include "net/endpoint.h"

namespace ringcheck::coordinator {
namespace {

// Every thread inherits the mask, so these signals reach only sigwait().
sigset_t prepare_process() {
  sigset_t endings;
  sigemptyset(&endings);
  sigaddset(&endings, SIGTERM);
  sigaddset(&endings, SIGINT);
  sigaddset(&endings, kRestartSignal);
  pthread_sigmask(SIG_BLOCK, &endings, nullptr);
  std::signal(SIGPIPE, SIG_IGN);

  net::raise_descriptor_limit();  // Each worker holds a connection.
  // Each heap keeps what its threads have freed, and by default large blocks come to be kept too.
  mallopt(M_ARENA_MAX, 2);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("coordinator"));
  return endings;
}

HttpOptions http_options(const CoordinatorOptions& options, const ClusterFile& cluster) {
  HttpOptions http{.listen = {options.listen_host, cluster.coordinators.at(options.index).api_port},
                   .plain_http = options.plain_http};
  if (options.tls_certificate.empty()) {
    http.make_tls = [issued = IssuedCertificate(cluster, options.index)]() mutable {
      return issued.at(unix_time_ms());
    };
  } else {
    http.make_tls = [=] { return net::tls_of_api(options.tls_certificate, options.tls_key); };
  }
  return http;
}

}  // namespace

void run_coordinator(const CoordinatorOptions& options) {
  const sigset_t endings = prepare_process();
  const ClusterFile cluster = read_cluster_file(options.cluster_file);
  const CoordinatorAddress& address = cluster.coordinators.at(options.index);

  const Folder folder(options.dir, options.index);
  note_cluster_file(folder.path(), options.cluster_file);
  settle_rebuild(folder);
  require_own_store(folder.data(), options.index);
  EtcdProcess process(options.etcd, folder, options.index);
  const EtcdClient etcd(folder.socket_path(Folder::client_socket()));
  PeerPort port(options.cluster_file, options.index, options.listen_host, folder);
  StallWatch stalls(folder, process, etcd);
  Peers peers(options.index, port);
  HighWater high_water(folder.data());
  const KeptDatabases kept(folder);
  TetherKeeper tethers(options.index, folder, etcd, peers, port);
  Gatekeeper gate(options.index, folder, cluster.credentials, process, etcd, high_water, peers, port, tethers,
                  {[&](LogPosition vouched) { return read_history(kept, vouched); },
                   [&](LogPosition entry) { return lacks_entry(etcd, entry); }});
  Replicas replicas(
      options.index, etcd, high_water,
      {[&](int member) { return peers.status(member).running; },
       [&](int member, const nlohmann::json& request, Duration timeout) {
         return port.call(member, "copy", request, timeout);
       },
       [&] { return kept.has_replaced(); }, std::bind_front(&KeptDatabases::visit_database, &kept)});
  port.handle("copy", 12, [&](const nlohmann::json& request) { return replicas.answer(request); });
  const Gaps gaps(replicas, kept, [&](int member, const nlohmann::json& request, Duration timeout) {
    return port.call(member, "gaps", request, timeout);
  });
  port.handle("gaps", 2, [&](const nlohmann::json& request) { return gaps.answer(request); });
  JobLog log(etcd, replicas,
             {[&] { return peers.majority_runs(); }, [&] { return peers.problem(); },
              [&] { gate.note_failed_sync(); },
              [&](int member) {
                if (member == options.index) return std::optional(own_release());
                return peers.status(member).release_to_heed();
              },
              [&] { return peers.furthest_vouched(); },
              [] { ask_for_restart("the others have given up an entry of the job log"); }});
  Bookmarks bookmarks(cluster.coordinator_key(), log,
                      [&](LogPosition missed) { gate.note_outlived(missed); });
  Allowance allowance([&] {
    return log.read(
        [&](const JobIndex& index) { return allowance_beside(index, options.store_quota_bytes); });
  });
  StoredTexts texts(allowance);
  JobStore store(etcd, replicas, log, texts.for_store(), options.store_quota_bytes);
  Scrubber scrubber(folder, kept, replicas, gaps, log, store.blobs());
  const FleetOptions fleet{.listen = net::Address{options.listen_host, address.worker_port}.text(),
                           .tls = net::tls_of_coordinator(cluster),
                           .silence_ms = static_cast<int64_t>(options.worker_silence_s * 1000),
                           .exchange_bookmark = std::bind_front(&Bookmarks::exchange, &bookmarks),
                           .exchange_bar_list = std::bind_front(&BarLists::exchange, &bookmarks.bar_lists()),
                           .ended_tethers = [&] { return tethers.ended(); },
                           .hear = std::bind_front(&TetherKeeper::hear, &tethers)};
  Leadership leadership(options.index, bookmarks.bar_lists().key(), fleet, etcd, log, store, peers, port);
  Api api(cluster.coordinator_key(), options.index, folder, log, bookmarks, store, allowance, texts, peers,
          port, leadership);
  HttpServer server(http_options(options, cluster), api);

  spdlog::info("coordinator {} of build {} serves the API on {}:{}", options.index, build_id(),
               options.listen_host, address.api_port);
  peers.start([&] {
    PeerStatus status = gate.status();
    status.ready = status.running && log.ready();
    status.checking = log.checking();
    status.troubled = !log.troubles().lasting().empty();
    status.token = leadership.token();
    status.release = own_release();
    status.stall = stalls.stall();
    status.utc_offset_s = own_utc_offset_s();
    return status;
  });
  scrubber.start();
  port.start();
  log.start();
  bookmarks.start();
  leadership.start();
  server.start();
  gate.start();

  int received = 0;
  sigwait(&endings, &received);
  spdlog::info("stopping on signal {}", received);
  gate.stop_cleanly();
  kept.release();
  if (received == kRestartSignal) restart_process();
  std::_Exit(0);
}

}  // namespace ringcheck::coordinator
