// TLS in which both ends prove that they hold one key, with no certificates.
#pragma once

#include <openssl/types.h>

#include <string>

namespace ringcheck::coordinator {

// Sets up a TLS 1.2 context, as client and as server. `key` must outlive it.
void require_shared_key(SSL_CTX* handle, std::string& key);

}  // namespace ringcheck::coordinator
