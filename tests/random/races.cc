// A reader takes a message and gives a credit. Others then write or read its words, behind something that
// orders them after the reader, or that only seems to. Covers tell each outcome, so a proof that loses one is
// caught even in a safe variant.
#include "random/races.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// `$1` is a number that rises from 1.
struct Credit {
  const char* give;
  const char* await;
};

Credit some_credit(Dice& dice) {
  return dice.one_of<Credit>({
      {"write(c, a.head, $1);", "await (head >= $1);"},
      {"write(c, a.head, $1);", "await (head >= $1);"},
      {"write(p, a.head, $1);", "await (head >= $1);"},
      {"write(p, a.head, $1);", "await (head >= $1 || failed(p));"},
      {"write(q, a.head, $1);", "choose { when (head >= $1) { } when (true) { close(q); } }"},
      {"write(c, a.head, $1, signaled = true); poll(c);", "await (head >= $1);"},
      {"over = false; write(c, a.head, $1);", "await (head >= $1);"},
      {"fetch_add(c, a.head, 1, old);", "await (head >= $1);"},
      {"send(c, $1);", "recv(c);"},
      {"send(c, $1);", "await (has_notice(c)); recv(c);"},
      {"send(c, $1);", "k = head; if (k == 3) { await (has_notice(c)); } recv(c);"},
      {"head = $1;", "while (copy < $1) { read(c, b.head, copy, signaled = true); poll(c); }"},
      {"head = $1; mfence;", "read(c, b.head, copy, signaled = true); poll(c);"},
  });
}

// Of the value `$2` to the word `$1`.
std::string some_write(Dice& dice, const std::string& pair) {
  return fill(
      dice.one_of({"write($3, b.$1, $2);", "write($3, b.$1, $2);", "write($3, b.$1, $2);",
                   "write($3, b.$1, $2);", "source[$2] = $2; write_from($3, b.$1, source[$2]);",
                   "fetch_add($3, b.$1, $2, old);",
                   "fetch_add($3, b.$1, 1, old); fetch_add($3, b.$1, $2, old);",
                   "compare_swap($3, b.$1, 0, $2, old);", "head = 0; write($3, b.$1, $2); k = head;"}),
      {"$1", "$2", pair});
}

std::string some_word(Dice& dice) { return dice.one_of({"m[0]", "m[1]", "m[2]", "flag", "flag"}); }

// Loads a word, and has a cover for each value after each that the thread had before.
std::string noted_load(const std::string& word, int& covers) {
  std::string text = fill("was = k; k = $1; ", {word});
  for (int outcome = 0; outcome < 16; ++outcome) {
    text += fill("if (was * 4 + k == $1) { cover(\"$2\"); } ",
                 {std::to_string(outcome), std::to_string(++covers)});
  }
  return text;
}

std::string racing_reader(Dice& dice, const std::string& flag, const std::string& credit, int credits,
                          int& covers) {
  const std::string wait =
      flag.empty() ? dice.one_of({"recv(p);", "await (has_notice(p)); recv(p);",
                                  "choose { when (has_notice(p)) { recv(p); } when (m[0] == 2) { k = 3; } }"})
                   : dice.one_of({"await ($1 != 0);", "await ($1 != 0);", "await ($1 == 1);",
                                  "await (($1 - 1) % 4 < 2);", "await ($1 % 2 == 1);", "await (is_set($1));",
                                  "if ($1 != 0) { k = 3; }",
                                  "choose { when ($1 == 1) { } when (m[0] == 2) { k = 3; } }",
                                  "choose { when ($1 == 1) { } when (has_notice(q)) { k = 3; } }",
                                  "choose { when ($1 != 0) { } when (k == 1) { k = 3; } }",
                                  "choose { when ($1 != 2) { } when (k == 0) { k = 3; } }"});
  const std::string give = fill(credit, {std::to_string(credits)});
  const bool is_early = dice.chance(15);
  return fill("$1 $2 $3 $4 $5 $6 $7",
              {credits > 1 ? fill(credit, {"1"}) : "", dice.maybe(10, some_word(dice) + " = 3;"),
               fill(wait, {flag}) + dice.maybe(70, " load_fence;"), is_early ? give : "",
               noted_load(dice.one_of({"m[0]", "m[1]"}), covers), dice.maybe(15, some_word(dice) + " = 0;"),
               is_early ? "" : give});
}

// A thread beside the reader.
std::string bystander(Dice& dice, int& covers) {
  return fill(
      "$1 $2 $3 send(r, 0);",
      {dice.maybe(75, "recv(r);"),
       dice.one_of({"", "", "settle(p);", "close(p); settle(p);", "close(p);", "settle(q);", "load_fence;"}),
       dice.chance(50) ? noted_load(some_word(dice), covers)
                       : dice.maybe(50, fill("$1 = $2;", {some_word(dice), dice.one_of({"0", "1", "2"})}))});
}

struct Rivals {
  std::string writer;
  std::string reader;
  std::string other;
  std::string last_word;  // It is loaded once all is written, which tells in which order that was.
  std::string cpu;        // These three are drawn if they are empty.
  std::string faults;
  std::string settings;  // Of `p`.
  bool has_two_readers = false;
  bool is_watched = false;
  bool delivers_last = false;
};

Rivals any_rivals(Dice& dice, int& covers) {
  const Credit credit = some_credit(dice);
  const int credits = dice.between(1, 2);
  const std::string flag = dice.one_of({"flag", "flag", "flag", "m[2]", ""});
  const bool has_bystander = dice.chance(40);
  std::string writer = flag == "m[2]" ? "write(p, b.m[0], 1); write(p, b.m[1], {1, 1}"
                       : flag.empty() ? "write(p, b.m[0], {1, 1}); send(p, 0"
                                      : "write(p, b.m[0], {1, 1}); write(p, b.flag, 1";
  writer += dice.one_of({");", ", signaled = true); poll(p);", ", signaled = true); poll(p);",
                         "); flush(p, signaled = true); poll(p);",
                         ", signaled = true); poll(p); k = head; flush(p, signaled = true); poll(p);"});
  for (int awaited = 1, last = dice.between(0, credits); awaited <= last; ++awaited) {
    writer += fill(credit.await, {std::to_string(awaited)});
  }
  writer +=
      has_bystander ? dice.one_of({"send(r, 0);", "send(r, 0); recv(r);"}) : dice.maybe(70, "k = head;");
  const std::string write = some_write(dice, dice.one_of({"p", "r"}));
  writer += dice.maybe(85, fill(write, {some_word(dice), dice.one_of({"0", "1", "2", "2", "3"})}));
  writer += dice.maybe(15, "send(q, 0);");
  const std::string reader = racing_reader(dice, flag, credit.give, credits, covers);
  return {.writer = writer,
          .reader = reader,
          .other = has_bystander ? bystander(dice, covers) : "",
          .last_word = dice.maybe(50, some_word(dice)),
          .is_watched = dice.chance(8),
          .delivers_last = dice.chance(15)};
}

// A write comes just too late or just in time for a load.
Rivals rivals_for_a_value(Dice& dice, int& covers) {
  const Credit credit = some_credit(dice);
  const std::string value = dice.one_of({"1", "2", "3"});
  const std::string write = fill(some_write(dice, "r"), {"m[0]", value});
  const std::string own = dice.maybe(20, "m[0] = 0;");
  const std::string load = dice.chance(50)
                               ? noted_load("m[0]", covers)
                               : fill("if (m[0] < 2) { k = 3; } $1", {noted_load("m[1]", covers)});
  const std::string reader =
      fill("$1 $2 $3 $4", {fill(credit.give, {"1"}), own, load, fill(credit.give, {"2"})});
  switch (dice.between(0, 7)) {
    case 0:
      return {"write(r, b.flag, 1);", reader, fill("k = flag; m[0] = $1;", {value})};
    case 1:
      return {
          fill("$1(q); settle(q); if (head == 0) { $2 }", {dice.one_of({"close", "close", "reset"}), write}),
          fill("$1 write(q, a.head, 1);", {load})};
    case 2:
      return {fill("$1 send(q, 0); write(r, b.m[0], 0);", {dice.maybe(50, "k = head;")}),
              fill("choose { when (k == 0) { } when (has_notice(q)) { k = 3; } } $1", {reader})};
    case 3:
      return {fill("await (head != 0); $1 write(r, b.flag, 1);", {write}),
              fill("flag = 2; write(c, a.head, 1); $1 k = flag;", {load})};
    case 4:
      return {fill("if (!has_notice(q)) { $1 } recv(c);", {write}), fill("$1 send(c, 0);", {load})};
    default:
      return {fill("$1 $2 $3 $4",
                   {dice.maybe(50, fill(credit.await, {"1"})), dice.maybe(20, fill(credit.await, {"2"})),
                    dice.maybe(50, "k = head;"), write}),
              reader};
  }
}

// Something can tell, or just cannot, that the reader's flag was written early.
Rivals rivals_for_an_order(Dice& dice, int& covers) {
  const std::string reader = "await (flag != 0); write(c, a.head, 1);";
  const std::string write = "write(p, b.flag, 1, signaled = true); if (poll(p) != OK) { return; } $1";
  switch (dice.between(0, 12)) {
    case 0:
      return {dice.one_of({"write(p, b.m[0], {1, 1});", "write(p, b.m[0], 1); write(p, b.m[1], 1);"}),
              fill("await (m[1] != 0); load_fence; $1", {noted_load("m[0]", covers)})};
    case 1:
      return {.writer = fill(write, {"await (head != 0); write(r, b.over, true); write(r, b.m[0], 1);"}),
              .reader = reader,
              .other = fill("k = m[0]; load_fence; await (over); $1", {noted_load("flag", covers)}),
              .cpu = "arm"};
    case 2:
      return {.writer = fill(write, {"write(r, b.m[0], 2);"}), .reader = reader, .is_watched = true};
    case 3:
      return {fill(write, {fill("read($1, b.flag, copy, signaled = true); poll($1); $2",
                                {dice.one_of({"p", "r", "r"}), noted_load("copy", covers)})}),
              reader};
    case 4:
      return {fill(write, {"send(r, 0);"}), reader,
              fill("recv(r); $1 $2 $3",
                   {dice.maybe(70, "close(p);"), dice.one_of({"", "settle(p);", "settle(q);"}),
                    noted_load("flag", covers)})};
    case 5:
      return {fill(write, {"send(r, 0); k = head; write(r, b.flag, 2);"}), reader,
              fill("recv(r); $1 $2", {dice.maybe(80, "settle(p);"), dice.maybe(30, "flag = 3;")}), "flag"};
    case 6:
      return {.writer = "write(p, b.flag, 1, signaled = true); if (poll(p) != OK) { abort; }",
              .reader = reader,
              .faults = dice.one_of({"nic_failures = 1; dead_adapter = flushes;", "loss = 1;"}),
              .delivers_last = true};
    case 7:
      return {"write(p, b.m[0], 1); write(p, b.flag, 1);",
              fill("m[0] = 2; await (flag != 0); k = flag; mfence; $1", {noted_load("m[0]", covers)})};
    case 8:
      return {"write(p, b.m[0], 1); write(p, b.m[0], 0); write(p, b.flag, 1);",
              fill("choose { when (flag != 0) { } when (m[0] == $1) { k = 3; } } $2",
                   {dice.one_of({"1", "2"}), noted_load("m[1]", covers)})};
    case 9:
    case 10:
      return {fill("$1 $2", {dice.one_of({"", "await (head >= 1);", "await (head >= 2);"}),
                             dice.one_of({"send(r, 0);", "write(r, b.m[0], 1);"})}),
              fill("k = flag; $1 write(c, a.head, 1); m[0] = 2; $2 write(c, a.head, 2); k = over;",
                   {dice.maybe(50, "m[1] = 1;"), dice.maybe(50, "mfence;")}),
              fill("recv(r); $1", {noted_load("m[0]", covers)}), "m[0]"};
    default:
      return {fill(write, {fill("k = head; flush(p, signaled = true); $1 k = head; write(r, b.flag, 2);",
                                {dice.one_of({"poll(p);", "close(p);", "reset(p);", ""})})}),
              reader, "", "flag"};
  }
}

// Something rules out a mark, an early write or the end of either.
Rivals rivals_at_a_limit(Dice& dice, int& covers) {
  const std::string waiter = "await (flag != 0); write(c, a.head, 1);";
  const std::string write = "write(p, b.flag, 1, signaled = true); if (poll(p) != OK) { return; } k = head;";
  const auto load = [&](const char* word) { return noted_load(word, covers); };
  switch (dice.between(0, 11)) {
    case 0:
      return {"write(p, b.m[0], {1, 1}, signaled = true); poll(p); k = head; flush(p); write(r, b.flag, 1);",
              "await (m[1] != 0); write(c, a.head, 1);",
              fill("await (flag != 0); await (m[0] != 0); $1", {load("m[1]")})};
    case 1:
      return {.writer =
                  "flush(p, signaled = true); write(p, b.flag, 1); send(p, 0); await (head == 2);"
                  "if (poll(p) == OK) { send(r, 0); }",
              .reader = "await (flag != 0);",
              .other = fill("recv(p); write(r, a.head, 2); recv(r); $1", {load("flag")}),
              .faults = "loss = 1;",
              .settings = "notice = early;"};
    case 2:
      return {fill("$1 close(p); if (!drained(p)) { cover(\"unplaced\"); }", {write}), waiter};
    case 3:
      return {fill("$1 send(r, 0); recv(r); write(r, b.flag, 2);", {write}), waiter,
              "recv(r); send(r, 0); settle(p);", "flag"};
    case 4:
      return {.writer = fill("$1 write(r, b.m[0], 1);", {write}),
              .reader = waiter,
              .other = fill("await (m[0] != 0); $1", {load("flag")}),
              .has_two_readers = true};
    case 5:
      return {"await (head != 0); write(r, b.m[0], 1);", fill("$1 write(c, a.head, 1);", {load("m[0]")}),
              "k = any(0, 3); await (m[0] != 3); write(c, a.head, 2);"};
    case 6:
      return {"", fill("head = 1; mfence; $1 m[1] = 1; mfence;", {load("flag")}),
              "await (head != 0); flag = 1;"};
    case 7:
      return {"copy = 1;", load("m[0]"),
              dice.one_of(
                  {"read(r, a.copy, m[0]);", "fetch_add(r, a.copy, 1, m[0]);", "cpu_fetch_add(m[0], 1);"})};
    case 8:
      return {.writer = "write(p, b.m[0], 1, signaled = true);",
              .reader = load("m[0]"),
              .settings = "transport = srd;"};
    case 9:
      return {.writer = "k = head; reset(p); settle(p); if (head == 0) { write(r, b.m[0], 1); }",
              .reader = fill("$1 write(p, a.head, 1);", {load("m[0]")}),
              .settings = "reuse = fresh; reliable = true;"};
    case 10:
      return {
          .writer = "send(q, 0, signaled = true); poll(q);",
          .reader =
              "await (has_notice(q)); head = 1; mfence; m[2] = 1; recv(q); k = flag; mfence; m[0] = k + 1;",
          .other = fill(
              "await (head != 0); flag = 1; mfence; if (has_notice(q)) { await (m[0] != 0); $1 k = m[2]; }",
              {load("m[0]")}),
          .cpu = "tso"};
    default:
      return {.writer =
                  "write(p, b.flag, 1, signaled = true); if (poll(p) != OK) { abort; }"
                  "send(r, 0); if (recv(r) != 0) { abort; }",
              .reader = waiter,
              .other = "recv(r); k = failed(p); send(r, k);",
              .faults = "nic_failures = 1; dead_adapter = flushes;",
              .delivers_last = true};
  }
}

// After a message, each thread takes a few steps that may or may not order it with the others.
Rivals unplanned_rivals(Dice& dice, int& covers) {
  const auto some = [&](int most, std::initializer_list<const char*> steps) {
    std::string text;
    for (int left = dice.between(1, most); left > 0; --left) {
      const std::string word = some_word(dice);
      text += fill(dice.one_of(steps), {word});
    }
    return text;
  };
  Rivals rivals;
  rivals.writer =
      dice.one_of({"write(p, b.m[0], {1, 1}, signaled = true); poll(p); k = head;",
                   "write(p, b.m[0], 1); write(p, b.m[1], 1, signaled = true); poll(p); k = head;",
                   "write(p, b.m[0], {1, 1}, imm = 0, signaled = true); poll(p); k = head;",
                   "send(p, 0); write(p, b.m[1], 1); k = head;"});
  rivals.writer +=
      some(4, {"flush(p);", "flush(p, signaled = true); poll(p);", "send(p, 0);", "send(r, 0);",
               "write(p, b.$1, 2);", "write(r, b.$1, 2);", "write(p, b.over, true);", "settle(c);",
               "read(p, b.head, copy); write(p, b.$1, 3, fence = true);", "await (head != 0);",
               "fetch_add(p, b.head, 0, old);", "k = has_notice(c);", "close(p);"});
  rivals.writer += "send(r, 0);";
  const auto outputs = [&] {
    return some(
        2, {"", "write(c, a.head, 1);", "write(q, a.head, 1);", "write(q, a.source[0], 1);", "send(c, 0);",
            "head = 1;", "over = false; mfence;", "load_fence;", "write_from(c, a.head, head);"});
  };
  rivals.reader =
      fill("await (m[1] != 0); $1 $2 $3", {outputs(), noted_load(some_word(dice), covers), outputs()});
  rivals.other = "recv(r);";
  rivals.other += some(2, {"", "recv(p);", "await (has_notice(p));", "await ($1 != 0);", "await (head != 0);",
                           "settle(p);", "load_fence;", "$1 = 3;", "close(p);"});
  rivals.other += noted_load(some_word(dice), covers);
  rivals.other += noted_load(some_word(dice), covers);
  rivals.settings = dice.one_of({"", "", "notice = early;", "notices = 1;", "unplaced = 1;"});
  rivals.has_two_readers = dice.chance(30);
  return rivals;
}

// The second write has the reader's view, so only the order of the two can tell.
Rivals reconnecting_rivals(Dice& dice) {
  const std::string ends =
      dice.one_of({"reset(p);", "reset(p);", "close(p); reset(p);", "close(p); settle(p); reset(p);",
                   "settle(p); reset(p);", "reset(p); settle(p);", "settle(q); reset(p);"});
  const bool reader_resets = dice.chance(25);
  const bool resets_first = dice.chance(50);
  return {.writer = fill(
              "$1 write(p, b.flag, 1, signaled = true); if (poll(p) != OK) { return; } $2 $3 send(r, 0); "
              "recv(r); $4 write(p, b.flag, 2); flush(p, signaled = true); poll(p);",
              {dice.maybe(30, "write(p, b.m[0], 1);"),
               dice.one_of({"", "k = head;", "k = head; flush(p, signaled = true); poll(p);"}),
               resets_first ? "reset(p);" : "", resets_first ? "" : "reset(p);"}),
          .reader = fill(dice.one_of({"$1 $2", "$1 $2", "$2 $1", "await (m[2] != 0); $2 $1"}),
                         {"await (flag != 0); write(c, a.head, 1);",
                          reader_resets ? fill("recv(r); $1 send(r, 0);", {ends}) : ""}),
          .other = reader_resets ? "m[2] = 1;" : fill("recv(r); $1 m[2] = 1; send(r, 0);", {ends}),
          .last_word = "flag",
          .settings = "reuse = fresh;"};
}

Variant variant_of(Rivals rivals, Dice& dice, int covers) {
  if (rivals.has_two_readers) rivals.other.insert(0, "deliver(t, 1);");
  if (!rivals.last_word.empty()) {
    rivals.writer += "flush(r, signaled = true); poll(r); write(r, b.over, true);";
    rivals.reader += fill("await (over); settle(p); $1", {noted_load(rivals.last_word, covers)});
  }
  const std::string text = fill(
      "fabric { cpu = $1; $2 signaled = false; depth = 8; unplaced = 8; stores = 6; $3 }\n"
      "host a { mem head: 0..3; mem copy: 0..3; mem old: mod 1; mem source[4]: 0..3; }\n"
      "host b { mem m[3]: mod 4; mem flag: mod 4; mem head: 0..3; mem old: mod 1; mem over: bool; }\n"
      "qp p: a <-> b { path = 0; $4 }\nqp q: a <-> b { path = 0; }\n"
      "qp c: a <-> b { path = 1; reliable = true; }\nqp r: a <-> b { path = 1; reliable = true; }\n"
      "stream s: 1;\n"
      "$9 writer on a { var k: 0..3; var was: 0..3; $5 }\n"
      "service reader on b { var k: 0..3; var was: 0..3;\n"
      "  fn is_set(v: 0..3) -> bool { if (v == 0) { return false; } return true; }\n  $6 }\n$7$8",
      {!rivals.cpu.empty() ? rivals.cpu : dice.one_of({"tso", "tso", "sc", "arm"}),
       !rivals.faults.empty()
           ? rivals.faults
           : dice.one_of({"", "", "", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"}),
       dice.maybe(60, "atomics = ordered; arrival = ordered; landing = ordered;"),
       !rivals.settings.empty() ? rivals.settings
                                : dice.one_of({"", "", "", "placement = word;", "placement = any;"}),
       rivals.writer,
       fill(rivals.delivers_last ? "$1 await (k != 2); deliver(s, 1);" : "deliver(s, 1); $1",
            {rivals.reader}),
       rivals.other.empty() ? ""
                            : fill("$2service other on b { var k: 0..3; var was: 0..3; $1 }\n",
                                   {rivals.other, rivals.has_two_readers ? "stream t: 1;\n" : ""}),
       rivals.is_watched ? "invariant b.flag != 0 || b.m[0] != 2;\n" : "",
       rivals.delivers_last ? "process" : "service"});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

}  // namespace

Variant random_races(uint64_t seed) {
  Dice dice(seed);
  int covers = 0;
  Rivals rivals = dice.one_of({any_rivals, rivals_for_a_value, rivals_for_an_order, rivals_at_a_limit,
                               unplanned_rivals})(dice, covers);
  return variant_of(std::move(rivals), dice, covers);
}

Variant random_reconnections(uint64_t seed) {
  Dice dice(seed);
  Rivals rivals = reconnecting_rivals(dice);
  return variant_of(std::move(rivals), dice, 0);
}

Variant random_marked_edges(uint64_t seed) {
  Dice dice(seed);
  int covers = 0;
  const std::string load = noted_load("x", covers);
  const std::string value = dice.one_of({"0", "1", "2", "3"});
  const std::string wait = dice.one_of({"", "k = head;", "await (head != 0);"});
  const Rivals rivals = dice.one_of<Rivals>({
      {.writer = "write(p, b.x, 0); poll(p); $2 write(p, b.x, 0);"
                 "if (poll(p) != OK) { settle(r); if (head == 0) { cover(\"silent\"); } }",
       .reader = "$3 write(r, a.head, 1);",
       .other = "cover \"early\": crashed(b) && a.head == 0;",
       .faults = "crashes = 1;"},
      {.writer = "write(p, b.y, 1); await (quiet()); if (head == 0) { write(p, b.x, $1); cover(\"late\"); }",
       .reader = "await (y != 0); write(r, a.head, 1); $3"},
      {.writer = "$2 fetch_add(p, b.x, 1, old);",
       .reader = "x = 1; mfence; write(r, a.head, 1); if (x < 2) { k = 1; } else { cover(\"added\"); } x = "
                 "$1; mfence;"},
      {.writer = "$2 write(p, b.x, $1, key = 0);", .reader = "$3"},
      {.writer = "write(p, b.x, 1); poll(p); $2 send(r, 0); recv(r); write(r, b.x, $1);"
                 "write(r, b.y, 1);",
       .reader = "await (x != 0); write(p, a.head, 1); await (y != 0); $3",
       .other = "service other on b { await (has_notice(r)); recv(r); send(r, 0); settle(p); }"},
  });
  const bool has_key = rivals.writer.find("key") != std::string::npos;
  const std::string text = fill(
      "fabric { cpu = $1; $2 }\nhost a { mem head: 0..3; mem old: mod 1; }\n"
      "host b $7 { mem x: mod 4; mem y: 0..1; } $6\n"
      "qp p: a <-> b; qp r: a <-> b; stream s: 1;\nservice writer on a { var k: 0..3; $3 }\n"
      "service reader on b { var k: 0..3; var was: 0..3; deliver(s, 1); $4 }\n$5\n",
      {dice.one_of({"tso", "sc"}), rivals.faults, fill(rivals.writer, {value, wait}),
       fill(rivals.reader, {value, wait, load}), rivals.other, has_key ? "region keyed on b { x }" : "",
       rivals.faults.empty() ? "" : "crashes"});
  const char* exemption = rivals.faults.empty() ? "" : "exempt s when crashed(b);\n";
  return {{{"random.ring", generator::with_permit(text + exemption)}}, {}};
}

}  // namespace ringcheck
