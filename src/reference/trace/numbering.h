// Gives the packets of a run sequence numbers, which a state leaves out. Under `reuse = same` the fabric
// allows each step that some numbers would, so a whole run can need numbers that contradict each other.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "reference/trace/trace.h"

namespace ringcheck {

// What a run so far demands of the numbers. The fabric must outlive it. Not thread-safe.
class Numbering {
 public:
  explicit Numbering(const Fabric& fabric);

  void apply(State& state, Step step);  // Takes an enabled step.

  // The first queue pair that has taken a stale packet or a copy, and whose steps no numbers allow. Or null.
  const QueuePair* contradicted() const;

  // Appends bytes that tell it from one with other demands, unless a hash collides.
  void put_key(std::string& bytes) const;

 private:
  using Unknown = uint32_t;
  static constexpr Unknown kInitial = 0;  // Where the past has left both. It can have wrapped, so it is free.

  // A packet's first number, and the one after its last. An `imm` apart from its word has none.
  struct Span {
    Unknown from = kNone;
    Unknown to = kNone;
  };

  // high >= low + least
  struct Gap {
    Unknown low = 0;
    Unknown high = 0;
    int32_t least = 0;
  };

  // From one end to its peer.
  struct Direction {
    Unknown add_unknown() { return unknowns++; }
    void transmit(const Packet& packet);
    void accept(std::span<const Span> packets);
    void accept_or_repeat(Span packet);
    void make_stale(const EndState& end);
    bool has_solution() const;

    uint32_t unknowns = 1;
    Unknown next = kInitial;
    Unknown expected = kInitial;
    bool is_amid_write = false;
    bool took_old_packet = false;
    std::vector<Gap> sizes;     // Of the packets.
    std::vector<Gap> arrivals;  // What the responder's steps show.
    std::vector<Span> in_flight;
    std::vector<Span> stale;
    std::vector<Span> copies;
  };

  bool is_numbered(EndId end) const;
  void note_arrival(const State& state, Step step);

  const Fabric* fabric_;
  std::vector<Direction> directions_;
};

// Why no numbers allow the trace, and what to do, as a clause. Empty if some do. Thread-safe.
std::string why_misnumbered(const Program& program, const Trace& trace);

}  // namespace ringcheck
