#include "net/secrets.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstring>

#include <memory>

#include "base/error.h"

namespace ringcheck::net {
namespace {

using SigningKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using SigningContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

SigningKey signing_key_of(std::string_view secret) {
  const std::string seed = keyed_hash(secret, "own links");
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, octets(seed), seed.size()), EVP_PKEY_free};
}

}  // namespace

std::string random_bytes(size_t count) {
  std::string bytes(count, '\0');
  ensure(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1,
         "the system gives no random bytes");
  return bytes;
}

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) std::memcpy(&id, random_bytes(sizeof id).data(), sizeof id);
  return id;
}

std::string keyed_hash(std::string_view key, std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  ensure(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
              reinterpret_cast<const unsigned char*>(message.data()), message.size(),
              reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr,
         "HMAC failed");
  return digest;
}

std::string public_key_of(std::string_view secret) {
  std::string key(kPublicKeyBytes, 0);
  size_t size = key.size();
  ensure(EVP_PKEY_get_raw_public_key(signing_key_of(secret).get(),
                                     reinterpret_cast<unsigned char*>(key.data()), &size) == 1,
         "OpenSSL lacks Ed25519");
  return key;
}

std::string sign(std::string_view secret, std::string_view message) {
  const SigningKey key = signing_key_of(secret);
  const SigningContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(kSignatureBytes, 0);
  size_t size = signature.size();
  ensure(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
             EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                            octets(message), message.size()) == 1,
         "OpenSSL cannot sign");
  return signature;
}

bool is_signed(std::string_view public_key, std::string_view message, std::string_view signature) {
  const SigningKey key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, octets(public_key), public_key.size()),
      EVP_PKEY_free);
  const SigningContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  return key != nullptr && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), octets(signature), signature.size(), octets(message),
                          message.size()) == 1;
}

}  // namespace ringcheck::net
