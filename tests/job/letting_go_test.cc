#include "job/letting_go.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/fair_cycles.h"
#include "language/frontend.h"
#include "reference/checker/cycle_search.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostStates = 50'000;

struct Lease {
  std::string holds;   // What the leader does between its `start` and its `stop`.
  std::string others;  // More declarations.
  std::string settings;
  std::string cpu = "sc";

  Variant variant() const {
    return {{{"test.ring", fmt::format(R"(fabric {{ cpu = {}; }}
      host old {{ mem x: bool; mem y: bool; }} host new {{ mem x: bool; mem z: bool; }}
      region mine on old {{ y }} region theirs on new {{ z }}
      qp told: old <-> new; qp q: old <-> new {{ {} }}
      timer lease on old; timer grace on new outlasts lease;
      process heir on new {{ recv(told); start(grace); await (expired(grace)); }}
      service leader on old {{ start(lease); send(told, 0); {} stop(lease); }} {})",
                                       cpu, settings, holds, others)}}};
  }
};

std::string serving(const std::string& arm) {
  return "loop { choose { " + arm + " when (expired(lease)) { break; } } }";
}
std::string optionally(const std::string& host, const std::string& body) {
  return "service maybe on " + host + " { loop { choose { when (true) { " + body + " } when (true) { } } } }";
}

TEST(LettingGo, TheCodeShowsItOfAHolderThatNeedsNoEndlessThread) {
  for (const Lease& lease : std::vector<Lease>{
           {"await (expired(lease));", optionally("old", "x = !x;")},
           {serving("when (true) { write(q, new.x, true); poll(q); }"), optionally("new", "x = false;")},
           {serving("when (has_notice(q)) { recv(q); }"), optionally("new", "send(q, 0); poll(q);"),
            "notices = 1;"},
           {serving("when (true) { start(lease); }")},
           {"await (expired(lease)); atomic { y = true; }", optionally("old", "atomic { x = !x; }")},
           {"await (x);", "service watchdog on old { await (expired(lease)); x = true; }"},
           {"await (expired(lease));", optionally("new", "var n: 0..2 = any(0, 2); assume(n != 0);")},
           {"await (expired(lease)); revoke(mine);", optionally("new", "write(q, old.x, true); poll(q);")},
           {"recv(q);", "process peer on new { for (n in 1..3) { x = !x; } send(q, 0); }"}}) {
    SCOPED_TRACE(lease.holds);
    const Program program = build_program(lease.variant());
    EXPECT_TRUE(holders_surely_let_go(program));
    const CycleOutcome found = search_cycles(program, {}, kMostStates);
    EXPECT_TRUE(found.saw_all && !found.trace);
  }
}

TEST(LettingGo, TheCodeDoesNotShowItOfAHolderThatStarves) {
  for (const Lease& lease : std::vector<Lease>{
           {"await (x);", optionally("old", "x = true;")},
           {"await (x);", optionally("new", "write(q, old.x, true); poll(q);")},
           {"await (x);", "service relay on old { await (y); x = true; }" + optionally("old", "y = true;")},
           {"recv(q);", optionally("new", "send(q, 0); break;")},
           {"await (failed(q));", optionally("old", "close(q);")},
           {"poll(q);", optionally("old", "flush(q); break;")},
           {"send(q, 0); poll(q); send(q, 0); poll(q);", optionally("new", "recv(q);"), "notices = 1;"},
           {"send(q, 0); poll(q); write(q, new.z, true, imm = 0); var status: 0..9 = poll(q);",
            optionally("new", "revoke(theirs); break;"), "notices = 1;"},
           {serving("when (true) { recv(q); }"), optionally("new", "send(q, 0); poll(q);"), "notices = 1;"},
           {serving("when (true) { await (x); }"), optionally("old", "x = true;")},
           {"loop { choose { when (true) { } when (x && expired(lease)) { break; } } }",
            optionally("old", "x = true;")},
           {"loop { choose { when (true) { } when (x) { break; } } }", "process setter on old { x = true; }"},
           {"atomic { y = true; }",
            "service owner on old { atomic { await (x); } }" + optionally("old", "x = true;")},
           {serving("when (true) { start(lease); }"), optionally("new", "x = !x; start(grace);"), "",
            "tso"}}) {
    SCOPED_TRACE(lease.holds + lease.others);
    const Program program = build_program(lease.variant());
    EXPECT_FALSE(holders_surely_let_go(program));
    // For the last, the proof is only cautious: it cannot tell that a restart in a store buffer does no harm.
    EXPECT_EQ(search_cycles(program, {}, kMostStates).trace.has_value(), lease.cpu == "sc");
  }
}

// The first cycle waits at the default `notices`. The real one lies deeper than the limit.
TEST(LettingGo, ACycleBeforeARaiseDoesNotEndInSafe) {
  const Lease lease{"for (n in 1..2) { send(q, 0); poll(q); } for (n in 1..500) { y = !y; } await (x);",
                    optionally("old", "x = true;"), "depth = 1;"};
  EXPECT_FALSE(judge_cycles({.written = lease.variant(), .max_states = 400}).states);
  EXPECT_TRUE(judge_cycles({.written = lease.variant(), .max_states = kMostStates}).found.violation);
}

}  // namespace
}  // namespace ringcheck
