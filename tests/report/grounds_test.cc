// Each phrase of a result's grounds is there where it applies, and only where it is true.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "language/frontend.h"
#include "report/grounds.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using testing::Not;

Program two_hosts_with(const std::string& fabric, const std::string& code,
                       const std::string& kind_of_x = "") {
  const std::string text = fmt::format(
      "fabric {{ {} }} host a {{ mem y: 0..3; }} host b {{ mem x: 0..3 {}; }} qp q: a <-> b; process p on a "
      "{{ {} }}",
      fabric, kind_of_x, code);
  return build_program(Variant{{{"t.ring", text}}, {}});
}

std::string assumed_of(const Program& program) {
  return assumptions_json(program, std::vector<bool>(program.points.count)).dump();
}

TEST(Grounds, NoOrderIsAssumedThatTheModelDoesNotKeep) {
  const std::string code = "write(q, b.x, 1, imm = 1); send(q, 0);";
  EXPECT_THAT(assumed_of(two_hosts_with("", code)), HasSubstr("a notice comes after the data before it\""));
  const std::string srd = assumed_of(two_hosts_with("transport = srd;", code));
  EXPECT_THAT(srd, Not(HasSubstr("the data before it")));
  EXPECT_THAT(srd, HasSubstr("after its own write's data"));
  const std::string device = assumed_of(two_hosts_with("", code + "flush(q);", "device"));
  for (const std::string order : {"visible in order", "the data before it", "writes of its queue pair"}) {
    EXPECT_THAT(device, HasSubstr(order + ", but not in device memory"));
  }
  EXPECT_THAT(assumed_of(two_hosts_with("placement = any; atomics = ordered;", "fetch_add(q, b.x, 1, y);")),
              HasSubstr("before later requests, but for what can overtake on q"));
}

TEST(Grounds, SolicitedEventsAreNamedBesideAQueueThatIsArmedForNotices) {
  EXPECT_THAT(assumed_of(two_hosts_with("", "arm(q, notices); get_event(q, notices);")),
              HasSubstr("solicited"));
  EXPECT_THAT(assumed_of(two_hosts_with("", "arm(q); get_event(q);")), Not(HasSubstr("solicited")));
}

std::string unwrapped_in(const std::string& fabric, const std::string& code) {
  const Program program = two_hosts_with(fabric, code);
  const nlohmann::json coverage = coverage_json(program, std::vector<bool>(program.points.count, true), true);
  std::string operators;
  for (const auto& one : coverage.value("unwrapped", nlohmann::json::array()))
    operators += one.at("operator").get<std::string>();
  return operators;
}

TEST(Grounds, ARemainderIsNamedUnlessARunWrapsIt) {
  const std::pair<const char*, const char*> cases[] = {
      {"send(q, n % 8);", ""},
      {"send(q, n % 16);", "%"},
      {"send(q, n & 7);", ""},
      {"send(q, n & 0xFFFF); send(q, 0xFF & n);", "&&"},
      {"send(q, n & 4);", ""},
      {"send(q, (n + 1) % 0xFFFFFFFF);", "%"},
      {"send(q, n / 16 % 2);", "%"},
      {"send(q, n / 4 % 2);", ""},
      {"send(q, (n - v + 16) % 16); v = n;", "%"},
      {"v = (v + 1) % 20; send(q, v);", "%"},
      {"v = (v + 1) % 5; send(q, v);", ""},
      {"var a[4]: bool; a[n % 4] = true; assert(a[0] || n > 0);", ""},
      {"if (false) { send(q, n % 16); }", ""}};
  for (const auto& [statements, operators] : cases) {
    const std::string code = fmt::format(
        "var v: 0..99; for (n in 0..9) {{ {} while (has_completion(q)) {{ poll(q); }} }}", statements);
    EXPECT_EQ(unwrapped_in("depth = 32;", code), operators) << statements;
  }
}

TEST(Grounds, ARemainderWrapsBehindALateFault) {
  EXPECT_EQ(
      unwrapped_in("link_failures = 1;",
                   "for (n in 0..199) { write(q, b.x, 1); if (poll(q) != OK) { y = n % 64 / 16; return; } }"),
      "");
}

TEST(Grounds, ArmAssumesADependencyAndNoFenceInALock) {
  const auto assumed_with = [](const std::string& code) {
    return assumed_of(build_program({{{"t.ring",
                                       "fabric { cpu = arm; } host h { mem m[2]: bool; mem i: bool; }"
                                       "process w on h { m[1] = 1; i = 1; } process r on h { " +
                                           code + " }"}},
                                     {}}));
  };
  EXPECT_THAT(assumed_with("assert(m[i]);"), HasSubstr("the compiler keeps"));
  EXPECT_THAT(
      assumed_with("atomic { assert(m[1]); }"),
      Not(testing::AnyOf(HasSubstr("the compiler keeps"), HasSubstr("mfence"), HasSubstr("CPU atomic"))));
}

TEST(Grounds, EachLimitOfTheModelIsNamedWhereItApplies) {
  const std::string plain = assumed_of(two_hosts_with("", "write(q, b.x, 1);"));
  for (const auto& [fabric, code, phrase] :
       {std::array{"placement = any;", "write(q, b.x, 1); fetch_add(q, b.x, 1, y);", "never arrives ahead"},
        std::array{"cpu = arm;", "cpu_fetch_add(y, 1);", "a CPU atomic"},
        std::array{"", "write(q, b.x, 1); await (quiet());", "outlasts all"},
        std::array{"", "write(q, b.x, 1); reset(q);", "outlives 2^23"},
        std::array{"", "write(q, b.x, 1); reset(q);", "numbers of retransmitted copies"},
        std::array{"nic_failures = 1;", "write(q, b.x, 1); close(q);", "once its end is closed"},
        std::array{"", "atomic { y = 1; }", "one lock"}}) {
    EXPECT_THAT(assumed_of(two_hosts_with(fabric, code)), HasSubstr(phrase));
    EXPECT_THAT(plain, Not(HasSubstr(phrase)));
  }
  EXPECT_THAT(assumed_of(two_hosts_with("reuse = fresh;", "reset(q);")), Not(HasSubstr("outlives")));
  EXPECT_THAT(plain, Not(HasSubstr("`post_recv`")));
  const std::string pooled = R"(fabric { } host a { } host b { } receives pool on a: 1 = 0;
    qp q: a <-> b { receives = pool; } process p on a { post_recv(pool); })";
  EXPECT_THAT(assumed_of(build_program({{{"t.ring", pooled}}, {}})), HasSubstr("`post_recv` takes effect"));
}

TEST(Grounds, WhatSharedQueuesAndCrashesLeaveOutIsNamedWhereItApplies) {
  const auto assumed = [](const std::string& fabric, const std::string& code) {
    const std::string text = "fabric { " + fabric + R"( } host a { }
      host b crashes { mem x: 0..1; } region r on b { x } qp q: a <-> b;
      process p on a { write(q, b.x, 1); poll(q); recv(q); } process other on a { )" +
                             code + " }";
    return assumed_of(build_program({{{"t.ring", text}}, {}}));
  };
  for (const auto& [fabric, code, phrase] :
       {std::array{"", "assert(!has_notice(q));", "other threads see"},
        std::array{"", "poll(q);", "other threads see"},
        std::array{"cpu = arm;", "assert(has_room(q));", "other threads see"},
        std::array{"crashes = 1;", "", "keeps its key"},
        std::array{"crashes = 1;", "await (suspects(b));", "`suspects` is never true"}}) {
    EXPECT_THAT(assumed(fabric, code), HasSubstr(phrase));
    EXPECT_THAT(assumed("", ""), Not(HasSubstr(phrase)));
  }
  EXPECT_THAT(assumed("", ""), HasSubstr("no word is torn"));
}

TEST(Grounds, WhatAFailedRequestCannotDoIsNamedWhereItCanFail) {
  struct Case {
    std::string fault;
    std::string settings;
    std::string code;
    std::string phrase;
  };
  const std::string read = "read(q, b.x, y); poll(q); assert(y == 0);";
  const std::string look = "write(q, b.x, 1); if (failed(q)) { assert(has_completion(q)); }";
  for (const auto& [fault, settings, code, phrase] : std::to_array<Case>({
           {"loss = 1;", "", read, "no result lands after the completion of a time-out"},
           {"loss = 1;", "landing = ordered;", read, "no result lands after the completion of a time-out"},
           {"nic_failures = 1;", "", "write_from(q, b.x, y);", "only while it still owes"},
           {"nic_failures = 1;", "", read, "only while it still owes"},
           {"nic_failures = 1;", "transport = srd;", "write_from(q, b.x, y);", "only while it still owes"},
           {"loss = 1;", "transport = srd;", "send(q, 0);", "no copy of a refused notice"},
           {"loss = 1;", "transport = srd;", look, "no sooner than its completion"},
       })) {
    EXPECT_THAT(assumed_of(two_hosts_with(fault + settings, code)), HasSubstr(phrase));
    EXPECT_THAT(assumed_of(two_hosts_with(settings, code)), Not(HasSubstr(phrase)));
    EXPECT_THAT(assumed_of(two_hosts_with(fault + settings, "write(q, b.x, 1);")), Not(HasSubstr(phrase)));
  }
  // Under `srd`, a dead adapter's requests stop only in the traces of older fabrics.
  Program dying = two_hosts_with("nic_failures = 1; transport = srd;", look);
  EXPECT_THAT(assumed_of(dying), Not(HasSubstr("no `OK` completion")));
  dying.old.death_ends_service = true;
  EXPECT_THAT(assumed_of(dying), HasSubstr("no `OK` completion"));
  EXPECT_THAT(assumed_of(two_hosts_with("", "read(q, b.x, y); close(q); y = 1; poll(q); assert(y < 2);")),
              Not(HasSubstr("no `OK` completion")));
}

TEST(Grounds, SlotsThatReadsLandInCountAsReused) {
  const Program program =
      build_program({{{"t.ring", R"(fabric { } host a { mem slot[2]: 0..4; } host b { mem item[4]: 0..4; }
    qp q: a <-> b; stream s: 4;
    process filler on b { for (n in 0..3) { item[n] = n + 1; } send(q, 0); }
    process taker on a { recv(q); for (n in 0..3) { read(q, b.item[n], slot[n % 2]); poll(q); deliver(s, slot[n % 2]); } })"}},
                     {}});
  const nlohmann::json targets =
      coverage_json(program, std::vector<bool>(program.points.count), true).at("remote_targets");
  ASSERT_EQ(targets.size(), 2U);
  EXPECT_EQ(targets[0].at("name"), "a.slot");
  EXPECT_EQ(targets[0].at("rewritten"), true);
  EXPECT_EQ(targets[1].at("rewritten"), false);
}

TEST(Grounds, ADeathIsAssumedToStopLaterPosts) {
  const std::string phrase = "sends nothing that is posted after its death";
  EXPECT_THAT(assumed_of(two_hosts_with("nic_failures = 1;", "write(q, b.x, 1);")), HasSubstr(phrase));
  EXPECT_THAT(assumed_of(two_hosts_with("loss = 1;", "write(q, b.x, 1);")), Not(HasSubstr(phrase)));
}

TEST(Grounds, AnAdapterWhoseUnseenReceivesCannotBeCountedIsRefused) {
  const auto build = [](const std::string& ends) {
    const std::string text = R"(param N = 1; fabric { } host a { } host b { } qp side: a <-> b { path = 1; }
      qp q[N]: a <-> b { transport = srd; } process p[i in N] on a { recv(q[i]); })";
    build_program({{{"t.ring", text}}, {{"N", ends}}});
  };
  build("21");
  EXPECT_THAT([&] { build("22"); }, testing::ThrowsMessage<InputError>(HasSubstr("too many receive queues")));
}

TEST(Grounds, EfasDoorbellIsNamedWhereAnotherPathCanOutrunIt) {
  const auto assumed = [](const std::string& settings) {
    const std::string text = R"(fabric { } host a { } host b { } receives pool on a: 1 = 0;
      process p on a { post_recv(pool); } qp side: a <-> b; qp q: a <-> b { receives = pool; )";
    return assumed_of(build_program({{{"t.ring", text + settings + "}"}}, {}}));
  };
  for (const char* settings : {"transport = srd; path = 1;", "transport = ud; path = 1;"}) {
    EXPECT_THAT(assumed(settings), HasSubstr("on EFA, an adapter has seen")) << settings;
  }
  for (const char* settings :
       {"transport = srd;", "transport = srd; path = 1; rnr = wait;", "path = 1; rnr = fail;"}) {
    EXPECT_THAT(assumed(settings), Not(HasSubstr("on EFA, an adapter has seen"))) << settings;
  }
}

TEST(Grounds, TheSettingsNameAnUnorderedTransport) {
  const Program program = two_hosts_with("transport = srd;", "send(q, 0);");
  EXPECT_EQ(bounds_json(program, std::vector<bool>(program.points.count))["queue_pairs"][0]["transport"],
            "srd");
}

TEST(Grounds, PlacementIsWeakenedForResultsToo) {
  for (const char* code : {"read(q, b.x, y);", "fetch_add(q, b.x, 1, y);"}) {
    EXPECT_TRUE(weakenings_of(two_hosts_with("", code)).contains("fabric.placement")) << code;
  }
  EXPECT_FALSE(weakenings_of(two_hosts_with("", "send(q, 0);")).contains("fabric.placement"));
}

}  // namespace
}  // namespace ringcheck
