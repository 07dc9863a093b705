#include "random/handshakes.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {

Variant random_handshakes(uint64_t seed) {
  generator::Dice dice(seed);
  const auto statements = [&](const std::string& peer) {
    std::string text;
    for (int count = dice.between(1, 2); count > 0; --count) {
      text += dice.one_of({"", "", "write(q, $1.x, 1); ", "n = x; ", "n = any(0, 2); ",
                           "if (has_notice(side)) { n = recv(side); } "});
      text += dice.one_of({"reset(q); ", "reset(q, 1); ", "reset(q, n); ", "reset(q, n - 1); ",
                           "reset(q, x); ", "reset(q, 2); send(side, 2); "});
    }
    text += dice.one_of({"", "write(q, $1.x, 2); r = poll(q); ", "read(q, $1.x, got); r = poll(q); ",
                         "compare_swap(q, $1.x, 0, 1, got); poll(q); r = got; ",
                         "send(q, 1); if (poll(q) != OK) { abort; } "});
    return generator::fill(text, {peer});
  };
  const std::string text = generator::fill(
      "fabric { $1 }\n"
      "host a { mem x: 0..2; mem got: 0..2; mem seen: 0..4; }\n"
      "host b { mem x: 0..2; mem got: 0..2; mem seen: 0..4; }\n"
      "qp q: a <-> b { reuse = fresh; }\nqp side: a <-> b { reliable = true; }\n"
      "process client on a { var n: 0..2; var r: 0..4; $2seen = r; }\n"
      "process server on b { var n: 0..2; var r: 0..4; $3seen = r; }\n$4",
      {dice.one_of({"", "cpu = sc;", "cpu = arm;", "loss = 1;", "link_failures = 1;"}), statements("b"),
       statements("a"),
       dice.one_of(
           {"", "final a.seen + b.seen + a.x + b.x < 99;", "final b.x != 2;", "final a.seen != 1;"})});
  return {{{"random.ring", generator::with_permit(text)}}, {}};
}

}  // namespace ringcheck
