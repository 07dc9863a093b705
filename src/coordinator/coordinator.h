// One coordinator: its etcd behind the start gate, the job log, the scheduler when it is elected, and the
// API.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/cluster_file.h"

#include "base/service_limits.h"

namespace ringcheck::coordinator {

struct CoordinatorOptions {
  std::filesystem::path cluster_file;
  int index = 0;  // Its place in the cluster file.
  std::filesystem::path dir;
  std::string listen_host = "127.0.0.1";
  std::filesystem::path tls_certificate;  // With its key, if the operator has one for the API.
  std::filesystem::path tls_key;
  bool plain_http = false;
  std::string etcd = "etcd";
  uint64_t store_quota_bytes = kDefaultQuotaBytes;
  double worker_silence_s = 8;
};

// Serves until SIGTERM or SIGINT, and then ends the process. Nothing is left to flush, so stopping and
// crashing are the same. Call it before any other thread exists. Throws InputError if it cannot start.
[[noreturn]] void run_coordinator(const CoordinatorOptions& options);

}  // namespace ringcheck::coordinator
