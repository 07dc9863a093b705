#include "coordinator/link/shared_key_tls.h"

#include <openssl/ssl.h>

#include <cstdio>

#include "base/error.h"

namespace ringcheck::coordinator {
namespace {

// Asio keeps its own pointer in the context's first slot.
int link_key_slot() {
  static const int kSlot = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kSlot;
}

unsigned copy_link_key(SSL* ssl, unsigned char* key, unsigned room) {
  const auto* secret =
      static_cast<const std::string*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), link_key_slot()));
  return secret->copy(reinterpret_cast<char*>(key), room);
}

}  // namespace

// The one cipher suite allowed has no certificates, so the shared key is the only way through the handshake.
void require_shared_key(SSL_CTX* handle, std::string& key) {
  ensure(SSL_CTX_set_cipher_list(handle, "ECDHE-PSK-CHACHA20-POLY1305") == 1,
         "OpenSSL lacks the links' cipher");
  SSL_CTX_set_options(handle, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_ex_data(handle, link_key_slot(), &key);
  SSL_CTX_set_psk_server_callback(handle, [](SSL* ssl, const char*, unsigned char* out, unsigned room) {
    return copy_link_key(ssl, out, room);
  });
  SSL_CTX_set_psk_client_callback(handle, [](SSL* ssl, const char*, char* identity, unsigned identity_room,
                                             unsigned char* out, unsigned room) {
    std::snprintf(identity, identity_room, "coordinator");
    return copy_link_key(ssl, out, room);
  });
}

}  // namespace ringcheck::coordinator
