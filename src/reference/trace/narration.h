// A replayed trace in the engineer's words, as data for a renderer. Its size grows with what each step
// changes, not with the size of a state. Strings hold users' names and messages unescaped.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "reference/fabric/tracking.h"
#include "reference/trace/trace.h"

namespace ringcheck {

struct Lane {
  enum Kind : uint8_t { kProcess, kAdapter, kMemory };
  Kind kind = kProcess;
  uint32_t host = 0;
  std::string name;  // "producer", "tx adapter 0", "rx memory".
};

// "it ran, and only the acknowledgement was lost".
std::string_view describe(Fate fate);

// One thing that a stepping view shows. The first Program::words cells are the words of memory, by address.
struct Cell {
  enum Kind : uint8_t { kWord, kVariable, kPosition, kStoreBuffer, kQueue, kStream, kBudget };
  Kind kind = kWord;
  std::string owner;  // A host, a thread, an end ("link[0] at tx"), a stream, or "fabric".
  std::string name;   // "slot[1]", "sent", "in flight".
  std::string initial;
};

struct Event {
  // One literal step. This tells a thread's steps apart; Step::kind does so for the rest.
  Step step;
  Code code = Code::kJump;  // Only for StepKind::kThread.

  uint32_t depth = 0;         // Which step of the search it belongs to, from 1; 0 in the opening.
  bool continuation = false;  // Past the end of a `stuck` trace, on the way to the hang; or in a cycle.
  bool minor = false;         // Only polls or picks a guard, so a short account can leave it out.
  bool late = false;          // Part of a request whose end had already gone into error.
  uint32_t lane = 0;          // Where it happens or starts.
  uint32_t to_lane = kNone;   // Where it ends, if it is an arrow.
  Location where;             // The statement; for the fabric's steps, the post. Line 0 if there is none.
  uint32_t queue_pair = kNone;
  uint32_t request = kNone;      // The number of the request that it concerns.
  uint32_t passed = 0;           // For kOvertake, how many packets of its own request it passes.
  std::vector<uint32_t> failed;  // The numbers of the requests that it turns into error completions.
  std::vector<uint32_t> lost;    // Those whose packets vanish, or whose words die with an adapter.
  std::string text;              // With the lane as its subject: "posts #2 fetch_add(link[0], rx.tail, 1)".

  struct Write {
    uint32_t address = 0;
    int64_t before = 0;
    int64_t after = 0;
  };
  std::vector<Write> writes;  // To memory.

  struct Update {
    uint32_t cell = 0;
    std::string value;
    std::vector<std::string> elements;  // Of a long array, those that changed: "open[20] = 1".
  };
  std::vector<Update> updates;
};

struct Narration {
  Violation violation;  // For `stuck`, the message says what each process waits for.
  uint32_t depth = 0;
  std::vector<std::string> summary;  // A few plain sentences to open with. The last states the violation.
  std::vector<Lane> lanes;           // Host by host. Only the adapters that the trace uses have one.
  std::vector<Cell> cells;
  std::vector<RequestStory> requests;
  std::vector<Event> events;
  bool is_too_long = false;  // The trace is packed, and only `summary` tells of its steps.
  bool is_witness = false;   // It has no violation, and the message of that says what it reaches.
};

// Replays the trace, unless make_trace() has, and throws as replay() does. `program` is
// build_program(trace.variant). Thread-safe.
Narration narrate(const Program& program, const Trace& trace);

// For a trace that has no violation. `reaches` follows "The run".
Narration narrate_witness(const Program& program, const Trace& trace, std::string_view reaches);

// The same as narrate() without `lanes`, `cells` and `events`, so that its memory does not grow with the
// literal steps.
Narration summarize(const Program& program, const Trace& trace);

}  // namespace ringcheck
