// The sentences that open a trace name the cause, and not only the symptom.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "reference/trace/narration.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string told(const Program& program) {
  return fmt::format("{}", fmt::join(narrate(program, shortest_trace(program)).summary, " "));
}

TEST(Summary, NamesADeathThatFailsNoRequest) {
  EXPECT_THAT(told(two_hosts("nic_failures = 1;", "", "process r on rx { assert(!failed(q)); }")),
              HasSubstr("rx adapter 0 died, which put its end of q in error."));
}

TEST(Summary, SaysWhatShutsOutTheLatePacketsOfADeathAndTheReadsOfAClosedPeer) {
  EXPECT_THAT(told(two_hosts("nic_failures = 1; cpu = sc;", "", R"(
    process p on tx { write(q, rx.x, 1); }
    service r on rx { await (failed(q)); settle(q); x = 2; assert(x == 2); })")),
              HasSubstr("`close` an end before you `settle` it."));
  EXPECT_THAT(told(two_hosts("", "", R"(
    region window on rx { x } qp side: tx <-> rx;
    process p on tx { read(q, rx.x, x); write(q, rx.y, 1); close(q); send(side, 0); }
    service r on rx { recv(side); await (y == 1); revoke(window); assert(!failed(q)); })")),
              HasSubstr("Only its requester's `drained` shows"));
}

TEST(Summary, CallsNoMessageOfAnotherKindARetry) {
  const std::string summary = told(two_hosts("loss = 1;", "reliable = true;", R"(
    qp lane[2]: tx <-> rx; stream s: 1;
    process p on tx { for (i in 0..1) { send(lane[i], 1); if (poll(lane[i]) == OK) { return; } send(q, 1); } }
    service r on rx { deliver(s, recv(lane[0])); recv(q); deliver(s, recv(lane[1])); }
    exempt s when true;)"));
  EXPECT_THAT(summary, HasSubstr("retry on lane[1]"));
  EXPECT_THAT(summary, Not(HasSubstr("retry on q")));
}

TEST(Summary, BlamesNoExemptProcessForAHang) {
  const std::string summary = told(two_hosts("cpu = sc;", "", R"(
    stream s: 1;
    process spared on tx { await (x == 1); }
    process owing on tx { deliver(s, 1); y = 1; await (y == 0 && x == 1); }
    exempt spared when tx.x == 0;
    exempt owing when tx.y == 0;)"));
  EXPECT_THAT(summary, HasSubstr("owing has not ended"));
}

TEST(Summary, TellsWhatACrashKeptAndLost) {
  EXPECT_THAT(
      told(two_hosts("crashes = 1; cpu = sc;", "", R"(
    host disk crashes { mem entry: bool persistent; mem used: bool persistent; }
    process p on disk { entry = 1; used = 1; }
    recover on disk { assert(used <= entry); })")),
      HasSubstr("disk crashed. disk.used = 1 was durable. disk.entry = 1 was visible but not durable."));
}

TEST(Summary, TellsWhatBecameOfADatagram) {
  const auto with = [](const std::string& faults, const std::string& receiver) {
    return told(
        two_hosts(faults, "transport = ud; depth = 2;",
                  "process p on tx { send(q, 1); send(q, 2); } process r on rx { " + receiver + " }"));
  };
  EXPECT_THAT(with("loss = 1;", "recv(q); recv(q);"),
              HasSubstr("was lost, and transport = ud tells its sender nothing."));
  EXPECT_THAT(with("link_failures = 1;", "recv(q);"), HasSubstr("was lost because path 0 failed"));
  EXPECT_THAT(with("", "assert(recv(q) == 1);"), HasSubstr("#2 send(q, 2) arrived before p's #1 send(q, 1)"));
  EXPECT_THAT(with("loss = 1;", "var v: 0..2 = recv(q); if (has_notice(q)) { assert(recv(q) != v); }"),
              HasSubstr("arrived twice"));
}

TEST(Summary, NamesTheOldestRequestThatWasPassed) {
  const std::string summary = told(two_hosts("", "transport = srd; rnr = wait;", R"(
    process p on tx { send(q, 1); send(q, 2); send(q, 3); }
    process r on rx { assert(recv(q) != 3); })"));
  EXPECT_THAT(summary, HasSubstr("#3 send(q, 3) arrived before p's #1 send(q, 1)"));
}

TEST(Summary, NamesTheStoreThatErasedAFlag) {
  EXPECT_THAT(
      told(two_hosts("", "", R"(
    process kernel on rx { x = 1; }
    process cleaner on rx { x = 0; y = 1; }
    process gate on rx { await (y == 1); await (x == 1); })")),
      HasSubstr(
          "cleaner's store replaced rx.x = 1, which kernel wrote, with 0 before anything had read it."));
}

TEST(Summary, NamesATimerAndALock) {
  EXPECT_THAT(
      told(two_hosts(
          "", "",
          "process p on tx { write(q, rx.x, 1); } process r on rx { await (quiet()); assert(x == 1); }")),
      HasSubstr("r found the fabric quiet at t.ring:"));
  EXPECT_THAT(
      told(two_hosts("", "",
                     "process p on rx { atomic { await (x == 1); } } process r on rx { atomic { x = 1; } }")),
      HasSubstr("to enter an `atomic` block"));
}

TEST(Summary, SaysWhatAnAtomicBlockDoesNotKeepOut) {
  const std::string note = "p held the lock of an `atomic` block";
  const std::string flips = "process p on rx { atomic { x = 1; x = 0; } }";
  for (const std::string& text :
       {flips + "invariant rx.x == 0;", flips + "process r on rx { assert(x == 0); }",
        std::string(
            "process p on rx { atomic { assert(x == x); } } process r on tx { write(q, rx.x, 1); }")}) {
    EXPECT_THAT(told(two_hosts("", "", text)), HasSubstr(note)) << text;
  }
  EXPECT_THAT(told(two_hosts("", "", "process p on rx { atomic { x = 1; assert(x == 0); } }")),
              Not(HasSubstr(note)));
}

TEST(Summary, NamesLocks) {
  const std::string locks = "lock one on rx; lock two on rx;";
  EXPECT_THAT(told(two_hosts("", "",
                             locks + "process p on rx { atomic (one) { atomic (two) { } } }"
                                     "process r on rx { atomic (two) { atomic (one) { } } }")),
              testing::AllOf(HasSubstr("for the lock two; r waits"), HasSubstr("for the lock one")));
  EXPECT_THAT(told(two_hosts("", "",
                             locks + "process p on rx { atomic (one) { x = 1; x = 0; } }"
                                     "process r on rx { atomic (two) { assert(x == 0); } }")),
              HasSubstr("p held the lock one"));
}

TEST(Summary, SaysThatAFinalWaitsForNoService) {
  EXPECT_THAT(told(two_hosts("", "", "process p on tx { } service s on rx { x = 1; } final rx.x == 1;")),
              HasSubstr("but a `final` waits for no `service`"));
  EXPECT_THAT(
      told(two_hosts("", "", "process p on tx { } service s on rx { await (x == 1); } final rx.x == 1;")),
      Not(HasSubstr("waits for no")));
}

TEST(Summary, NamesTheDeathBehindATimeOut) {
  EXPECT_THAT(told(two_hosts("nic_failures = 1;", "", R"(
      process p on tx { write(q, rx.x, 1); await (failed(q) || has_completion(q));
        if (has_completion(q)) { assert(poll(q) != RETRY_EXC); } })")),
              HasSubstr("q timed out, because rx adapter 0 died"));
}

TEST(Summary, NamesThePathThatAHangRetriesOn) {
  const std::string summary = told(two_hosts("link_failures = 1;", "", R"(process p on tx {
      write(q, rx.x, 1); while (poll(q) != OK) { reset(q); write(q, rx.x, 1); } })"));
  EXPECT_THAT(summary, HasSubstr("q timed out, because path 0 failed"));
  EXPECT_THAT(summary, HasSubstr("q is tried again and again, but its path 0 has failed for good"));
}

TEST(Summary, NamesWhoRevokedAKeyEvenOnTheWayToAHang) {
  const std::string summary = told(program_of(R"(fabric { } host tx { }
      host rx { mem x: 0..1; } region window on rx { x } qp q: tx <-> rx; qp go: tx <-> rx;
      process p on tx { recv(go); write(q, rx.x, 1, key = 0); }
      process r on rx { revoke(window); send(go, 0); await (x == 1); })"));
  EXPECT_THAT(summary, HasSubstr("the key of region window is 1: r, at t.ring:4, had revoked the last one"));
}

TEST(Summary, NamesAResultThatOverwroteAStore) {
  EXPECT_THAT(told(two_hosts("cpu = sc; ownership = false;", "",
                             "process p on tx { read(q, rx.x, x); x = 2; assert(x == 2); }")),
              HasSubstr("The result of p's #1 read(q, rx.x, tx.x) landed late: it replaced tx.x = 2, which p "
                        "wrote, with 0."));
}

TEST(Summary, NamesAWriteThatOverwroteAStore) {
  EXPECT_THAT(
      told(two_hosts("cpu = sc;", "", R"(qp other: tx <-> rx;
      process p on tx { write(q, rx.x, 1); send(other, 0); }
      process r on rx { recv(other); x = 2; await (x == 2); })")),
      HasSubstr("p's #1 write(q, rx.x, 1) landed late: it replaced rx.x = 2, which r wrote, with 1."));
}

TEST(Summary, BlamesAHangOnAMissedFlagButNotOnACounterThatWentUpTwice) {
  EXPECT_THAT(told(litmus("late-write-wins-an-unseen-race")), HasSubstr("replaced rx.flag = 1"));
  EXPECT_THAT(told(two_hosts("", "", R"(process p on tx { write(q, rx.x, 1); write(q, rx.x, 2); send(q, 0); }
      process r on rx { recv(q); var seen: 0..3 = x; await (x != seen); })")),
              Not(HasSubstr("replaced")));
}

TEST(Summary, NamesTheTwoSendsBehindADuplicate) {
  const std::string sender = "stream s: 2; process p on tx { send(q, 1); send(q, 1); send(q, 2); }";
  const std::string both = "came from p's #1 send(q, 1), and the second from p's #2 send(q, 1).";
  EXPECT_THAT(told(two_hosts("", "", sender + "service r on rx { loop { deliver(s, recv(q)); } }")),
              HasSubstr(both));
  EXPECT_THAT(told(two_hosts("", "", sender + R"(
      service r on rx { for (i in 0..1) { var m: 0..3 = recv(q); cell[i] = m; } y = 1; }
      service d on rx { await (y == 1); deliver(s, cell[0]); deliver(s, cell[1]); })")),
              HasSubstr(both));
  EXPECT_THAT(told(two_hosts("", "", R"(stream s: 2; process p on tx { write(q, rx.x, 1); }
      service r on rx { await (x == 1); deliver(s, x); deliver(s, x); })")),
              HasSubstr("Both deliveries came from p's #1 write(q, rx.x, 1)."));
  EXPECT_THAT(told(two_hosts("", "", sender + "service r on rx { loop { recv(q); deliver(s, 1); } }")),
              Not(HasSubstr("came from")));
}

TEST(Summary, ShowsEachFalseGuardWithItsValues) {
  const std::string summary = told(two_hosts("", "", R"(
      process p on tx { var n: 0..3 = any(2, 3); x = 1;
        choose { when (x >   // A comment (or two.
                       n) { choose { when (true) { } } }
                 when (has_notice(q)) { } } }
      process r on rx { var i: 0..1 = any(1, 1); await (y == 0 && cell[i] == 3); }
      process s on rx { while (x == 0) { } })"));
  EXPECT_THAT(summary, HasSubstr("For p, `x > n` is false, with tx.x = 1, n = 2; `has_notice(q)` is false."));
  EXPECT_THAT(summary, HasSubstr("For r, `y == 0 && cell[i] == 3` is false, with rx.y = 0, "));
  EXPECT_THAT(summary, HasSubstr("rx.cell[1] = 0."));
  EXPECT_THAT(summary, HasSubstr("s goes round its loop loading rx.x = 0."));
}

TEST(Summary, AdvisesAServiceOnlyForAProcessThatWasWrittenNotToEnd) {
  const std::string sender = "stream s: 1; process p on tx { send(q, 1); }";
  EXPECT_THAT(told(two_hosts("", "", sender + "process r on rx { loop { deliver(s, recv(q)); } }")),
              HasSubstr("Only a `service` may wait for ever."));
  EXPECT_THAT(told(two_hosts("", "", sender + "process r on rx { deliver(s, recv(q)); recv(q); }")),
              testing::AllOf(HasSubstr("r has not ended"), Not(HasSubstr("service"))));
}

TEST(Summary, BlamesTheDeviceQueueForAStaleSource) {
  const std::string summary = told(program_of(R"(fabric { } host a { }
      host b { mem chunk: 0..1 device; } host c { mem chunk: 0..1; }
      qp inbound: a <-> b { path = 0; } qp outbound: b <-> c { path = 1; }
      process p on a { write(inbound, b.chunk, 1, imm = 1); }
      process f on b { recv(inbound); write_from(outbound, c.chunk, chunk, imm = 1); }
      process r on c { recv(outbound); assert(chunk == 1); })"));
  EXPECT_THAT(summary, HasSubstr("f sent b.chunk = 0 in #2, through b adapter 1, while the word of p's #1"));
  EXPECT_THAT(summary, HasSubstr("still in the device queue of b adapter 0"));
  EXPECT_THAT(summary, Not(HasSubstr("the words of one write")));
}

TEST(Summary, BlamesTheDeviceQueueForAStaleRead) {
  EXPECT_THAT(
      told(program_of(R"(fabric { } host a { mem copy: 0..1; } host b { mem chunk: 0..1 device; }
      qp in0: a <-> b { path = 0; } qp in1: a <-> b { path = 1; }
      process f on b { recv(in0); send(in0, 0); }
      process p on a { write(in0, b.chunk, 1, imm = 1); recv(in0); read(in1, b.chunk, copy); poll(in1);
        assert(copy == 1); })")),
      HasSubstr(
          "#3 took it from b.chunk, while the word of #1 was still in the device queue of b adapter 0."));
}

TEST(Summary, FollowsAReadToItsSourceAndLeavesOutHarmlessRaces) {
  const std::string summary = told(two_hosts("cpu = sc;", "", R"(process r on rx { y = 1; x = 1; }
      process p on tx { read(q, rx.y, y); poll(q);
        if (y == 1) { read(q, rx.x, x); poll(q);
          assert(x == 1); } })"));
  EXPECT_THAT(summary, HasSubstr("#2 took it from rx.x, which nothing had written yet."));
  EXPECT_THAT(summary, Not(HasSubstr("sampled")));
}

TEST(Summary, BlamesTheResetIfAFreshConnectionPassesTheOldOne) {
  EXPECT_THAT(told(litmus("fresh-connection-passes-the-old-one")), HasSubstr("a reset came between them"));
}

TEST(Summary, CountsAnAtomicAsAReader) {
  EXPECT_THAT(told(two_hosts("", "", R"(process r on rx { recv(q); assert(x != 2); }
      process p on tx { write(q, rx.x, 1); poll(q); compare_swap(q, rx.x, 0, 3, y); poll(q);
        if (y == 1) { write(q, rx.x, 2); } send(q, 0); })")),
              Not(HasSubstr("before anything had read it")));
}

TEST(Summary, SaysWhatFillsASendQueueThatOverflows) {
  EXPECT_THAT(told(program_in("tests/field-bugs/silent-sends-fill-the-queue.ring")),
              HasSubstr("0 had been acknowledged and 4 had not (4 of them unsignaled). With frees = poll"));
}

}  // namespace
}  // namespace ringcheck
