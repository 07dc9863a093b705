// An event loop that posts, counts its completions, and has other arms that may look at the count.
#include "random/event_loops.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

class EventLoop {
 public:
  explicit EventLoop(Dice& dice) : dice_(dice), messages_(dice.one_of({"2", "3", "3", "4"})) {}

  std::string text() {
    return fill(
        "fabric { $1 cpu = $2; }\n"
        "host a { mem t: mod 3; mem go: mod 3; }\nhost b { mem x: mod 3; }\nconst N = $3;\n"
        "qp q[i in 2]: a <-> b { path = i; depth = $4; $5 }\n"
        "qp back: a <-> b { path = 2; reliable = true; signaled = false; }\n$6$7",
        {dice_.one_of({"", "", "loss = 1;", "link_failures = 1;", "link_failures = 1;", "nic_failures = 1;"}),
         dice_.one_of({"tso", "tso", "sc", "arm"}), messages_, dice_.one_of({"2", "3", "4", "8", "8"}),
         fill("$1 $2 $3", {dice_.one_of({"when_full = wait;", "frees = ack;", "frees = ack;", ""}),
                           dice_.maybe(70, "arrival = ordered; landing = ordered; atomics = ordered;"),
                           dice_.maybe(15, "unplaced = 1;")}),
         sender(), others()});
  }

 private:
  std::string small() { return dice_.one_of({"0", "1", "1", "2"}); }
  std::string rail() { return dice_.one_of({"q[rail]", "q[rail]", "q[rail]", "q[rail]", "q[0]", "q[1]"}); }

  std::string post() {
    return fill(dice_.one_of({"write($1, b.x, $2$3);", "write($1, b.x, $2$3);", "read($1, b.x, a.t$3);",
                              "write($1, b.x, $2, signaled = false); write($1, b.x, 2$3);", "flush($1$3);",
                              "write($1, b.x, $2); write($1, b.x, 2, signaled = false);"}),
                {rail(), dice_.one_of({"1", "1", "sent", "sent", "acked"}),
                 dice_.one_of({"", "", ", id = sent % 2", ", id = 1", ", signaled = sent != 1"})});
  }

  std::string posting_arm() {
    return fill("when (sent < N$1) { $2 sent += 1; $3 }",
                {dice_.one_of({"", "", " && sent - acked < 2", " && sent - acked < 3", " && a.go != 2",
                               " && sent - acked + a.go < 3", " && free > 0", " && has_room(q[rail])",
                               " && has_room(q[rail])", " && acked + other != 1"}),
                 post(),
                 dice_.one_of({"", "", "", "if (free > 0) { free -= 1; }", "free -= 1;", "await (a.go != 0);",
                               "u = a.t;", "other += any(0, 1);"})});
  }

  std::string polling_arm(const std::string& end, const std::string& counter) {
    const std::string on_ok =
        fill(dice_.one_of({"", "", "$1 += 1;", "$1 += 1;", "$1 += 1;", "$1 += 1;", "$1 += id;", "free += 1;",
                           "$1 = id;", "$1 += 1; if ($1 == 2) { u = 2; }", "turn += 1;", "$1 += u;",
                           "$1 += 1; if ($1 == 2) { cover(\"two\"); }",
                           "$1 += 1; assert($1 != 3 || u != 1, \"no\");"}),
             {counter});
    return fill(
        "when ($1has_completion($2)$5) { var id: 0..1; if (poll($2, id) == OK) { $3 } else { $4 } }",
        {dice_.one_of({"", "", "", "", "", "acked < sent && ", "acked < 2 && ", "u != 1 && "}), end, on_ok,
         dice_.one_of({"abort;", "break;", "v = acked;", "v = id + 1;", "rail = 1; sent = min(acked, N);",
                       "rail = 1; sent = min(acked, N);", "if (acked == 1) { await (a.go == 2); }"}),
         dice_.maybe(20, fill(" && $1 < $2", {counter, dice_.one_of({"1", "2", "sent"})}))});
  }

  std::string other_arm() {
    return fill(
        dice_.one_of(
            {"when (v == 0 && acked == $1) { v = sent; }",
             "when (v == 0 && acked != $1) { v = sent; }",
             "when (v == 0) { v = acked + 1; }",
             "when (u == 0) { u = 1; }",
             "when (a.go == $1) { break; }",
             "when (v == 0 && acked + other == 2) { v = 1; }",
             "when (v == 0) { v = 1; acked = 0; }",
             "when (acked == $1 && a.go == 1) { await (a.go == 2); }",
             "when (failed($2)) { break; }",
             "when (v == 0) { v = 1; close($2); }",
             "when (v == 0) { v = 1; reset($2); }",
             "when (v == 0) { v = 1 + has_completion($2); }",
             "when (v == 0) { v = 1 + has_room($2); }",
             "when (v == 0) { v = 1; rail = 1; }",
             "when (v == 0 && a.go == $1) { v = acked + 1; rail = 1; }",
             "when (v == 0 && sent == 2) { v = 1 + poll($2); }",
             "when (v == 0 && failed($2)) { v = acked + 1; }",
             "when (v == 0 && quiet()) { v = acked + 1; }",
             "when (v == 0 && sent > $1) { write($2, b.x, 0); v = acked + 1; }",
             "when (v == 0 && a.go != 0 && a.t == $1) { v = acked + 1; }",
             "when (v == 0 && turn == 1) { v = sent; }",
             "when (sent == N && acked == $1) { break; }",
             "when (sent == N) { break; }",
             "when (sent == N) { break; }",
             "when (v == 0) { v = 1; u = a.t; }",
             "when (v == 0) { v = 1; choose { when (a.go != 0) { } when (acked == $1) { u = 2; } } }"}),
        {small(), rail()});
  }

  std::string sender() {
    std::string arms = fill("      $1\n      $2\n",
                            {posting_arm(), polling_arm(dice_.chance(8) ? "q[turn]" : rail(), "acked")});
    if (dice_.chance(25)) {
      arms += fill("      when (sent < N) { write(q[1], b.x, 2); sent += 1; }\n      $1\n",
                   {polling_arm("q[1]", dice_.one_of({"other", "other", "acked"}))});
    }
    for (int more = dice_.between(0, 2); more > 0; --more) {
      arms += "      " + other_arm() + "\n";
    }
    return fill(
        "$1 sender on a {\n  var sent: 0..N;\n  var acked: 0..$2;\n  var other: 0..8;\n  var free: 0..$2 = "
        "2;\n"
        "  var turn: mod 2;\n  var rail: 0..1;\n  var u: 0..9;\n  var v: 0..9;\n"
        "  $3 {\n    choose {\n$4    }\n  }\n  $5\n}\n",
        {dice_.one_of({"process", "service"}), dice_.one_of({"N", "8", "8", "8"}),
         dice_.one_of({"while (acked < N)", "while (acked + other < N)", "while (sent < N)", "loop", "loop"}),
         arms,
         fill(
             dice_.one_of({"await (u + 3 * v != $1);", "await (u + 3 * v != $1);", "await (acked + v != $1);",
                           "if (has_completion(q[0])) { await (u + v != $1); }"}),
             {dice_.one_of({"1", "2", "3", "6", "20", "20", "20"})})});
  }

  std::string others() {
    return fill(
        "process peer on b {\n  $1\n  $2\n}\n$3",
        {dice_.one_of({"", "", "await (b.x != 0);", "close(q[0]);", "if (b.x == 1) { close(q[0]); }"}),
         dice_.one_of({"", "write(back, a.go, 1);", "write(back, a.go, b.x);",
                       "write(back, a.go, 1); write(back, a.go, 2);"}),
         dice_.maybe(12, fill("service second on a { $1 }\n",
                              {dice_.one_of({"close(q[0]);", "reset(q[0]);", "write(q[0], b.x, 0);",
                                             "a.go = has_room(q[0]) + 1;", "a.go = failed(q[0]);"})}))});
  }

  Dice& dice_;
  std::string messages_;
};

}  // namespace

std::string random_event_loop(uint64_t seed) {
  Dice dice(seed);
  return generator::with_permit(EventLoop(dice).text());
}

}  // namespace ringcheck
