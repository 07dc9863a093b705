#include "random/doorbells.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// How the receiver tells the news on the queue pair $1, and how the sender waits for it.
struct News {
  std::string told;
  std::string heard;
};

News random_news(Dice& dice) {
  const std::vector<News> all = {
      {"write($1, a.got, 1);", "await (got != 0);"},
      {"write($1, a.got, 1);", "await (got != 0);"},
      {"write($1, a.got, 1); poll($1);", "await (got != 0);"},
      {"send($1, 1);", "recv($1);"},
      {"x = 1;", "read($1, b.x, got); await (got != 0);"},
      {"x = 1;", "fetch_add($1, b.x, 0, got); await (got != 0);"},
      {"close($1);", "write($1, b.y, 1); if (poll($1) == OK) { await (got == 3); }"}};
  const News& news = all[dice.between(0, std::ssize(all) - 1)];
  const std::string pair = dice.one_of({"same", "other", "other"});
  return {fill(news.told, {pair}), fill(news.heard, {pair})};
}

std::string aside(Dice& dice, const std::string& refill) {
  return dice.maybe(
      45,
      dice.one_of({refill.c_str(), "write(same, a.note, 1);", "write(same, a.note, 2); poll(same);",
                   "flush(same);", "flush(same); close(same);", "close(same);", "close(same); close(same);",
                   "reset(same);", "mfence;", "y = 2;", "r = y;", "await (quiet());", "send(q, 0); poll(q);",
                   "recv(q);", "if (has_completion(same)) { poll(same); }"}));
}

// What comes before the receive and after the news. An old packet, a first notice or an error can then come
// on either side of the receive, and so decide whether its doorbell is seen.
struct Frame {
  std::string before;
  std::string after;
  std::string sender_first;
  std::string sender_last;
};

Frame random_frame(Dice& dice, const std::string& refill) {
  const std::vector<Frame> all = {
      {aside(dice, refill), aside(dice, refill), "", dice.maybe(25, "await (note != 0);")},
      {"write(same, a.note, 1);", "", "", "await (note != 0);"},
      {refill + " write(same, a.note, 1); recv(q);", "", "send(q, 0); poll(q);", "await (note != 0);"},
      {"close(same);", "close(same);", "", ""}};
  return all[dice.chance(60) ? 0 : dice.between(1, std::ssize(all) - 1)];
}

// A packet that waits for the sender, or that tells when it was fetched, comes among two receives for each of
// two doorbells. The sender then counts on some of those.
std::string held_packet(Dice& dice) {
  const auto among = [&] {
    return dice.maybe(50, dice.one_of({"send(same, 0);", "send(same, 0);", "send(same, 0); poll(same);",
                                       "write(same, a.note, 1);", "write_from(same, a.note, x);", "x = 1;",
                                       "post_recv(spare);", "send(q, 0);", "send(q, 0); poll(q);"}));
  };
  const std::string same = dice.one_of(
      {"", "", "arrival = any; placement = any;", "transport = srd; rnr = wait;", "transport = srd;"});
  const bool resets = same.empty() && dice.chance(25);
  return fill(
      "fabric { $1 }\n"
      "host a { mem got: mod 4; mem note: mod 4; mem seen: 0..4; }\nhost b { mem x: mod 4; }\n"
      "receives spare on b: 3 = 0;\nreceives pool on b: 2 = 0;\nreceives inbox on a: 1 = 0;\n"
      "qp p: a <-> b { receives = spare; transport = srd; }\n$2\nqp other: a <-> b { path = 1; reliable = "
      "true; }\n"
      "service sender on a { var r: 0..4; $3 seen = r; }\n"
      "service receiver on b { $4 write(other, a.got, 1); }\n"
      "process idle on a { }\n$5\n",
      {dice.one_of({"", "", "cpu = sc;", "loss = 1;"}),
       fill("qp q: a <-> b { receives = pool; transport = $1; }\nqp same: a <-> b { receives = inbox; $2 }",
            {dice.one_of({"srd", "srd", "ud"}), same}),
       fill("$1 await (got != 0); post_recv(inbox); $2 $3",
            {dice.maybe(30, "send(q, 0); assume(poll(q) == OK);"),
             dice.one_of({"recv(same);", "recv(same);", "await (note != 0);", "recv(q);"}),
             dice.one_of(
                 {"send(q, 1); r = poll(q);", "send(q, 1); r = poll(q);", "send(p, 1); r = poll(p);"})}),
       fill("$1 $2 post_recv(pool); $3 post_recv(pool); $4",
            {among(), resets ? "reset(same);" : "", among(), among()}),
       dice.one_of({"final a.seen < 99;", "invariant a.seen != 3;"})});
}

}  // namespace

Variant random_doorbells(uint64_t seed) {
  Dice dice(seed);
  if (seed % 3 == 0) {
    return {{{"random.ring", held_packet(dice)}}, {}};
  }
  const bool has_pool = dice.chance(70);
  const std::string refill = has_pool ? "post_recv(pool);" : "recv(q);";
  const News news = random_news(dice);
  const Frame frame = random_frame(dice, refill);
  const std::string send = dice.one_of({"send(q, 1); r = poll(q);", "send(q, 1); r = poll(q);",
                                        "send(q, 1); if (poll(q) != OK) { send(q, 2); r = poll(q); }"});
  const std::string text = fill(
      "fabric { $1 }\n"
      "host a { mem got: mod 4; mem note: mod 4; mem seen: 0..4; }\n"
      "host b { mem x: mod 4; mem y: mod 4; mem seen: 0..4; }\n"
      "$2\nqp same: a <-> b { reuse = fresh; }\nqp other: a <-> b { path = 1; }\n"
      "service sender on a { var r: 0..4; $3 seen = r; }\n"
      "service receiver on b { var r: 0..4; $4 seen = r; }\n"
      "process idle on a { }\n$5\n",
      {dice.one_of({"", "", "cpu = sc;", "cpu = arm;", "loss = 1;", "nic_failures = 1;"}),
       fill(has_pool ? "receives pool on b: 2 = 0;\nqp q: a <-> b { receives = pool; $1 }"
                     : "qp q: a <-> b { depth = 1; notices = 1; $1 }",
            {dice.one_of({"transport = srd;", "transport = srd;", "transport = ud;", "rnr = fail;"})}),
       fill("$1 $2 $3 $4 $5", {has_pool ? "" : "send(q, 0); poll(q);", frame.sender_first, news.heard,
                               frame.sender_last, send}),
       fill("$1 $2 $3 $4 $5", {frame.before, refill, aside(dice, refill), news.told, frame.after}),
       dice.one_of(
           {"final a.seen + b.seen < 99;", "final a.seen != 3;", "invariant a.seen != 3;",
            "service taker on b { seen = recv(q); }\nfinal b.seen < 99;",
            "service helper on b { await (has_room(same)); write(other, a.got, 2); }\nfinal a.seen < 99;"})});
  Variant variant{{{"random.ring", text}}, {}};
  if (has_pool && dice.chance(30)) {
    variant.defines.emplace("fabric.late_receives.q", "1");
  }
  return variant;
}

}  // namespace ringcheck
