// A variant while it is drafted.
//
// All drafts share one vocabulary, so that random actions can be spliced into any protocol. The hosts are a,
// b and d. Each has the words x and y and the array m. The queue pairs q[0], q[1] and c join a and b, r joins
// a and d, s joins d and b, and self joins b to itself. A thread keeps what it observes in r0, r1 and r2.
// Words and these registers hold the four values from `low` up. What a draft does not mention is not
// declared.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "random/dice.h"

namespace ringcheck::generator {

inline constexpr int kRegisters = 3;

struct Actor {
  char host = 'a';
  bool is_service = false;
  bool ends = true;  // It has no endless loop, so what follows its lines is reached.
  std::vector<std::string> lines;
  std::string routines;
  int observations = 0;
  std::map<std::string, int> unpolled;  // Signaled posts, by queue pair.
};

struct World {
  explicit World(Dice& source);

  Actor& add_actor(char host, bool is_service = false);
  // The value `offset` above the lowest.
  std::string value(int offset) const { return std::to_string(low + offset); }
  std::string fresh_name(std::string_view stem) { return std::string(stem) + std::to_string(names++); }
  bool has_faults() const { return loss + link_failures + nic_failures > 0; }
  void add_fault();

  // The whole variant. `endings` holds a last statement for each actor, and `properties` comes last.
  std::string render(const std::vector<std::string>& endings, const std::string& properties) const;

  Dice& dice;
  int low = 0;
  int lanes = 1;  // The size of q.
  int slots = 2;  // The size of m.
  int loss = 0;
  int link_failures = 0;
  int nic_failures = 0;
  int messages = 0;  // Of the stream `out`.
  bool unordered = false;
  std::string cpu;
  bool ownership = false;
  bool has_devices = false;
  std::map<std::string, std::string> queue_pairs;  // Each declaration, by name.
  std::map<std::string, std::string> types;        // Of each word: "a.x".
  std::string resources;                           // Declarations that come before the queue pairs.
  std::deque<Actor> actors;
  std::vector<std::string> touched;        // Words that something may change: "b.m[1]".
  std::map<std::string, int> notices_due;  // By host and queue pair: "b q[0]".
  int names = 0;
};

// A queue pair's settings, at random. Those of an array may depend on `i`.
std::string random_settings(Dice& dice, bool is_array, int reliable_percent, int least_depth = 1);

}  // namespace ringcheck::generator
