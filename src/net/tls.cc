#include "net/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "base/error.h"
#include "net/certificates.h"
#include "net/secrets.h"

namespace ringcheck::net {
namespace {

// `kept` lives as long as the context, for its callbacks.
Tls new_context(int oldest_version, const std::shared_ptr<void>& kept = nullptr) {
  Tls tls(SSL_CTX_new(TLS_method()), [kept](SSL_CTX* context) { SSL_CTX_free(context); });
  ensure(tls != nullptr, "OpenSSL cannot start");
  SSL_CTX_set_min_proto_version(tls.get(), oldest_version);
  SSL_CTX_set_options(tls.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_session_cache_mode(tls.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls.get(), 0);
  return tls;
}

Tls new_link_context(const std::shared_ptr<void>& kept) {
  Tls tls = new_context(TLS1_3_VERSION, kept);
  ensure(SSL_CTX_set_ciphersuites(tls.get(), "TLS_AES_128_GCM_SHA256") == 1 &&
             SSL_CTX_set1_groups_list(tls.get(), "X25519:P-256:P-384") == 1,
         "OpenSSL lacks the links' ciphers");
  return tls;
}

unsigned copy_shared_key(SSL* ssl, unsigned char* key, unsigned room) {
  const auto* shared = static_cast<const std::string*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  return shared->copy(reinterpret_cast<char*>(key), room);
}

// A listener has no certificate and a dialer trusts none, so the key is the only way through the handshake.
Tls with_shared_key(const std::string& secret) {
  const auto key = std::make_shared<std::string>(keyed_hash(secret, "peer links"));
  Tls tls = new_link_context(key);
  SSL_CTX_set_app_data(tls.get(), key.get());
  SSL_CTX_set_psk_server_callback(tls.get(), [](SSL* ssl, const char*, unsigned char* out, unsigned room) {
    return copy_shared_key(ssl, out, room);
  });
  SSL_CTX_set_psk_client_callback(tls.get(), [](SSL* ssl, const char*, char* identity, unsigned identity_room,
                                                unsigned char* out, unsigned room) {
    std::snprintf(identity, identity_room, "node");
    return copy_shared_key(ssl, out, room);
  });
  return tls;
}

Tls showing(Tls tls, const CertifiedKey& own) {
  ensure(SSL_CTX_use_cert_and_key(tls.get(), own.certificate.get(), own.key.get(), nullptr, 1) == 1,
         "OpenSSL refuses a certificate that it made");
  return tls;
}

// The handshake itself proves that the other end holds the key of the certificate that it shows.
Tls with_known_keys(const std::string& secret, const Certificate& other_end) {
  Tls tls = new_link_context(other_end);
  const auto has_known_key = [](X509_STORE_CTX* shown, void* known) {
    const EVP_PKEY* key = X509_get0_pubkey(X509_STORE_CTX_get0_cert(shown));
    if (key != nullptr && EVP_PKEY_eq(key, X509_get0_pubkey(static_cast<X509*>(known))) == 1) return 1;
    X509_STORE_CTX_set_error(shown, X509_V_ERR_CERT_REJECTED);
    return 0;
  };
  SSL_CTX_set_verify(tls.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(tls.get(), has_known_key, other_end.get());
  return showing(tls, authority_of(secret));
}

Certificate authority_certificate(const ClusterFile& cluster) {
  if (cluster.authority.empty() && !std::filesystem::exists(cluster.credentials / "coordinator.key")) {
    throw InputError(
        "cluster.json has no `authority` to check the coordinators by; run `ringcheck credentials --dir DIR` "
        "on the folder that has the cluster's keys, and copy its cluster.json here");
  }
  return certificates_in(cluster.authority.empty() ? authority_pem(cluster) : cluster.authority,
                         "the `authority` of cluster.json")[0];
}

}  // namespace

Tls tls_among_coordinators(const ClusterFile& cluster) { return with_shared_key(cluster.coordinator_key()); }

Tls tls_among_workers(const ClusterFile& cluster) { return with_shared_key(cluster.worker_key()); }

Tls tls_of_worker(const ClusterFile& cluster) {
  return with_known_keys(cluster.worker_key(), authority_certificate(cluster));
}

Tls tls_of_coordinator(const ClusterFile& cluster) {
  return with_known_keys(cluster.coordinator_key(), authority_of(cluster.worker_key()).certificate);
}

Tls tls_of_client(const ClusterFile& cluster) {
  std::vector<Certificate> trusted;
  if (!cluster.api_ca.empty()) trusted = certificates_in(cluster.api_ca, "the `api_ca` of cluster.json");
  if (trusted.empty() || !cluster.authority.empty()) trusted.push_back(authority_certificate(cluster));
  Tls tls = new_context(TLS1_2_VERSION);
  X509_STORE* store = SSL_CTX_get_cert_store(tls.get());
  for (const Certificate& one : trusted) X509_STORE_add_cert(store, one.get());
  X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);  // The operator may name an intermediate authority.
  SSL_CTX_set_verify(tls.get(), SSL_VERIFY_PEER, nullptr);
  return tls;
}

Tls tls_of_api(const ClusterFile& cluster, int index) {
  return showing(new_context(TLS1_2_VERSION),
                 issue(authority_of(cluster.coordinator_key()), cluster.coordinators.at(index).host));
}

Tls tls_of_api(const std::filesystem::path& certificate_chain, const std::filesystem::path& key) {
  const auto check = [](int result, const std::filesystem::path& file, const char* role) {
    if (result == 1) return;
    const auto error = ERR_peek_error();
    const char* why =
        ERR_SYSTEM_ERROR(error) ? std::strerror(ERR_GET_REASON(error)) : ERR_reason_error_string(error);
    throw InputError(
        fmt::format("cannot use {} as {}: {}", file.string(), role, why != nullptr ? why : "unknown"));
  };
  Tls tls = new_context(TLS1_2_VERSION);
  ERR_clear_error();
  SSL_CTX_set_default_passwd_cb(tls.get(),
                                [](char*, int, int, void*) { return 0; });  // Never ask a terminal.
  check(SSL_CTX_use_certificate_chain_file(tls.get(), certificate_chain.c_str()), certificate_chain,
        "a PEM certificate");
  const char* role = "the certificate's key, in PEM form with no password";
  check(SSL_CTX_use_PrivateKey_file(tls.get(), key.c_str(), SSL_FILETYPE_PEM), key, role);
  check(SSL_CTX_check_private_key(tls.get()), key, role);
  return tls;
}

std::string authority_pem(const ClusterFile& cluster) {
  std::vector<std::string> hosts;
  std::ranges::transform(cluster.coordinators, std::back_inserter(hosts), &CoordinatorAddress::host);
  return to_pem(authority_of(cluster.coordinator_key(), hosts).certificate);
}

}  // namespace ringcheck::net
