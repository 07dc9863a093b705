// The real process around a Worker: sockets, files, threads and the compiler.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/tls.h"
#include "search/assignment.h"

namespace ringcheck::fleet {

struct WorkerOptions {
  // Called at the start, and again from another thread while one does not answer. It may throw InputError.
  std::function<std::vector<net::Address>()> list_coordinators;
  net::Tls tls_to_workers;
  net::Tls tls_to_coordinators;
  std::filesystem::path dir;
  std::string name;           // Empty for its advertised address.
  std::string domain;         // Empty for the host of that address.
  net::Address listen;        // Port 0 for any.
  net::Address advertise;     // Port 0 for the one that it listens on.
  uint64_t memory_bytes = 0;  // 0 for most of the machine's.
  uint64_t disk_bytes = 0;    // 0 for most of what is free.
  uint32_t hang_limit_s = 120;
  uint32_t notice_s = 25;   // How long it may hand over its work after SIGTERM.
  uint32_t lifetime_s = 0;  // The longest that a worker is expected to last, or 0 for the usual.
};

// Serves until the process is killed, which is safe at any moment. Throws InputError if it cannot start.
[[noreturn]] void run_worker(const WorkerOptions& options);

}  // namespace ringcheck::fleet
