// All that is known of some integers, if each fact bounds the difference of two. It is a union of *zones*, as
// in checkers of timed automata: a zone has the tightest bound for each pair. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace ringcheck {

using Unknown = uint32_t;

class Unknowns {
 public:
  Unknown add();                                           // Nothing is known of it.
  Unknown add_greater_of(Unknown one, Unknown other);      // It equals that one.
  void require(Unknown low, Unknown high, int32_t least);  // high >= low + least
  void unite(const Unknowns& other);                       // Either holds. They have the same unknowns.

  // Leaves only these, as 0, 1 and so on. Of a difference beyond `precision`, it keeps only that it is so
  // large. Too many zones become one that holds them all. So it never loses a solution.
  void keep(std::span<const Unknown> kept, int32_t precision);

  uint32_t size() const { return size_; }
  bool has_solution() const { return !zones_.empty(); }
  bool includes(const Unknowns& other) const;  // True only if it has each of the other's solutions.
  void put_key(std::string& bytes) const;

 private:
  using Zone = std::vector<int32_t>;  // The least of high - low, at low * size_ + high.

  bool tighten(Zone& zone, Unknown low, Unknown high, int32_t least) const;
  bool has_zone_around(const Zone& zone) const;
  void add_zone(Zone zone);

  uint32_t size_ = 0;
  std::vector<Zone> zones_{Zone()};
};

}  // namespace ringcheck
