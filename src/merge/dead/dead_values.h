// Where each rule for dead values applies. dead_values.cc argues the rules.
//
// This only decides. The reference checker (reference/merged/forget.h) and native code (compiler/forget) each
// carry the rules out in their own way. Immutable once built.
#pragma once

#include "merge/dead/leftovers.h"
#include "merge/dead/passed_values.h"
#include "merge/dead/prospects.h"
#include "merge/dead/slots.h"

namespace ringcheck {

struct Plan;

// The rules for what one end posts.
struct DeadRules {
  bool completions = false;        // Of an end in error, once no thread will use its send queue.
  bool notices = false;            // At a responder in error, once no thread will receive there.
  bool late_probes = false;        // Late reads and flushes.
  bool unread_words = false;       // At the head of the placement queue.
  bool late_unread_words = false;  // If no other packet is in flight.
  bool old_keys = false;           // Late packets from the first that has an old key.
  bool fresh_reset = false;        // Packets that a reset under `reuse = fresh` is bound to drop.
  bool pieces = false;             // Of `srd` requests.
  bool requests = false;           // Of `srd`, that can only get dead completions.
  bool placement_order = false;    // Under `srd` and `ud`.
  bool datagram_order = false;
  bool peer_error = false;  // Whether the responder is in error, once nothing can reach it or tell.
  bool service = false;     // That a dead responder still serves, once nothing can reach it.
  bool can_linger = false;  // What it sends can outlast any number of later messages.
  std::set<Ending> ids;     // The ids of the completions that end so.
};

struct DeadValues {
  static constexpr uint32_t kMostWords = 1024;  // Of an array that is followed word by word.

  DeadValues() = default;
  explicit DeadValues(const Plan& plan);  // Of which all else must be made.

  std::vector<bool> arrays;  // The private ones, whose words can be dead.
  std::vector<Prospects> threads;
  std::vector<Slots> slots;
  std::vector<PassedValues> passed;
  std::vector<Leftover> leftovers;
  std::vector<DeadRules> ends;
  std::vector<bool> keys_rise;  // For each region: no run has enough revocations to wrap its key.
};

}  // namespace ringcheck
