#include "shard/encoding/codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace ringcheck::shard {
namespace {

constexpr size_t kGroupWords = 8;

// A bit for each byte of the word that is not zero.
uint8_t nonzero_bytes(uint64_t word) {
  constexpr uint64_t kLowSeven = 0x7f7f7f7f7f7f7f7f;
  const uint64_t tops = (((word & kLowSeven) + kLowSeven) | word) & ~kLowSeven;
  return static_cast<uint8_t>((tops * 0x0002040810204081) >> 56);
}

struct PortableBytes {
  static char* pack(uint64_t word, uint8_t /*mask*/, char* out) {
    for (int shift = 0; shift < 64; shift += 8) {
      *out = static_cast<char>(word >> shift);
      out += *out != 0 ? 1 : 0;
    }
    return out;
  }

  static uint64_t unpack(uint8_t mask, const char*& in) {
    uint64_t word = 0;
    for (unsigned left = mask; left != 0; left &= left - 1) {
      word |= uint64_t{static_cast<uint8_t>(*in++)} << (8 * std::countr_zero(left));
    }
    return word;
  }
};

char* encode_portably(const uint64_t* record, uint64_t* previous, size_t words, char* out) {
  for (size_t first = 0; first < words; first += kGroupWords) {
    uint64_t differences[kGroupWords];
    unsigned present = 0;
    size_t count = 0;
    for (size_t word = first; word < std::min(words, first + kGroupWords); ++word) {
      const uint64_t difference = record[word] ^ previous[word];
      previous[word] = record[word];
      differences[count] = difference;
      present |= (difference != 0 ? 1U : 0U) << (word - first);
      count += difference != 0 ? 1 : 0;
    }
    *out = static_cast<char>(present);
    char* masks = out + 1;
    out = masks + count;
    for (size_t index = 0; index < count; ++index) {
      const uint8_t mask = nonzero_bytes(differences[index]);
      masks[index] = static_cast<char>(mask);
      out = PortableBytes::pack(differences[index], mask, out);
    }
  }
  return out;
}

template <typename Bytes>
const char* decode_by_words(const char* in, uint64_t* previous, size_t words, uint64_t* record) {
  for (size_t first = 0; first < words; first += kGroupWords) {
    const unsigned present = static_cast<uint8_t>(*in);
    if (present >> std::min(words - first, kGroupWords) != 0) return nullptr;
    const char* mask = in + 1;
    in = mask + std::popcount(present);
    for (unsigned left = present; left != 0; left &= left - 1) {
      previous[first + std::countr_zero(left)] ^= Bytes::unpack(static_cast<uint8_t>(*mask++), in);
    }
  }
  std::memcpy(record, previous, words * sizeof(uint64_t));
  return in;
}

#if defined(__x86_64__)

#define RINGCHECK_BMI2 __attribute__((target("avx2,bmi2,popcnt"), flatten))
#define RINGCHECK_AVX512 __attribute__((target("avx2,bmi2,popcnt,avx512f,avx512bw,avx512vl,avx512vbmi2")))

// Each bit of the mask, as a whole byte.
RINGCHECK_BMI2 inline uint64_t widen_to_bytes(uint8_t mask) {
  return _pdep_u64(mask, 0x0101010101010101) * 0xff;
}

struct Bmi2Bytes {
  RINGCHECK_BMI2 static char* pack(uint64_t word, uint8_t mask, char* out) {
    const uint64_t packed = _pext_u64(word, widen_to_bytes(mask));
    std::memcpy(out, &packed, sizeof packed);
    return out + std::popcount(mask);
  }

  RINGCHECK_BMI2 static uint64_t unpack(uint8_t mask, const char*& in) {
    uint64_t packed = 0;
    std::memcpy(&packed, in, sizeof packed);
    in += std::popcount(mask);
    return _pdep_u64(packed, widen_to_bytes(mask));
  }
};

// Those of four words that are among the first `words`.
RINGCHECK_BMI2 inline __m256i lanes_before(ptrdiff_t words) {
  return _mm256_cmpgt_epi64(_mm256_set1_epi64x(words), _mm256_setr_epi64x(0, 1, 2, 3));
}

RINGCHECK_BMI2 inline char* encode_group(__m256i low, __m256i high, uint64_t* previous, char* out) {
  auto* const before = reinterpret_cast<__m256i*>(previous);
  const __m256i differences[2] = {_mm256_xor_si256(low, _mm256_loadu_si256(before)),
                                  _mm256_xor_si256(high, _mm256_loadu_si256(before + 1))};
  const __m256i same[2] = {_mm256_cmpeq_epi8(differences[0], _mm256_setzero_si256()),
                           _mm256_cmpeq_epi8(differences[1], _mm256_setzero_si256())};
  const uint64_t masks = ~(static_cast<uint32_t>(_mm256_movemask_epi8(same[0])) |
                           uint64_t{static_cast<uint32_t>(_mm256_movemask_epi8(same[1]))} << 32);
  if (masks == 0) {
    *out = 0;
    return out + 1;
  }
  _mm256_storeu_si256(before, low);
  _mm256_storeu_si256(before + 1, high);
  const uint8_t present = nonzero_bytes(masks);
  *out = static_cast<char>(present);
  out = Bmi2Bytes::pack(masks, present, out + 1);
  uint64_t words[kGroupWords];
  uint64_t same_bytes[kGroupWords];
  std::memcpy(words, differences, sizeof words);
  std::memcpy(same_bytes, same, sizeof same_bytes);
  // No branch on which words differ could be predicted, so all are treated alike.
#pragma GCC unroll 8
  for (size_t word = 0; word < kGroupWords; ++word) {
    const uint64_t packed = _pext_u64(words[word], ~same_bytes[word]);
    std::memcpy(out, &packed, sizeof packed);
    out += std::popcount(static_cast<uint8_t>(masks >> (8 * word)));
  }
  return out;
}

RINGCHECK_BMI2 char* encode_bmi2(const uint64_t* record, uint64_t* previous, size_t words, char* out) {
  size_t first = 0;
  for (; first + kGroupWords <= words; first += kGroupWords) {
    const auto* group = reinterpret_cast<const __m256i*>(record + first);
    out = encode_group(_mm256_loadu_si256(group), _mm256_loadu_si256(group + 1), previous + first, out);
  }
  if (first == words) return out;
  const auto left = static_cast<ptrdiff_t>(words - first);
  const auto* rest = reinterpret_cast<const long long*>(record + first);  // NOLINT
  return encode_group(_mm256_maskload_epi64(rest, lanes_before(left)),
                      _mm256_maskload_epi64(rest + std::min<ptrdiff_t>(left, 4), lanes_before(left - 4)),
                      previous + first, out);
}

RINGCHECK_BMI2 const char* decode_bmi2(const char* in, uint64_t* previous, size_t words, uint64_t* record) {
  return decode_by_words<Bmi2Bytes>(in, previous, words, record);
}

uint8_t group_lanes(size_t words_left) { return (1U << std::min(words_left, kGroupWords)) - 1; }

RINGCHECK_AVX512 char* encode_avx512(const uint64_t* record, uint64_t* previous, size_t words, char* out) {
  for (size_t first = 0; first < words; first += kGroupWords) {
    const uint8_t lanes = group_lanes(words - first);
    const __m512i group = _mm512_maskz_loadu_epi64(lanes, record + first);
    const __m512i difference = _mm512_xor_si512(group, _mm512_loadu_si512(previous + first));
    _mm512_storeu_si512(previous + first, group);
    const uint8_t present = _mm512_test_epi64_mask(difference, difference);
    const uint64_t masks = _mm512_test_epi8_mask(difference, difference);
    *out++ = static_cast<char>(present);
    out = Bmi2Bytes::pack(masks, present, out);
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(masks, difference));
    out += std::popcount(masks);
  }
  return out;
}

RINGCHECK_AVX512 const char* decode_avx512(const char* in, uint64_t* previous, size_t words,
                                           uint64_t* record) {
  for (size_t first = 0; first < words; first += kGroupWords) {
    const uint8_t lanes = group_lanes(words - first);
    const auto present = static_cast<uint8_t>(*in++);
    if ((present & ~lanes) != 0) return nullptr;
    const uint64_t masks = Bmi2Bytes::unpack(present, in);
    const __m512i difference = _mm512_maskz_expand_epi8(masks, _mm512_loadu_si512(in));
    in += std::popcount(masks);
    const __m512i group = _mm512_xor_si512(difference, _mm512_loadu_si512(previous + first));
    _mm512_storeu_si512(previous + first, group);
    _mm512_mask_storeu_epi64(record + first, lanes, group);
  }
  return in;
}

#endif

std::vector<Codec> find_codecs() {
  std::vector<Codec> codecs;
#if defined(__x86_64__)
  if (__builtin_cpu_supports("bmi2") && __builtin_cpu_supports("avx2")) {
    if (__builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vl")) {
      codecs.push_back({"avx512", encode_avx512, decode_avx512});
    }
    // AMD's family 17h runs pext and pdep as microcode, at hundreds of cycles each.
    if (!__builtin_cpu_is("amdfam17h")) codecs.push_back({"bmi2", encode_bmi2, decode_bmi2});
  }
#endif
  codecs.push_back({"portable", encode_portably, decode_by_words<PortableBytes>});
  return codecs;
}

}  // namespace

std::span<const Codec> usable_codecs() {
  static const std::vector<Codec> codecs = find_codecs();
  return codecs;
}

}  // namespace ringcheck::shard
