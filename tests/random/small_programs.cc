#include "random/small_programs.h"

#include <algorithm>

#include "random/dice.h"

namespace ringcheck::small {
namespace {

using generator::Dice;
using generator::fill;
using std::to_string;

// A reordering shows only in a cycle through several threads, so they keep to a few words, and some mostly
// write while others mostly read.
class Drawer {
 public:
  explicit Drawer(uint64_t seed) : dice_(seed) {
    words_ = dice_.one_of<std::vector<int>>({{0, 4}, {0, 4}, {0, 4}, {0, 2}, {4, 5}, {0, 4, 5}, {0, 2, 4}});
    lock_share_ = dice_.one_of({0, 0, 30, 45});
    locks_ = dice_.between(1, kLocks);
  }

  Threads threads() {
    Threads threads(dice_.chance(25) ? 3 : 2);
    const bool takes_sides = dice_.chance(55);
    for (Block& thread : threads) {
      load_share_ = !takes_sides ? 50 : &thread == threads.data() ? 5 : 85;
      accesses_ = dice_.between(2, threads.size() == 2 ? 5 : 3);
      blocks_ = 2;
      loaded_.clear();
      while (accesses_ > 0) add(thread, 0, 1);
    }
    return threads;
  }

 private:
  Term term(int dependent_share, int low, int high) {
    const int constant = dice_.between(low, high);
    if (loaded_.empty() || !dice_.chance(dependent_share)) return {Term::kConstant, constant};
    return {dice_.one_of(
                {Term::kSum, Term::kSum, Term::kSum, Term::kCancelled, Term::kCancelled, Term::kCompared}),
            constant, dice_.chance(70) ? loaded_.back() : dice_.among(loaded_)};
  }

  Address address(int dependent_share) {
    const int first = dice_.among(words_);
    return {first, first < kArrayWords ? term(dependent_share, dice_.chance(70) ? 1 : 0, 1) : Term()};
  }

  Statement access() {
    using enum Statement::Kind;
    const bool loads = dice_.chance(load_share_);
    const Statement::Kind kind = dice_.chance(6)   ? dice_.one_of({kFetchAdd, kCompareSwap})
                                 : !loads          ? kStore
                                 : dice_.chance(8) ? kAwait
                                                   : kLoad;
    Statement added{
        .kind = kind, .target = dice_.between(0, kRegisters - 1), .word = address(loads ? 75 : 25)};
    added.value = term(30, 1, 2);
    if (kind != kStore && kind != kAwait) loaded_.push_back(added.target);
    return added;
  }

  Block inner(int depth, int rounds) {
    Block block;
    for (int count = dice_.between(0, 2); count > 0; --count) {
      add(block, depth + 1, rounds);
    }
    return block;
  }

  // What it adds runs `rounds` times.
  void add(Block& block, int depth, int rounds) {
    using enum Statement::Kind;
    if (depth < 2 && blocks_ >= rounds && dice_.chance(lock_share_)) {
      blocks_ -= rounds;
      block.push_back(
          {.kind = kLocked, .target = dice_.between(0, locks_ - 1), .body = inner(depth, rounds)});
    } else if (depth == 0 && accesses_ >= 3 && dice_.chance(20)) {
      Block body = inner(depth, 2);
      add(body, depth + 1, 2);
      block.push_back({.kind = kTwice, .body = std::move(body)});
    } else if (depth < 2 && !loaded_.empty() && dice_.chance(10)) {
      block.push_back({.kind = kIf,
                       .target = dice_.among(loaded_),
                       .body = inner(depth, rounds),
                       .otherwise = inner(depth, rounds)});
    } else if (!loaded_.empty() && dice_.chance(8)) {
      block.push_back({.kind = kAssign, .target = dice_.between(0, kRegisters - 1), .value = term(80, 0, 2)});
      loaded_.push_back(block.back().target);
    } else if (accesses_ > 0) {
      accesses_ -= rounds;
      block.push_back(access());
      if (block.back().kind == kStore ? dice_.chance(lock_share_ == 0 ? 65 : 40) : dice_.chance(8)) {
        block.push_back({.kind = dice_.chance(25)              ? kFullFence
                                 : block.back().kind == kStore ? kStoreFence
                                                               : kLoadFence});
      }
    }
  }

  Dice dice_;
  std::vector<int> words_;
  int lock_share_ = 0;
  int locks_ = 0;
  // Of the thread that is being drawn.
  int load_share_ = 0;
  int accesses_ = 0;  // Left to draw.
  int blocks_ = 0;    // Likewise.
  std::vector<int> loaded_;
};

std::string text_of(const Term& term, int modulus) {
  constexpr std::array kShapes = {"$2", "(r$1 + $2) % $3", "r$1 / 4 + $2", "r$1 == $2"};
  return fill(kShapes.at(term.shape), {to_string(term.source), to_string(term.constant), to_string(modulus)});
}

std::string text_of(const Address& word) {
  constexpr std::array kNames = {"m[$1]", "", "n[$1]", "", "x", "y"};
  return fill(kNames.at(word.first), {text_of(word.index, 2)});
}

std::string text_of(const Block& block) {
  constexpr std::array kKinds = {"r$1 = $2; log = 3 * log + r$1; ",
                                 "$2 = $3; ",
                                 "r$1 = $3; ",
                                 "r$1 = cpu_fetch_add($2, 1); log = 3 * log + r$1; ",
                                 "r$1 = cpu_compare_swap($2, 0, $3); log = 3 * log + r$1; ",
                                 "await ($2 != 0); ",
                                 "if (r$1 != 0) { $4} else { $5} ",
                                 "for (round in 1..2) { $4} ",
                                 "atomic (locks[$1]) { $4} ",
                                 "load_fence; ",
                                 "store_fence; ",
                                 "mfence; "};
  std::string text;
  for (const Statement& each : block) {
    text +=
        fill(kKinds.at(each.kind), {to_string(each.target), text_of(each.word), text_of(each.value, kValues),
                                    text_of(each.body), text_of(each.otherwise)});
  }
  return text;
}

}  // namespace

Threads random_threads(uint64_t seed) { return Drawer(seed).threads(); }

std::string variant_of(const Threads& threads, int stores) {
  std::string text = fill(
      "fabric { cpu = arm; stores = $1; }\n"
      "host h { mem m[2]: mod 3; mem n[2]: mod 3; mem x: mod 3; mem y: mod 3; mem logs[$2]: 0..9999; }\n"
      "lock locks[$3] on h;\n",
      {to_string(stores), to_string(threads.size()), to_string(kLocks)});
  for (size_t index = 0; index < threads.size(); ++index) {
    text += fill(
        "process t$1 on h {\n  var r0: 0..2; var r1: 0..2; var r2: 0..2; var log: 0..9999;\n"
        "  $2\n  mfence; logs[$1] = log;\n}\n",
        {to_string(index), text_of(threads[index])});
  }
  return text;
}

}  // namespace ringcheck::small
