// Small programs for one Arm host, as trees that tests/axioms can judge, and as variants.
//
// Each thread has three registers, and every value is 0, 1 or 2. A thread also keeps a *log*: what its loads
// and CPU atomics gave, as the digits of a number. An *outcome* is the last value of each word, and then each
// log.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace ringcheck::small {

inline constexpr int kValues = 3;
inline constexpr int kRegisters = 3;
inline constexpr int kLocks = 2;
// The words are m[0], m[1], n[0], n[1], x and y, in that order.
inline constexpr int kArrayWords = 4;
inline constexpr int kWords = 6;

using Outcome = std::vector<int64_t>;

struct Term {
  enum Shape : uint8_t {
    kConstant,
    kSum,        // The register plus the constant, modulo the number of values or elements.
    kCancelled,  // The constant, computed from the register in a way that range analysis sees through.
    kCompared,   // Whether the register equals the constant.
  };
  Shape shape = kConstant;
  int constant = 0;
  int source = 0;
};

struct Address {
  int first = 0;  // The single word, or the first of the array.
  Term index;
};

struct Statement {
  enum Kind : uint8_t {
    kLoad,         // target = word
    kStore,        // word = value
    kAssign,       // target = value
    kFetchAdd,     // target = word, and 1 is added to it
    kCompareSwap,  // target = word, and if that is 0, word = value
    kAwait,        // until word is not 0
    kIf,           // `body` if the register `target` is not 0, or else `otherwise`
    kTwice,        // `body`
    kLocked,       // `body`, under the lock `target`
    kLoadFence,
    kStoreFence,
    kFullFence,
  };
  Kind kind = kLoad;
  int target = 0;
  Address word;
  Term value;
  std::vector<Statement> body;
  std::vector<Statement> otherwise;
};

using Block = std::vector<Statement>;
using Threads = std::vector<Block>;

Threads random_threads(uint64_t seed);

// Its first words are the outcome, once every thread has ended.
std::string variant_of(const Threads& threads, int stores);

}  // namespace ringcheck::small
