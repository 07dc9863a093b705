// Gives the packets of a run sequence numbers, which a state leaves out. Under `reuse = same` the fabric
// allows each step that some numbers would, so a whole run can need numbers that contradict each other. Such
// a run does not exist. docs/fabric/resets.md has the rules.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "reference/trace/trace.h"
#include "reference/trace/unknowns.h"

namespace ringcheck {

// Whether numbers can rule out any run of it.
bool has_sequence_numbers(const Program& program);

// What a run so far demands of the numbers that can still matter. The fabric must outlive it. Not
// thread-safe.
class Numbering {
 public:
  static constexpr int32_t kExact = 1 << 24;
  // A search takes the next if its trace is false. Only an atomic makes more than the numbers' order matter.
  static constexpr std::array kPrecisions = {1, 4, 16, 256, kExact};

  // It forgets by how much a difference passes `precision`. So a state has only so many numberings, and a
  // lower precision only allows more runs.
  explicit Numbering(const Fabric& fabric, int32_t precision = kExact);

  // Takes an enabled step. False if no numbers allow the run with it.
  bool apply(State& state, Step step);

  // True only if it allows all that the other does from here.
  bool includes(const Numbering& other) const;

  // Appends bytes that tell it from any other.
  void put_key(std::string& bytes) const;

 private:
  // A packet's first number, and the one after its last. An `imm` has those from `middle`.
  struct Span {
    Unknown from = 0;
    Unknown middle = 0;
    Unknown to = 0;
    bool goes_on = false;  // More of its write follows.
    bool is_imm = false;   // Apart from its word.

    Span word() const { return {from, middle, middle, goes_on || middle != to}; }
    Span imm() const { return {middle, to, to, false, true}; }
    bool operator==(const Span&) const = default;
  };

  // Which unknown stands for what.
  struct Roles {
    Unknown next = 0;      // The requester's.
    Unknown expected = 0;  // The responder's. It can pass on to `furthest` unseen.
    Unknown furthest = 0;  // Behind all that the responder has taken since its reset.
    Unknown answered = 0;  // Behind all that it can have acknowledged before.
    bool is_amid_write = false;
    std::vector<Span> in_flight;
    std::vector<Span> stale;
    std::vector<Span> copies;
    std::vector<Unknown> awaited;  // Behind each transmitted request that can still be acknowledged.
    bool operator==(const Roles&) const = default;
  };

  // From one end to its peer.
  struct Direction : Roles {
    void transmit(const Request& request);
    void pass_on();
    void meet(Span span, Verb verb);
    void take(Span span, const Packet& packet);
    void deny_stale(const Program& program, const State& state);
    void acknowledge();
    void reset_requester(const EndState& end);
    void reset_responder();
    void before_step(const Program& program, const State& state, Step step);
    void after_step(const EndState& end, StepKind own_kind, size_t requests_before);
    void forget_the_rest(int32_t precision);

    EndId id = 0;
    bool is_ordered = true;
    bool checks_answers = false;  // Otherwise each is to a request that was taken in its turn.
    Unknowns numbers;
  };

  const Fabric* fabric_;
  int32_t precision_;
  std::vector<Direction> directions_;  // Those that have numbers.
};

// Why no numbers allow the trace, and what to do, as a clause. Empty if some do. Thread-safe.
std::string why_misnumbered(const Program& program, const Trace& trace);

}  // namespace ringcheck
