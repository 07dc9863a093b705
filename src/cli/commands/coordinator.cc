// `ringcheck coordinator`: runs one coordinator, in the foreground.
#include "coordinator/coordinator.h"

#include "cli/command.h"

namespace ringcheck::cli {
namespace {

Action define_coordinator(CLI::App& app) {
  auto options = std::make_shared<coordinator::CoordinatorOptions>();
  app.add_option("--cluster", options->cluster_file,
                 "The cluster.json that holds its ports and its peers' addresses")
      ->type_name("PATH")
      ->envname("RINGCHECK_CLUSTER")
      ->required();
  app.add_option("--index", options->index, "Which of that file's coordinators this is: 0, 1 or 2")
      ->type_name("N")
      ->check(CLI::Range(0, kCoordinatorCount - 1).description(""))
      ->required();
  app.add_option("--dir", options->dir, "The folder for its copy of the job store")
      ->type_name("DIR")
      ->required();
  app.add_option("--listen", options->listen_host,
                 "The address to listen on; 0.0.0.0 for all (default 127.0.0.1)")
      ->type_name("HOST");
  CLI::Option* certificate =
      app.add_option("--tls-cert", options->tls_certificate, "Your own certificate chain for the API, as PEM")
          ->type_name("FILE");
  certificate->needs(app.add_option("--tls-key", options->tls_key, "That certificate's private key")
                         ->type_name("FILE")
                         ->needs(certificate));
  // Gains an API that a proxy can put its own TLS in front of; no gain in speed was measured. Off, since
  // tokens and variants then travel in the clear. Turn it on only behind such a proxy. See journal/tls.md.
  app.add_flag("--plain-http", options->plain_http,
               "Serve the API without TLS too, for a proxy that adds it");
  app.add_option("--etcd", options->etcd, "The etcd program (default: etcd on PATH)")->type_name("PATH");
  app.add_option("--store-quota", options->store_quota_bytes, "The job store's size limit (default 8G)")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->check(CLI::Range(uint64_t{1} << 20, uint64_t{1} << 40).description(""))
      ->type_name("SIZE");
  app.add_option("--worker-timeout", options->worker_silence_s,
                 "A worker silent for this long is lost (default 8)")
      ->type_name("SECONDS")
      ->check(CLI::Range(1.0, 3600.0).description(""));
  return [options]() -> ExitStatus { coordinator::run_coordinator(*options); };
}

const Command kCoordinator("coordinator", Section::kOperate, "Run one of a cluster's three coordinators",
                           define_coordinator);

}  // namespace
}  // namespace ringcheck::cli
