#include "random/drafts.h"

#include "random/permits.h"

namespace ringcheck::generator {

std::string endless_ring(Dice& dice) {
  std::vector<std::string> marks(3);
  marks[dice.one_of({0, 1, 1, 2})] =
      dice.one_of({"progress;", "progress;", "if (n == 1) { progress; }", "if (!failed(q)) { progress; }"});
  const bool notices = dice.chance(40);
  const std::string post = notices ? "send($1, n);" : "write($1, b.tail, n);";
  const std::string on_error =
      dice.among<std::string>({"", "abort;", "abort;", "return;", fill(post, {"c"}) + " poll(c);"});
  const std::string wait =
      notices ? "choose { when (has_notice(q)) { n = recv(q); } when (has_notice(c)) { n = recv(c); } }"
              : dice.one_of({"await (tail != n); n = tail;", "await (tail != n); n += 1;",
                             "while (tail == n) { } n = tail;"});
  const std::string credit = fill("write($1, a.head, n); poll($1);", {dice.one_of({"c", "c", "q"})});
  return with_permit(
      fill(
          "const SLOTS = $1;\nfabric { $2 }\nhost a { mem head: mod SLOTS + 1; }\n"
          "host b { mem tail: mod SLOTS + 1; }\nqp q: a <-> b {$3 }\nqp c: a <-> b { path = 3; reliable = "
          "true; }\n",
          {dice.one_of({"1", "2"}), dice.one_of({"", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"}),
           random_settings(dice, false, 10)}) +
      fill("service t0 on a {\n  var n: mod SLOTS + 1;\n  loop {\n    await ((n - head) % (SLOTS + 1) < "
           "SLOTS);\n"
           "    n += 1;\n    $1\n    if (poll(q) != OK) { $2 }\n    $3\n  }\n}\n",
           {fill(post, {"q"}), on_error, marks[0]}) +
      fill("service t1 on b {\n  var n: mod SLOTS + 1;\n  loop {\n    $1\n    $2\n    if ($3) { $4 }\n    "
           "$5\n  }\n}\n",
           {wait, marks[1], dice.one_of({"true", "true", "true", "n == 0", "n != 0"}), credit, marks[2]}));
}

}  // namespace ringcheck::generator
