// A thread draws tickets and compares them with an old value, while another moves the counter.
#include "random/ticket_draws.h"

#include <boost/algorithm/string/replace.hpp>

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

class TicketDraws {
 public:
  explicit TicketDraws(Dice& dice) : dice_(dice), old_(dice.one_of({"a.copy", "limit"})) {}

  std::string text() {
    std::string text = small_tickets();
    // The counter passes the top of 64 bits, and the tickets are compared as they are.
    if (dice_.chance(10)) {
      boost::replace_first(text, "ticket: 0..7", "ticket: -TOP - 1..TOP = 0");
      boost::replace_first(text, "spare: 0..7", "spare: -TOP - 1..TOP");
      boost::replace_first(text, "mine: 0..7", "mine: -TOP - 1..TOP");
      boost::replace_first(text, "mem next: ", "mem next: -TOP - 1..TOP = TOP - 1; mem unused: ");
    }
    return "const TOP = 0x7fffffffffffffff;\n" + text;
  }

 private:
  std::string small_tickets() {
    return fill(
        "fabric { $1 cpu = $2; }\n"
        "host a { mem ticket: 0..7; mem copy: 0..7; mem spare: 0..7; }\n"
        "host b { mem next: $3; mem head: 0..7 = $4; }\n"
        "qp p: a <-> b { depth = 4; $5 }\nqp q: a <-> b { depth = 4; path = $6; $5 }\n$7$8",
        {dice_.one_of({"", "", "", "loss = 1;"}), dice_.one_of({"tso", "tso", "sc", "arm"}),
         dice_.one_of({"0..7", "0..7", "0..7", "0..7", "0..7 = 1", "mod 3"}), dice_.one_of({"1", "2", "3"}),
         dice_.one_of({"", "atomics = ordered;", "atomics = ordered; landing = ordered; arrival = ordered;"}),
         dice_.one_of({"0", "0", "0", "1"}), drawer(), others()});
  }

  std::string refresh() {
    return fill("read(p, b.head, a.copy); if (poll(p) != OK) { break; } $1",
                {old_ == "limit" ? "limit = a.copy;" : ""});
  }

  std::string drawer() {
    const std::string draw =
        dice_.one_of({"fetch_add(p, b.next, 1, a.ticket);", "fetch_add(p, b.next, 1, a.ticket);",
                      "read(p, b.next, a.ticket);"});
    const std::string wait =
        dice_.one_of({"if (poll(p) != OK) { break; }", "if (poll(p) != OK) { break; }",
                      "if (poll(p) != OK) { break; }", "poll(p);", "if (round == 1) { poll(p); }",
                      "await (has_completion(p)); if (poll(p) != OK) { break; } mfence;"});
    const std::string test = fill(dice_.one_of({"mine >= $1", "mine > $1", "mine - $1 >= 1", "mine - $1 >= 0",
                                                "mine != $1", "mine + 1 > $1", "mine > $1 && round != 2"}),
                                  {old_});
    return fill(
        "process drawer on a {\n  var limit: 0..7 = $1;\n  var seen: 0..63;\n  for (round in 1..$2) {\n"
        "    $3\n    $4\n    var mine: 0..7 = a.ticket;\n    if ($5) { $6 $7 } else { seen += round * round; "
        "}\n  }\n"
        "  $8\n  choose { when (seen != $9) { } }\n}\n",
        {dice_.one_of({"0", "1", "2"}), dice_.one_of({"2", "3", "3"}), draw, wait, test,
         fill(dice_.one_of({"", "", "", "", "", "", "var kept: 0..7 = $1; seen += kept / 4;",
                            "seen += 4 / (1 + $1) / 4;", "write(p, b.head, $1, signaled = false);",
                            "assert($1 != 2 || round != 3, \"old\");"}),
              {old_}),
         dice_.chance(85) ? refresh() : fill("if (round != 2) { $1 }", {refresh()}),
         dice_.maybe(12, fill("seen += $1 == 1;", {old_})),
         dice_.one_of({"4", "5", "9", "13", "63", "63", "63"})});
  }

  std::string others() {
    const std::string add = "fetch_add(q, b.next, 1, a.spare);";
    return fill(
        "process rival on a { $1 $2 $3 }\nservice server on b { $4 }\n",
        {add, dice_.maybe(70, add),
         dice_.one_of({"", "", "", "", "", "", "fetch_add(q, b.next, -1, a.spare);", "write(q, b.next, 0);",
                       "read(q, b.head, a.ticket);", "choose { when (a.copy != 1) { } }"}),
         dice_.one_of({"", "b.head = 2;", "b.head = 3;", "b.head = 1; b.head = 4;", "b.next = 0;"})});
  }

  Dice& dice_;
  std::string old_;
};

}  // namespace

std::string random_ticket_draws(uint64_t seed) {
  Dice dice(seed);
  return TicketDraws(dice).text();
}

}  // namespace ringcheck
