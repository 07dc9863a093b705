// Which threads a run-ahead must follow: those whose code could do something that is watched, or could change
// what such a thread sees, by a way that no frozen step has closed. It goes by their code alone.
//
// Words are grouped into regions that no statement's range of indices divides. Regions and queue pairs share
// bits where there are many, which only makes more threads matter. For one thread at a time.
#pragma once

#include "compiler/stubborn/watches.h"

namespace ringcheck::compiler {

class Relevance {
 public:
  explicit Relevance(const Snapshot& snapshot);

  void begin() {
    copies_.clear();
    written_ = ~Mask{0};
  }
  // A request that is already posted takes values from one word to another.
  void note_copy(uint32_t from, uint32_t to) { copies_.emplace_back(regions_[from], regions_[to]); }

  // `possible` has, for each end, what a new request there could bring about on it or at its responder.
  void find(const Watches& watches, Actors frozen, std::span<const Guards> possible);
  // Whether writes to it do. Before find(), all do.
  bool word_matters(uint32_t address) const { return (regions_[address] & written_) != 0; }
  bool matters(uint32_t thread) const { return matters_[thread] != 0; }

 private:
  using Mask = uint64_t;

  // All of a thread's steps on one end.
  struct EndUse {
    EndId end = 0;
    bool posts = false;
    bool closes = false;
    Mask sources = 0;
    Mask targets = 0;  // Of writes.
    Mask served = 0;   // What its reads and atomics read.
    Mask updated = 0;
    Mask results = 0;
  };
  struct Footprint {
    Mask loads = 0;
    Mask stores = 0;
    Mask pairs = 0;  // The queue pairs that it polls, tests or waits on.
    bool delivers = false;
    std::vector<EndUse> ends;
  };

  Mask regions_of(const WordRef& word, uint32_t words) const;
  void add_call(const Instruction& at, EndId end, Footprint& footprint) const;
  bool is_seen(uint32_t thread, const Watches& watches, std::span<const Guards> possible);

  const Snapshot& now_;
  std::vector<Mask> regions_;  // By address.
  std::vector<Footprint> footprints_;

  std::vector<std::pair<Mask, Mask>> copies_;
  std::vector<uint8_t> matters_;
  std::vector<Mask> loaded_;  // By thread: where its load matters.
  Mask written_ = 0;          // Where a write matters.
  Mask read_ = 0;             // By an adapter.
  Mask pairs_ = 0;
  Actors frozen_ = 0;
};

}  // namespace ringcheck::compiler
