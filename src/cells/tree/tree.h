// A decision tree over a state's bits, its progress and its fingerprint. The leaves are the cells.
//
// Only a leaf's owner splits it, and no split is undone, so any two members' trees agree wherever both go on.
// A member's own may be out of date. A leaf's owner is then an earlier one, which passes the states on.
// Not thread-safe.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/environment.h"
#include "shard/encoding/fingerprint.h"

namespace ringcheck::cells {

using Node = uint32_t;
inline constexpr Node kRoot = 0;
inline constexpr MemberId kNobody = 0;  // The owner of a leaf that has not been dealt.

// What the tree asks of a state beside its words.
using Tag = uint64_t;
inline Tag tag_of(shard::Progress progress, shard::Fingerprint fingerprint) {
  return uint64_t{progress} << 32 | fingerprint.low;
}
inline shard::Progress progress_in(Tag tag) { return tag >> 32; }

// Whether 32 bits of a word are at least some number. That one form serves all three kinds, with no branch.
struct Test {
  static constexpr uint16_t kTag = UINT16_MAX;

  uint32_t least = 0;
  uint16_t word = 0;
  uint8_t rotation = 0;

  static Test of_bit(size_t bit) {
    return {1U << 31, static_cast<uint16_t>(bit / 64), static_cast<uint8_t>((bit + 33) % 64)};
  }
  static Test of_progress(shard::Progress least) { return {least, kTag, 32}; }
  static Test of_fingerprint(uint32_t bit) { return {1U << 31, kTag, of_bit(bit).rotation}; }

  bool is_of_progress() const { return word == kTag && rotation == 32; }
  uint64_t mask() const { return std::rotl(uint64_t{least}, rotation); }  // Unless it is of progress.
  bool passes(const uint64_t* state, const Tag& tag) const {
    const uint64_t* tested = word == kTag ? &tag : state + word;
    return static_cast<uint32_t>(std::rotr(*tested, rotation)) >= least;
  }
  bool operator==(const Test&) const = default;
};

struct Turn {
  Test test;
  bool passes = false;
};

using Path = std::vector<Turn>;

// The states that follow a path.
class Region {
 public:
  Region() = default;
  explicit Region(const Path& path);

  bool holds(const uint64_t* state, Tag tag) const {
    uint64_t wrong = (tag & tag_.mask) ^ tag_.value;
    for (const Bits& bits : words_) wrong |= (state[bits.word] & bits.mask) ^ bits.value;
    return (wrong | static_cast<uint64_t>(progress_in(tag) - low_ > last_ - low_)) == 0;
  }
  shard::Progress least_progress() const { return low_; }
  shard::Progress most_progress() const { return last_; }
  // So many of a fingerprint's lowest bits are fixed.
  uint32_t fingerprint_bits() const { return std::popcount(tag_.mask); }

 private:
  struct Bits {
    size_t word = 0;
    uint64_t mask = 0;
    uint64_t value = 0;
  };

  std::vector<Bits> words_;
  Bits tag_;
  shard::Progress low_ = 0;
  shard::Progress last_ = UINT32_MAX;
};

// All the leaves at the end of a path have a new owner, unless they have had a later one.
struct Move {
  Path path;
  MemberId owner = 0;
  uint64_t version = 0;
};

class Tree {
 public:
  // The territories of some leaves add up to this only if each state is in exactly one of them.
  static constexpr uint64_t kWholeTerritory = 0x9e3779b97f4a7c15;

  explicit Tree(size_t state_words) : words_(state_words) {}

  size_t size() const { return forks_.size(); }
  bool is_leaf(Node node) const { return forks_[node].child == 0; }
  // A child's number is higher than its parent's.
  Node child(Node node, bool passes) const { return forks_[node].child + (passes ? 1 : 0); }
  MemberId owner(Node leaf) const { return entries_[leaf].owner; }
  uint64_t version(Node leaf) const { return entries_[leaf].version; }
  uint64_t territory(Node node) const { return entries_[node].territory; }
  Path path_to(Node node) const;
  Move move_of(Node leaf) const { return {path_to(leaf), owner(leaf), version(leaf)}; }
  // From left to right.
  std::vector<Node> leaves_of(Node node) const;

  // Sets the leaves of the states that are listed in `some`, which it uses up. All of them lie below `from`.
  void descend(Node from, const uint64_t* states, const Tag* tags, std::span<uint32_t> some,
               Node* leaves) const;

  // These split leaves as the path asks. They throw FailedCheck if it disagrees with the tree, or would split
  // or take a leaf of `keeper`.
  Node follow(Node from, const Path& path, MemberId keeper = 0);
  // False if it changes no leaf's owner or version.
  bool apply(const Move& move, MemberId keeper = 0);

 private:
  struct Fork {
    Test test;
    Node child = 0;  // The other is the next. A leaf has 0.
  };
  struct Entry {
    Node parent = kRoot;
    MemberId owner = 0;
    uint64_t version = 0;
    uint64_t territory = kWholeTerritory;
  };

  void split(Node leaf, Test test);

  size_t words_;
  std::vector<Fork> forks_{1};
  std::vector<Entry> entries_{1};
};

}  // namespace ringcheck::cells
