#include "net/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/printable.h"
#include "net/secrets.h"

namespace ringcheck::net {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kAuthorityDays = 30 * 365;
constexpr int kServerDays = 2 * 365;  // Apple's browsers refuse more than 825.

// P-256, which every browser takes. The bytes around the scalar are an ECPrivateKey of RFC 5915.
Key key_from(std::string_view secret) {
  std::string scalar = keyed_hash(secret, "authority key");
  scalar[0] &= 0x7f;  // Below the order of the curve.
  const std::string der =
      "\x30\x31\x02\x01\x01\x04\x20" + scalar + "\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
  const auto* bytes = reinterpret_cast<const unsigned char*>(der.data());
  return {d2i_PrivateKey(EVP_PKEY_EC, nullptr, &bytes, std::ssize(der)), EVP_PKEY_free};
}

// The hosts and loopback, as OpenSSL lists the names of a server, or the limits of an authority.
std::string name_list(std::vector<std::string> hosts, bool as_limits) {
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  for (std::string& host : hosts) {
    std::array<char, sizeof(in6_addr)> ignored{};
    const auto in_name = [](unsigned char c) {
      return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
    };
    if (inet_pton(AF_INET, host.c_str(), ignored.data()) == 1) {
      host = fmt::format("IP:{}{}", host, as_limits ? "/255.255.255.255" : "");
    } else if (inet_pton(AF_INET6, host.c_str(), ignored.data()) == 1) {
      host = fmt::format("IP:{}{}", host, as_limits ? "/ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "");
    } else if (!host.empty() && std::ranges::all_of(host, in_name)) {
      host.insert(0, "DNS:");
    } else {
      throw InputError(fmt::format("'{}' is neither a host's name nor an address", printable(host)));
    }
    if (as_limits) host.insert(0, "permitted;");
  }
  return fmt::format("{}", fmt::join(hosts, ","));
}

// With no issuer, the key certifies itself. It is valid from yesterday, for machines whose clocks are behind.
CertifiedKey certify(const Key& key, const std::string& name, int days, Extensions extensions,
                     const CertifiedKey* issuer) {
  ensure(key != nullptr, "OpenSSL cannot make a P-256 key");
  CertifiedKey made{key, {X509_new(), X509_free}};
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.insert(extensions.end(),
                    {{NID_subject_key_identifier, "hash"}, {NID_authority_key_identifier, "keyid:always"}});
  for (const auto& [id, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
    ensure(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1, "OpenSSL refuses " + value);
    X509_EXTENSION_free(extension);
  }
  ensure(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "OpenSSL cannot sign a certificate");
  return made;
}

}  // namespace

CertifiedKey authority_of(std::string_view secret, const std::vector<std::string>& hosts) {
  const std::string mark = keyed_hash(secret, "authority name").substr(0, 4);
  const std::vector<uint8_t> digits(mark.begin(), mark.end());
  return certify(key_from(secret), fmt::format("ringcheck cluster {:02x}", fmt::join(digits, "")),
                 kAuthorityDays,
                 {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                  {NID_key_usage, "critical,keyCertSign,digitalSignature"},
                  {NID_name_constraints, "critical," + name_list(hosts, true)}},
                 nullptr);
}

CertifiedKey issue(const CertifiedKey& authority, const std::string& host) {
  return certify({EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free}, "ringcheck coordinator",
                 kServerDays,
                 {{NID_basic_constraints, "critical,CA:FALSE"},
                  {NID_key_usage, "critical,digitalSignature"},
                  {NID_ext_key_usage, "serverAuth"},
                  {NID_subject_alt_name, name_list({host}, false)}},
                 &authority);
}

std::string to_pem(const Certificate& certificate) {
  const Bio text(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(text.get(), certificate.get());
  std::string pem(BIO_ctrl_pending(text.get()), '\0');
  BIO_read(text.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

std::string key_digest(const Certificate& certificate) {
  std::vector<uint8_t> digest(EVP_MD_get_size(EVP_sha256()));
  ensure(X509_pubkey_digest(certificate.get(), EVP_sha256(), digest.data(), nullptr) == 1,
         "OpenSSL cannot hash a key");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::vector<Certificate> certificates_in(std::string_view pem, std::string_view name) {
  const Bio text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  std::vector<Certificate> found;
  while (X509* one = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    found.emplace_back(one, X509_free);
  if (found.empty()) throw InputError(fmt::format("{} holds no certificate in PEM form", name));
  return found;
}

}  // namespace ringcheck::net
