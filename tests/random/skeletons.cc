#include <fmt/format.h>

#include "random/actions.h"
#include "random/drafts.h"

namespace ringcheck::generator {
namespace {

class Skeletons {
 public:
  explicit Skeletons(World& world) : world_(world), dice_(world.dice), actions_(world) {}

  void draft() {
    (this->*dice_.one_of({&Skeletons::flag_and_data, &Skeletons::flag_and_data, &Skeletons::ring,
                          &Skeletons::ring, &Skeletons::failover, &Skeletons::failover, &Skeletons::crossing,
                          &Skeletons::racing_atomics, &Skeletons::reused_source, &Skeletons::shared_end,
                          &Skeletons::pull}))();
    for (int count = dice_.one_of({0, 0, 1, 1, 1, 2, 3}); count > 0; --count) {
      mutate();
    }
  }

 private:
  std::string value(int offset) const { return world_.value(offset); }
  std::string lane() { return world_.lanes == 2 && dice_.chance(40) ? "q[1]" : "q[0]"; }
  std::string see(Actor& actor, const std::string& what) { return actions_.of(actor).observe(what); }
  std::string quiet(Actor& actor) { return actions_.of(actor).options(false); }
  void touch(std::initializer_list<const char*> words) {
    world_.touched.insert(world_.touched.end(), words.begin(), words.end());
  }

  // What a sender may do between two posts, in the hope of ordering them.
  std::string barrier(const std::string& pair) {
    return fill(dice_.one_of({"", "", "flush($1); poll($1);", "flush($1, signaled = false);",
                              "read($1, b.y, a.y); poll($1);", "read($1, b.y, a.y, signaled = false);",
                              "write($1, b.y, $2); poll($1);", "fetch_add($1, b.y, 0, a.y); poll($1);"}),
                {pair, value(1)});
  }

  // Once `arrived` holds, does `then`. With faults it may also give up.
  std::string upon(const std::string& arrived, const std::string& then) {
    return fill(world_.has_faults() || dice_.chance(20)
                    ? dice_.one_of({"if ($1) { $2 }", "choose { when ($1) { $2 } when (true) { } }"})
                    : "await ($1); $2",
                {arrived, then});
  }

  void flag_and_data() {
    touch({"b.m[0]", "b.m[1]", "b.x"});
    Actor& writer = world_.add_actor('a');
    const std::string data = lane();
    const std::string flag = lane();
    const bool by_notice = dice_.chance(40);
    writer.lines = {
        fill(dice_.one_of({"write($1, b.m[0], $2$3);", "write($1, b.m[0], {$2, $2}$3);",
                           "a.m[0] = $2; a.m[1] = $2; write_from($1, b.m[0], a.m[0], words = 2$3);",
                           "write($1, b.m[0], $2$3); write($1, b.m[1], $2$3);"}),
             {data, value(1), quiet(writer)}),
        barrier(lane()),
        fill(by_notice ? dice_.one_of({"send($1, $2$3);", "write($1, b.m[1], $2, imm = $2$3);"})
                       : dice_.one_of({"write($1, b.x, $2$3);", "fetch_add($1, b.x, 1, a.x$3);",
                                       "compare_swap($1, b.x, $4, $2, a.x$3);"}),
             {flag, value(2), quiet(writer), value(0)})};
    Actor& reader = world_.add_actor('b', dice_.chance(25));
    const std::string look = fill("$1 $2 $3 $4", {see(reader, by_notice ? "recv(" + flag + ")" : value(1)),
                                                  dice_.maybe(30, "settle(" + lane() + ");"),
                                                  see(reader, "b.m[1]"), see(reader, "b.m[0]")});
    reader.lines = {upon(by_notice ? "has_notice(" + flag + ")" : "b.x != " + value(0), look)};
  }

  // Makes the vocabulary fit for counting messages, and gives the protocol a standby and a control channel.
  void prepare_for_failover() {
    world_.lanes = 2;
    world_.loss = world_.link_failures = world_.nic_failures = 0;
    world_.add_fault();
    world_.queue_pairs["c"] = fmt::format(
        "qp c: a <-> b {{ path = 2; reliable = true; frees = ack; depth = {}; }}\n", dice_.between(1, 2));
    if (dice_.chance(60)) {
      world_.queue_pairs["q"] =
          fill("qp q[i in LANES]: a <-> b { reliable = i;$1 }\n", {random_settings(dice_, true, 0, 2)});
    }
  }

  // The receiver's half of a handshake, which answers with the word x.
  void add_failover_service() {
    world_.add_actor('b', true).lines = {"recv(c);", dice_.maybe(85, "close(q[0]);"),
                                         dice_.maybe(75, "settle(q[0]);"), "send(c, b.x, signaled = false);"};
  }

  void ring() {
    const bool fails_over = dice_.chance(40);
    const bool shakes_hands = fails_over && dice_.chance(70);
    if (fails_over) {
      prepare_for_failover();
    } else if (dice_.chance(80)) {
      world_.loss = world_.link_failures = world_.nic_failures = 0;
    }
    world_.low = 0;
    for (auto& [word, type] : world_.types) {
      type = "0..3";
    }
    touch({"b.m[0]", "b.x", "a.x"});
    world_.messages = dice_.one_of({2, 2, 3});
    const std::string count = std::to_string(world_.messages);
    const std::string slots = std::to_string(dice_.between(1, 2));
    const bool by_notice = !fails_over && dice_.chance(30);
    const bool pulls_credit = dice_.chance(20);
    Actor& producer = world_.add_actor('a');
    producer.lines = {
        "var sent: 0..3;",
        fill("while (sent < $1) { $2 $3 $4 if (poll(q[lane]) == OK) { sent += 1; } else { $5 } }",
             {count,
              fill(pulls_credit ? "while (sent - a.x >= $1) { read(c, b.y, a.x); poll(c); }"
                                : "await (sent - a.x < $1);",
                   {slots}),
              fill(dice_.one_of(
                       {"write(q[lane], b.m[sent % $1], sent + 1$2);",
                        "a.m[sent % $1] = sent + 1; write_from(q[lane], b.m[sent % $1], a.m[sent % $1]$2);"}),
                   {slots, quiet(producer)}),
              by_notice ? "send(q[lane], 0);"
                        : dice_.one_of({"write(q[lane], b.x, sent + 1);", "fetch_add(q[lane], b.x, 1, a.y);",
                                        "compare_swap(q[lane], b.x, sent, sent + 1, a.y);"}),
              shakes_hands ? "send(c, 0, signaled = false); sent = recv(c); lane = 1;"
              : fails_over ? dice_.one_of({"lane = 1;", "await (drained(q[0])); lane = 1;"})
                           : "abort;"})};
    Actor& consumer = world_.add_actor('b', true);
    consumer.ends = false;
    const std::string credit = pulls_credit ? "b.y = taken;" : "write(c, a.x, taken, signaled = false);";
    consumer.lines = {
        "var taken: 0..3;",
        fill(dice_.chance(85) ? "loop { $1 deliver(out, b.m[taken % $2]); taken += 1; $3 }"
                              : "loop { $1 taken += 1; $3 deliver(out, b.m[(taken - 1) % $2]); }",
             {by_notice ? "recv(q[0]);" : "await (b.x > taken);", slots, credit})};
    if (shakes_hands) {
      add_failover_service();
    }
  }

  void failover() {
    prepare_for_failover();
    touch({"b.x", "b.m[0]"});
    Actor& sender = world_.add_actor('a');
    const std::string operation = dice_.one_of(
        {"write($1, b.x, $2);", "fetch_add($1, b.x, 1, a.x);", "compare_swap($1, b.x, $3, $2, a.x);",
         "write($1, b.m[0], {$2, $2});", "a.x = $2; write_from($1, b.x, a.x);",
         "write($1, b.m[0], $2, signaled = false); write($1, b.x, $2, imm = $2);"});
    const int recovery = dice_.between(0, 4);
    const std::string ask = recovery <= 1   ? "send(c, 0, signaled = false); " + see(sender, "recv(c)")
                            : recovery == 2 ? "read(q[1], b.x, a.y); poll(q[1]); " + see(sender, "a.y")
                                            : "";
    sender.lines = {fill(operation, {"q[0]", value(1), value(0)}),
                    fill("if (poll(q[0]) != OK) { $1 $2 if ($3) { $4 $5 } }",
                         {dice_.maybe(30, "await (drained(q[0]));"), ask,
                          ask.empty() || dice_.chance(30) ? "true" : "r0 == " + value(0),
                          fill(operation, {"q[1]", value(2), value(0)}),
                          actions_.of(sender).observe_offset("poll(q[1]) + 1")})};
    if (recovery <= 1) {
      add_failover_service();
    }
    if (dice_.chance(50)) {
      Actor& watcher = world_.add_actor('b');
      watcher.lines = {see(watcher, "b.x"), dice_.maybe(30, "b.x = " + value(0) + ";"),
                       see(watcher, dice_.one_of({"b.x", "b.m[0]"}))};
    }
  }

  // Each side raises its flag and then looks at the other's, as in Dekker's algorithm.
  void crossing() {
    const bool remote = dice_.chance(65);
    touch({"a.x", remote ? "b.x" : "a.y"});
    for (const bool first : {true, false}) {
      Actor& actor = world_.add_actor(first || !remote ? 'a' : 'b');
      const std::string own = first ? "a.x" : remote ? "b.x" : "a.y";
      const std::string other = !first ? "a.x" : remote ? "b.x" : "a.y";
      const std::string pattern =
          remote ? dice_.one_of({"write($1, $2, $3); poll($1);",
                                 "write($1, $2, $3, signaled = false); flush($1); poll($1);",
                                 "fetch_add($1, $2, 1, $4.y); poll($1);",
                                 "$4.x = $3; read($1, $2, $4.y); poll($1); r1 = $4.y;"})
                 : dice_.one_of({"$2 = $3;", "$2 = $3; mfence;", "$2 = $3; flush($1, signaled = false);",
                                 "$2 = $3; r1 = $2;", "$2 = $3; settle($1);"});
      actor.lines = {fill(pattern, {lane(), other, value(1), std::string(1, actor.host)}), see(actor, own)};
      actor.observations = 2;
    }
  }

  void racing_atomics() {
    touch({"b.x", "a.x", "a.y"});
    for (const char* result : {"a.x", "a.y"}) {
      Actor& actor = world_.add_actor('a');
      actor.lines = {fill(dice_.one_of({"fetch_add($1, b.x, 1, $2);", "compare_swap($1, b.x, $3, $4, $2);",
                                        "read($1, b.x, $2);",
                                        "write($1, b.x, $4, signaled = false); fetch_add($1, b.x, 1, $2);"}),
                          {lane(), result, value(0), value(1)})};
      actor.lines.push_back(fill("poll($1);", {actor.lines[0].substr(actor.lines[0].find("q["), 4)}));
      actor.lines.push_back(see(actor, result));
    }
    if (dice_.chance(40)) {
      world_.add_actor('b').lines = {dice_.chance(50) ? "b.x += 1;" : "b.x = " + value(1) + ";"};
    }
  }

  // The source of a write_from changes around the time at which the adapter reads it.
  void reused_source() {
    touch({"b.m[0]", "b.m[1]", "a.m[0]"});
    Actor& sender = world_.add_actor('a');
    const std::string pair = lane();
    sender.lines = {
        fill(dice_.one_of({"a.m[0] = $1;", "read($2, b.x, a.m[0], signaled = false);", ""}),
             {value(1), lane()}),
        fill("write_from($1, b.m[0], a.m[0]$2$3);",
             {pair, dice_.maybe(50, ", words = 2"), dice_.maybe(30, ", fence = true")}),
        fill(dice_.one_of({"", "", "poll($1);", "if (has_completion($1)) { a.m[1] = $2; }", "close($1);"}),
             {pair, value(3)})};
    Actor& changer = dice_.chance(50) ? sender : world_.add_actor(dice_.one_of({'a', 'b'}));
    for (int i = dice_.between(0, 1); i < 2; ++i) {
      changer.lines.push_back(
          fill(changer.host == 'a' ? "a.m[$1] = $2;" : "write($3, a.m[$1], $2, signaled = false);",
               {std::to_string(1 - i), value(2), lane()}));
    }
    Actor& receiver = changer.host == 'b' ? changer : world_.add_actor('b');
    receiver.lines.insert(receiver.lines.end(),
                          {"b.x = " + value(3) + ";", see(receiver, "b.m[1]"), see(receiver, "b.m[0]")});
  }

  // Two threads post on one end, and the order of its completions or notices is observed.
  void shared_end() {
    for (const char* id : {"1", "2"}) {
      Actor& poster = world_.add_actor('a');
      poster.lines = {dice_.chance(50) ? actions_.of(poster).post_on("q[0]", true)
                                       : fill("send(q[0], $1 + $2, id = $2);", {value(0), id})};
    }
    Actor& reaper = dice_.chance(50) ? world_.actors[0] : world_.add_actor('a', true);
    reaper.lines.insert(reaper.lines.end(),
                        {"var tag: 0..3;", "poll(q[0], tag);", actions_.of(reaper).observe_offset("tag"),
                         dice_.maybe(70, "poll(q[0]);")});
    for (int count = dice_.between(0, 2); count > 0; --count) {
      Actor& receiver = world_.add_actor('b', true);
      receiver.lines = {fill("$1 = recv(q[0]);", {count == 1 ? "b.x" : "b.y"})};
    }
    touch({"b.x", "b.y"});
  }

  // A reader fetches a flag and the data that it guards, while their owner updates both.
  void pull() {
    touch({"a.m[0]", "a.m[1]", "a.x"});
    world_.add_actor('b').lines = {fill("b.m[0] = $1;", {value(1)}),
                                   dice_.maybe(60, fill("b.m[1] = $1;", {value(1)})),
                                   fill("b.x = $1;", {value(1)})};
    Actor& reader = world_.add_actor('a');
    const std::string pair = lane();
    reader.lines = {
        fill(dice_.one_of({"read($1, b.x, a.x, signaled = false);", "read($1, b.x, a.x); poll($1);",
                           "fetch_add($1, b.x, 0, a.x, signaled = false);",
                           "while (a.x == $2) { read($1, b.x, a.x); if (poll($1) != OK) { break; } }"}),
             {lane(), value(0)}),
        fill("read($1, b.m[0], a.m[0]$2$3);",
             {pair, dice_.maybe(60, ", words = 2"), dice_.maybe(30, ", fence = true")}),
        dice_.maybe(75, "poll(" + pair + ");"),
        see(reader, "a.x"),
        see(reader, "a.m[1]"),
        see(reader, "a.m[0]")};
  }

  void mutate() {
    Actor& actor = world_.actors[dice_.between(0, static_cast<int>(world_.actors.size()) - 1)];
    std::vector<std::string>& lines = actor.lines;
    const int at = dice_.between(0, static_cast<int>(lines.size()) - 1);
    const int roll = dice_.between(1, 10);
    const auto declares = [&](int line) { return lines[line].find("var ") != std::string::npos; };
    if (roll == 1 && !declares(at)) {
      lines[at].clear();
    } else if (roll == 2 && at > 0 && !declares(at - 1)) {
      std::swap(lines[at - 1], lines[at]);
    } else if (roll <= 4) {
      Actor& extra = world_.add_actor(dice_.one_of({'a', 'b'}), true);
      extra.lines = {dice_.chance(50) ? actions_.of(extra).service_loop() : actions_.of(extra).any()};
    } else if (const size_t brace = lines[at].rfind(" }");
               roll <= 7 && brace != std::string::npos && lines[at].find("choose") == std::string::npos) {
      lines[at].insert(brace, " " + actions_.of(actor).any());
    } else {
      const std::string action = actions_.of(actor).any();
      lines.insert(lines.begin() + at + (actor.ends ? dice_.between(0, 1) : 0), action);
    }
  }

  World& world_;
  Dice& dice_;
  Actions actions_;
};

}  // namespace

void draft_skeleton(World& world) { Skeletons(world).draft(); }

}  // namespace ringcheck::generator
