#include "random/failures.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;
using Texts = std::vector<std::string>;

// Each thread keeps all that it has seen, by `note`.
struct FailureTheme {
  Texts settings;
  Texts posts;
  Texts looks;  // What the sender does behind the error, besides polling.
  Texts on_b;
  std::string declarations;
  Texts faults = {"", "loss = 1;", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"};
  Texts errors = {"close(q);", "close(q);", "await (failed(q));", "note(poll(q));",
                  "while (poll(q) == OK) { note(4); }"};
};

FailureTheme theme_of_completions() {
  const Texts sends = {"send(q, 1, id = 1);", "send(q, 1); send(q, 2, id = 2);"};
  return {{"", "signaled = false;", "completions = wide;", "completions = narrow;", "completions = narrow;",
           "transport = ud;", "depth = 2; when_full = wait; frees = ack;"},
          sends,
          {"note(has_completion(q));", "send(q, 0, id = 3);", "note(has_room(q));", "poll(q, id); note(id);"},
          {"close(q);", "note(recv(q));"}};
}

FailureTheme theme_of_refusals() {
  return {
      {"receives = pool; rnr = fail;", "receives = pool; rnr = fail; placement = any;",
       "receives = pool; rnr = fail; reliable = true;"},
      {"send(q, 1);", "write(q, b.x, 2, imm = 2);", "write_from(q, b.y, buf[0]);", "write(q, b.y, 3);"},
      {"buf[0] = 2;", "write(side, b.m[0], 3);", "write(twin, b.m[1], 3); note(poll(twin));"},
      {"post_recv(pool); note(recv(q));", "await (m[0] == 3); post_recv(pool); note(recv(q));", "note(y);"},
      "receives pool on b: 3 = 0;\nqp twin: a <-> b { }"};
}

FailureTheme theme_of_silence() {
  const Texts sends = {"send(q, 1, id = 1);", "send(q, 1); send(q, 2, id = 2);"};
  return {{"", "signaled = false;"},
          sends,
          {"note(has_room(q));", "send(q, 0);", "await (quiet());"},
          {"note(recv(q));"},
          "",
          {"loss = 1; nic_failures = 1;", "nic_failures = 2;"},
          {"await (failed(q));",
           "await (failed(q)); choose { when (has_completion(q)) { note(poll(q)); } when (quiet()) { "
           "note(4); } }",
           "note(poll(q)); choose { when (has_completion(q)) { note(poll(q)); } when (quiet()) { "
           "note(4); } }"}};
}

// What was served before a `close` or a denied key can still succeed.
FailureTheme theme_of_successes(Texts posts, Texts looks, bool denies) {
  posts.insert(posts.end(), {"send(q, 1, id = 3);", "write(q, b.m[0], {2, 3}, imm = 1, id = 1);", "flush(q);",
                             "write(q, b.y, 2, signaled = false);", "write_from(q, b.y, buf[1], id = 2);",
                             "write(q, b.y, 3, fence = true);"});
  looks.insert(looks.end(),
               {"note(has_completion(q)); note(poll(q));", "note(has_room(q)); note(has_room(q));",
                "buf[0] = 3; if (poll(q) == OK) { note(buf[0]); }", "if (poll(q, id) == OK) { note(id); }",
                "await (quiet()); note(has_completion(q));", "send(q, 0, id = 2);"});
  return {{"", "", "placement = any;", "atomics = ordered;", "landing = ordered;", "landing = ordered;",
           "signaled = false;", "completions = wide;", "reuse = fresh;", "reuse = fresh; landing = ordered;",
           "depth = 2; frees = ack; signaled = false;"},
          posts,
          looks,
          denies ? Texts{"write(q, a.guarded, true, key = 1);"}
                 : Texts{"note(y); note(x);", "x = 2;", "close(q);", ""},
          denies ? "region w on a { guarded }" : "",
          {"", "", "", "loss = 1;", "nic_failures = 1;"},
          {denies ? "await (failed(q));" : "close(q);"}};
}

// Only the room in the send queue tells that a request has yet to succeed.
FailureTheme theme_of_room(const Texts& targets) {
  return {{"depth = 1; frees = ack;", "depth = 2; frees = ack;"},
          {"write(q, b.x, 3, signaled = false);", "write(q, b.y, 3, signaled = false);", "send(q, 1);"},
          {"note(has_room(q));"},
          targets,
          "",
          {"", "loss = 1;"},
          {"close(q); note(has_room(q));"}};
}

// Only a `close` lets a datagram complete that a bound holds up, and that is yet to be received.
FailureTheme theme_of_held_datagrams() {
  return {{"transport = ud; unplaced = 1; receives = pool;"},
          {"send(q, 1);", "send(q, 2);"},
          {},
          {"await (x == 2); post_recv(pool); post_recv(pool); note(recv(q)); note(recv(q));"},
          "receives pool on b: 4 = 0;",
          {""},
          {"send(q, 3); close(q); note(poll(q)); note(poll(q)); write(side, b.x, 2);"}};
}

FailureTheme theme_of_closed_srd(const Texts& targets) {
  return {{"transport = srd;", "transport = srd; rnr = fail; notices = 1;"},
          {"send(q, 1, id = 1);", "read(q, b.y, buf[1], id = 2);", "write(q, b.y, 3, imm = 1, id = 3);"},
          {"note(has_completion(q));", "note(poll(q, id)); note(id);", "if (poll(q, id) == OK) { note(id); }",
           "buf[1] = 2; note(poll(q)); note(buf[1]);", "send(q, 0);"},
          targets};
}

FailureTheme theme_of_drained_srd(const Texts& targets) {
  FailureTheme theme = theme_of_closed_srd(targets);
  theme.posts.insert(theme.posts.end(), {"write(q, b.x, 2);", "write_from(q, b.y, buf[1]);"});
  theme.errors = {"close(q); await (drained(q));", "close(q); note(drained(q));"};
  return theme;
}

FailureTheme theme_of_revoked_keys(const Texts& reuses) {
  return {{"", "placement = any;", "reuse = fresh;"},
          {"write_from(q, b.m[0], buf[0], key = 0);", "write(q, b.m[1], 3, key = 0);", "flush(q);",
           "read(q, b.m[1], buf[1], key = 0);", "write_from(q, b.x, buf[1]);"},
          reuses,
          {"revoke(w);", "revoke(w); note(m[0]);", "note(x);"},
          "region w on b { m }"};
}

FailureTheme failure_theme_of(uint64_t seed) {
  const Texts orders = {"",
                        "",
                        "",
                        "placement = any;",
                        "placement = word;",
                        "atomics = ordered;",
                        "landing = ordered;",
                        "signaled = false;",
                        "completions = wide;",
                        "reuse = fresh;"};
  const Texts sources = {"write_from(q, b.x, buf[0]);", "write_from(q, b.y, buf[1], id = 1);",
                         "write_from(q, b.m[0], buf[0], words = 2);", "write(q, b.y, 3, signaled = false);",
                         "write_from(q, b.x, buf[1], imm = 1);"};
  const Texts results = {"read(q, b.x, buf[0]);",
                         "read(q, b.m[0], buf[0], words = 2, id = 1);",
                         "fetch_add(q, b.y, 1, buf[1]);",
                         "fetch_add(q, b.x, 1, sink);",
                         "compare_swap(q, b.x, 1, 2, buf[0], signaled = false);",
                         "read(q, b.y, buf[1], id = 2);",
                         "write(q, b.x, 3, signaled = false);"};
  const Texts reuses = {"buf[0] = 2; note(buf[0]);", "buf[1] = 2;", "note(buf[1]); note(buf[0]);",
                        "read(side, b.y, buf[0]); poll(side);", "note(buf[1]); note(buf[1]);"};
  const Texts targets = {"note(x);", "note(y); note(x);", "x = 2;", "close(q);",
                         "close(q); settle(q); note(x);"};
  switch (seed % 16) {
    case 0:
      return {orders, sources, reuses, targets};
    case 1:
      return {orders, results, reuses, targets};
    case 2:
      return {orders,
              {"read(q, b.x, buf[0]);", "write_from(q, b.y, buf[0], fence = true);",
               "write_from(q, b.x, buf[1]);", "write(q, b.y, 3, fence = true);", "flush(q);",
               "fetch_add(q, b.y, 1, buf[1]);"},
              reuses,
              targets};
    case 3:
      return theme_of_completions();
    case 4:
      return theme_of_refusals();
    case 5:
      return {{"transport = srd;"},
              {"write_from(q, b.x, buf[0], id = 1);", "read(q, b.y, buf[1]);", "write(q, b.y, 3);",
               "write_from(q, b.y, buf[1], imm = 1);"},
              reuses,
              targets};
    case 6:
      return {orders,
              results,
              reuses,
              {"write(q, a.guarded, true, key = 1);"},
              "region w on a { guarded }",
              {""},
              {"await (failed(q));", "note(poll(q));"}};
    case 7:
      return theme_of_silence();
    case 8:  // Only a poll pulls the time-out.
      return {orders,
              {"write_from(q, b.x, buf[0]);",
               "write(q, b.y, 3, signaled = false); write_from(q, b.x, buf[1], id = 1);"},
              {"note(guarded);", "buf[0] = 2;"},
              {"note(x);", "write(q, a.guarded, true);", "write(q, a.guarded, true); note(poll(q));"},
              "",
              {"loss = 1;"},
              {"note(poll(q, id)); note(id); note(guarded);"}};
    case 9:  // Nobody polls, so the completions are dead.
      return {{"", "placement = any;"},
              results,
              {},
              targets,
              "",
              {"", "loss = 1;"},
              {"close(q); note(buf[0]); note(buf[1]);"}};
    case 12:
      return theme_of_room(targets);
    case 13:
      return theme_of_held_datagrams();
    case 11:
    case 14:
      return theme_of_successes(results, reuses, seed % 16 == 14);
    case 15:
      return seed / 512 % 2 == 0 ? theme_of_closed_srd(targets) : theme_of_drained_srd(targets);
    default:
      return theme_of_revoked_keys(reuses);
  }
}

// The receiver learns that its adapter has died, and what it does next races with what that still accepts.
FailureTheme theme_of_dead_responders(Texts settings, Texts posts, std::string declarations = "") {
  return {
      std::move(settings),
      std::move(posts),
      {"send(side, 0);", "note(recv(side));", "send(q, 0);"},
      {"await (failed(q)); x = 2;", "await (failed(q)); settle(q); note(x); note(y);",
       "await (failed(q)); close(q); settle(q); x = 2; note(y);", "note(failed(q)); note(has_notice(q));",
       "send(q, 1); note(poll(q)); settle(q); note(x);", "await (failed(q)); send(side, 1); note(y);",
       "close(q); settle(q); note(has_notice(q));", "note(recv(q));", "note(y); note(x);"},
      std::move(declarations),
      {"nic_failures = 1;", "nic_failures = 1; dead_adapter = flushes;",
       "nic_failures = 1; dead_adapter = flushes; loss = 1;", "nic_failures = 2; dead_adapter = flushes;"},
      {"", "note(poll(q));", "note(poll(q));", "await (failed(q));", "recv(side); send(q, 2);"}};
}

FailureTheme theme_of_deaths(uint64_t kind) {
  const Texts writes = {"write(q, b.x, 3);", "write(q, b.y, 2, imm = 1);", "send(q, 1);",
                        "write_from(q, b.y, buf[0]);", "read(q, b.x, buf[1]);"};
  Texts posts = writes;
  posts.insert(posts.end(),
               {"fetch_add(q, b.x, 1, buf[0]);", "write(q, b.y, 3, signaled = false);", "flush(q);"});
  FailureTheme theme = theme_of_dead_responders(
      {"", "", "placement = any;", "atomics = ordered;", "landing = ordered;", "notice = early;"}, posts);
  if (kind == 1) {
    theme = theme_of_dead_responders({"transport = srd;"}, writes);
    theme.looks.insert(theme.looks.end(),
                       {"buf[0] = 2;", "buf[1] = 2; note(buf[1]);", "note(has_completion(q));"});
  } else if (kind == 2) {
    theme = theme_of_dead_responders(
        {"transport = ud; receives = pool;", "receives = pool;", "receives = pool; rnr = fail;"},
        {"send(q, 1);", "send(q, 2);"}, "receives pool on b: 2 = 1;");
    theme.looks.emplace_back("note(has_completion(q));");
    theme.on_b.emplace_back("await (failed(q)); post_recv(pool); note(has_notice(q));");
  } else if (kind == 3) {
    theme.settings = {"reuse = fresh;", "reuse = fresh; placement = any;", "reuse = same;"};
    theme.on_b.insert(theme.on_b.end(),
                      {"await (failed(q)); reset(q); x = 2;", "reset(q); note(failed(q));"});
  } else if (kind == 4) {
    theme.declarations = "qp twin: a <-> b { }";
    theme.posts = {"write(q, b.x, 3);", "write(twin, b.y, 2);", "send(twin, 1);", "send(q, 1);"};
  }
  return theme;
}

FailureTheme theme_of_late_results(const Texts& results, const Texts& reuses, bool denies) {
  FailureTheme theme = {
      {"", "", "placement = any;", "atomics = ordered;", "signaled = false;", "completions = wide;",
       "reuse = fresh;", "reuse = same;"},
      results,
      reuses,
      {"note(x);", "x = 2;", "close(q);", "send(q, 1); note(poll(q)); send(side, 1);", "reset(q);"},
      "",
      {"loss = 1;", "link_failures = 1;", ""},
      {"await (failed(q));", "await (failed(q)); buf[0] = 3; buf[1] = 3;", "note(poll(q));",
       "note(failed(q));", "await (drained(q));", "recv(side);"}};
  if (denies) {
    theme.declarations = "region w on b { m }";
    theme.on_b.emplace_back("revoke(w);");
  }
  return theme;
}

FailureTheme theme_of_orphans() {
  return {{"", "", "placement = any;", "reuse = fresh;", "reuse = fresh;", "reuse = same;"},
          {"read(q, b.m[0], buf[0]);", "read(q, b.m[0], buf[0], words = 2);", "read(q, b.x, buf[1]);",
           "read(q, b.m[1], buf[1]); write(q, b.y, 2);", "read(q, b.m[1], buf[1], key = 1);",
           "read(q, b.m[0], buf[0]); fetch_add(q, b.y, 1, sink);", "write_from(q, b.y, buf[1]);"},
          {"send(side, 0);", "send(side, 0);", "await (quiet()); send(side, 0);", "write(q, b.y, 3);"},
          {"recv(side); revoke(w); note(failed(q));", "await (y == 2); revoke(w); note(failed(q));",
           "revoke(w); send(q, 1); note(poll(q));", "revoke(v); note(failed(q));", "revoke(w);", "close(q);",
           "note(failed(q));", "reset(q);"},
          "region w on b { m }\nregion v on b { x }",
          {"", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"},
          {"close(q);", "close(q); send(side, 0);", "note(poll(q));", "await (failed(q));", "reset(q);"}};
}

// The reader needs no error of its own for the copy of a read to be denied.
FailureTheme theme_of_resent_reads() {
  FailureTheme theme = theme_of_orphans();
  theme.faults = {"loss = 1;", "link_failures = 1;", "loss = 1; link_failures = 1;", "nic_failures = 1;"};
  theme.errors = {"note(poll(q)); send(side, 0);", "note(poll(q)); write(q, b.y, 2);", "note(poll(q));"};
  return theme;
}

FailureTheme with_ignored_closes(FailureTheme theme) {
  for (std::string& faults : theme.faults) faults += " dead_close = ignored;";
  theme.on_b.insert(theme.on_b.end(), {"close(q); send(side, 1); note(y);", "await (failed(q)); close(q);",
                                       "await (failed(q)); close(q); note(has_notice(q)); note(x);"});
  return theme;
}

// An atomic runs after its responder's reset, among the words of two connections.
FailureTheme theme_of_parted_atomics() {
  return {{"reuse = fresh;", "reuse = fresh;", "reuse = fresh; placement = any;"},
          {"fetch_add(q, b.x, 1, sink); write(q, b.x, 3);",
           "write(q, b.y, 2); compare_swap(q, b.x, 1, 0, buf[0]);",
           "fetch_add(q, b.x, 1, buf[1]); write(q, b.m[0], {2, 3}, imm = 1);"},
          {"write(q, b.x, 0);", "read(q, b.x, buf[0]);", "fetch_add(q, b.x, 1, sink);"},
          {"reset(q); note(x); note(x);", "reset(q); settle(q); note(x); note(y);"},
          "",
          {""},
          {"reset(q);", "note(poll(q));"}};
}

std::string some(Dice& dice, const Texts& among, int least, int most) {
  std::string text;
  for (int count = among.empty() ? 0 : dice.between(least, most); count > 0; --count) {
    text += dice.among(among) + " ";
  }
  return text;
}

std::string service(const std::string& name, const std::string& body) {
  return fill(
      "service $1 { var log: mod 625; var id: 0..3; fn note(v: 0..4) { log = 5 * log + v; } $2await (never "
      "== log + 1); }",
      {name, body});
}

Variant variant_on(const FailureTheme& theme, uint64_t seed) {
  Dice dice(seed);
  const std::string settings = dice.among(theme.settings);
  const std::string queue = settings.starts_with("completions = wide")     ? "wide"
                            : settings.starts_with("completions = narrow") ? "narrow"
                                                                           : "";
  Texts looks = theme.looks;
  if (!looks.empty()) {
    looks.insert(looks.end(), {"note(poll(q));", "note(poll(q));", "await (drained(q));"});
  }
  if (settings.starts_with("reuse")) {
    looks.emplace_back("reset(q);");
  }
  std::string sender = some(dice, theme.posts, 1, dice.chance(30) ? 3 : 2);
  sender += dice.among(theme.errors) + " ";
  sender += some(dice, looks, 1, 3);
  for (const std::string call : {"poll(", "has_completion("}) {
    for (size_t at = 0; !queue.empty() && (at = sender.find(call + "q", at)) != std::string::npos; ++at) {
      sender.replace(at + call.size(), 1, queue);
    }
  }
  const std::string text = fill(
      "fabric { $1 $2 }\n"
      "host a { mem sink: mod 1; mem buf[2]: mod 4; mem guarded: bool; mem never: 0..625; }\n"
      "host b { mem x: mod 4 = 1; mem y: mod 4 = 1; mem m[2]: mod 4 = 1; mem never: 0..625; }\n"
      "$3\n$4\nqp q: a <-> b { $5 }\nqp side: a <-> b { path = 1; reliable = true; }\n$6\n$7\n"
      "process idle on a { }\n$8",
      {dice.among(theme.faults), dice.one_of({"cpu = sc;", "cpu = sc;", ""}), theme.declarations,
       queue.empty() ? "" : fill("completions $1 on a: $2;", {queue, queue == "wide" ? "8" : "1"}), settings,
       service("sender on a", sender), service("receiver on b", some(dice, theme.on_b, 1, 2)),
       dice.one_of({"", "", "final b.x + b.y + b.m[0] < 99;", "final a.buf[0] + a.buf[1] != 1;",
                    "final a.buf[0] == 0 || a.buf[1] == 0;", "invariant a.buf[0] != 3;",
                    "process waiter on a { await (buf[0] != 0); }"})});
  return {{{"random.ring", text}}, {}};
}

}  // namespace

Variant random_failure(uint64_t seed) { return variant_on(failure_theme_of(seed), seed); }

Variant random_unheeded_run(uint64_t seed) {
  return variant_on(
      seed % 2 == 0 ? theme_of_resent_reads() : with_ignored_closes(theme_of_deaths(seed / 2 % 5)), seed);
}

Variant random_late_run(uint64_t seed) {
  const FailureTheme of_results = failure_theme_of(1);
  const uint64_t kind = seed % 10;
  return variant_on(kind < 5   ? theme_of_deaths(kind)
                    : kind < 7 ? theme_of_late_results(of_results.posts, of_results.looks, kind == 6)
                    : kind < 9 ? theme_of_orphans()
                               : theme_of_parted_atomics(),
                    seed);
}

}  // namespace ringcheck
