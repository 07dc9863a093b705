// Certificates that follow from a secret. The secret fixes an authority's key and name, so every machine that
// holds it can stand for that authority or issue under it, and no private key is stored or copied.
// Thread-safe.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace ringcheck::net {

using Certificate = std::shared_ptr<X509>;

struct CertifiedKey {
  std::shared_ptr<EVP_PKEY> key;
  Certificate certificate;
};

// Its certificate lets it vouch only for these hosts and for loopback, so a browser that trusts it puts no
// other site at risk. Throws InputError if a host is neither a name nor an address.
CertifiedKey authority_of(std::string_view secret, const std::vector<std::string>& hosts = {});

// A new key for a server at this host or on loopback, certified for two years.
CertifiedKey issue(const CertifiedKey& authority, const std::string& host);

std::string to_pem(const Certificate& certificate);

// The same for each certificate of one key, whenever it was signed.
std::string key_digest(const Certificate& certificate);

// Throws InputError, which calls the text `name`, unless it holds at least one.
std::vector<Certificate> certificates_in(std::string_view pem, std::string_view name);

}  // namespace ringcheck::net
