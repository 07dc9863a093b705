// Who proves what to whom, on each kind of connection.
//
//   coordinator - coordinator   both hold coordinator.key, as a TLS pre-shared key
//   worker - worker             both hold worker.key, likewise
//   worker - coordinator        each signs with the authority key that follows from its own secret
//   client - coordinator        the coordinator shows a certificate for its host; the client then sends a
//   token
//
// A worker knows only the public half of the coordinators' key, from cluster.json, so it cannot pass for one.
// Between nodes neither names nor dates count, so a wrong clock or a moved machine breaks no link.
//
// The functions throw InputError if a file that they need is missing or wrong. A Tls is thread-safe.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/cluster_file.h"

namespace ringcheck::net {

using Tls = std::shared_ptr<SSL_CTX>;

Tls tls_among_coordinators(const ClusterFile& cluster);
Tls tls_among_workers(const ClusterFile& cluster);
Tls tls_of_worker(const ClusterFile& cluster);       // Towards coordinators.
Tls tls_of_coordinator(const ClusterFile& cluster);  // Towards workers.

Tls tls_of_client(const ClusterFile& cluster);
Tls tls_of_api(const ClusterFile& cluster,
               int index);  // With a new certificate from the cluster's authority.
Tls tls_of_api(const std::filesystem::path& certificate_chain, const std::filesystem::path& key);

// The value for ClusterFile::authority. It needs coordinator.key.
std::string authority_pem(const ClusterFile& cluster);

}  // namespace ringcheck::net
