#include "length/variants.h"

#include <boost/algorithm/string.hpp>

#include "base/error.h"
#include "language/frontend.h"
#include "random/dice.h"
#include "random/mutants.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;
using Names = std::vector<std::string>;

// How the producer tells that `sent` messages are there, and how the consumer waits for number `taken` + 1.
struct Doorbell {
  std::string ring;
  std::string wait;
};

class StreamWriter {
 public:
  explicit StreamWriter(uint64_t seed) : dice_(seed) {}

  std::string text() {
    const Doorbell bell = doorbell();
    const Names ours = {"sent", "sent", "acked", "mark", "lag", "head"};
    const Names theirs = {"taken", "taken", "seen", "mark", "lag", "tail"};
    const std::string declarations =
        fill(R"(param MESSAGES = 3;
const SLOTS = $1;
const M = $2;
$3
fabric { cpu = $4; }
host tx { mem head: 0..MESSAGES; mem staged: 0..MESSAGES; mem old: 0..MESSAGES; mem sink: mod 1; }
host rx { mem slot[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES$5; mem wrapped: mod M; mem done: 0..MESSAGES; }
qp link: tx <-> rx { depth = 3; }
qp back: tx <-> rx { depth = 2; }
stream messages: MESSAGES;
$6
)",
             {number(1, 3), dice_.one_of<std::string>({"2 * SLOTS", "SLOTS + 1", "4"}), constant(),
              dice_.one_of<std::string>({"sc", "sc", "tso"}), dice_.maybe(30, " + 2"), property()});
    const bool pulls = dice_.chance(25);
    const std::string producer = fill(R"(process producer on tx {
  var acked: 0..MESSAGES;
$1
  $2
    $3
    $4
    write(link, rx.slot[sent % SLOTS], sent + 1, signaled = false);
    $5
    poll(link, acked);
    $6
  $7
}
)",
                                      producer_parts(bell, pulls, ours));
    const std::string consumer = fill(R"(service consumer on rx {
  var taken: 0..MESSAGES;
  var seen: 0..MESSAGES + 2;
$1
  loop {
    $2
    deliver(messages, slot[taken % SLOTS]);
    taken += 1;
    $3
    $4
  }
}
)",
                                      {bystanders(), bell.wait, extras("taken", theirs),
                                       pulls ? "done = taken;" : "write(back, tx.head, taken); poll(back);"});
    return declarations + producer + consumer;
  }

 private:
  std::string number(int low, int high) { return std::to_string(dice_.between(low, high)); }
  std::string relation() { return dice_.one_of<std::string>({"==", "==", "==", "<", ">", ">=", "!="}); }

  std::string constant() {
    const std::string value =
        dice_.one_of<std::string>({"2", "2", "min(MESSAGES, 3)", "MESSAGES > 4 ? 1 : 2",
                                   "MESSAGES == 6 ? 5 : 2", "(MESSAGES + 3) - MESSAGES"});
    return "const C = " + value + ";" + dice_.maybe(10, " require MESSAGES >= " + number(1, 5) + ";");
  }

  std::string property() {
    const std::string holds = condition({"tx.head", "rx.tail", "rx.slot[0]", "rx.done"});
    return dice_.maybe(
        25, dice_.one_of<std::string>({"invariant !", "final !", "cover \"state\": "}) + holds + ";");
  }

  Doorbell doorbell() {
    const std::string by_tail = "await (tail > taken); seen = tail;";
    return dice_.one_of<Doorbell>(
        {{"write(link, rx.tail, sent + 1, id = sent);", by_tail},
         {"staged = sent + 1; write_from(link, rx.tail, staged, id = sent + 1);", by_tail},
         {"fetch_add(link, rx.tail, 1, old, id = sent);", by_tail},
         {"fetch_add(link, rx.tail, 1, sink);", by_tail},
         {"compare_swap(link, rx.tail, sent, sent + 1, old);", "await (tail != taken);"},
         {"send(link, sent + 1, id = sent);", "seen = recv(link);"},
         {"send(link, sent + 1);", "var got: 1..MESSAGES = recv(link); coin = any(0, 1); seen = got;"},
         {"write(link, rx.tail, sent, imm = sent % M);", "seen += (recv(link) - seen) % M;"},
         {"write(link, rx.wrapped, sent + 1);",
          "await (wrapped != taken % M); seen = taken + (wrapped - taken) % M;"}});
  }

  std::vector<std::string> producer_parts(const Doorbell& bell, bool pulls, const Names& names) {
    const bool counted = dice_.chance(40);
    const std::string pull = "while (sent - head >= SLOTS) { read(back, rx.done, head); poll(back); }";
    return {bystanders(),
            counted ? "for (sent in 0..MESSAGES - 1) {" : "var sent: 0..MESSAGES; while (sent < MESSAGES) {",
            extras("sent", names),
            pulls ? pull : "await (sent - head < SLOTS" + dice_.maybe(5, " + 1") + ");",
            bell.ring,
            extras("sent", names) + (counted ? "" : " sent += 1;"),
            "} " + dice_.maybe(30, trap({"acked", "mark", "lag", "head"}))};
  }

  std::string bystanders() {
    return fill("  var mark: 0..MESSAGES; var lag: $1..MESSAGES + 3 = 0; var turn: mod $2; var coin: bool;",
                {dice_.one_of<std::string>({"0", "0", "-2"}), number(2, 5)});
  }

  std::string extras(const std::string& count, const Names& names) {
    std::string text;
    for (int left = dice_.between(0, 2); left > 0; --left) text += drift(count, names) + " ";
    return text + dice_.maybe(45, trap(names)) + dice_.maybe(12, edge(count));
  }

  // What one rule of the front end decides by itself.
  std::string edge(const std::string& count) {
    const std::string pattern = dice_.one_of<std::string>(
        {" assert(MESSAGES != $2);", " assert(C != 5 && C + MESSAGES != 2 * $2);",
         " if (MESSAGES > 1) { var tight: 0..MESSAGES - $2 + 1 = $1; }", " mark = $2;",
         " assert(($1 & 3) != 3 || $1 % 3 != $2 - 1);", " assert($1 / 7 % 3 != 2);",
         " if ($1 > 0) { var few: 1..$2 = min(MESSAGES, $2); coin = any(0, 1); turn = few; }",
         " if (MESSAGES - $1 >= 2) { turn = any(2, min(2 + $2, MESSAGES - $1)); }"});
    return fill(pattern, {count, number(1, 3)});
  }

  // Moves `mark` or `lag`, and keeps them within their types.
  std::string drift(const std::string& count, const Names& names) {
    const std::string when = dice_.one_of<std::string>(
        {"coin = any(0, 1); if (coin)", "if " + condition(names),
         "if (" + count + " == " + number(0, 5) + ")", "turn += 1; if (turn == 0)", "if (true)"});
    const std::string move = dice_.one_of<std::string>(
        {"mark = $1;", "mark = $1;", "mark = $1 - $1 % $2;", "mark = max(0, $1 - $2);",
         "mark = min($1 + $2, MESSAGES);", "mark = 0;", "mark = MESSAGES;", "if (lag < $1) { lag += 1; }",
         "if (lag < $1) { lag += 1; }", "if (lag + $2 <= $1) { lag += $2; }", "if (lag > 0) { lag -= 1; }",
         "lag = $1 + $2 - 1;", "lag = mark;", "mark = any(max(0, $1 - 1), $1);",
         "mark = $1 - min($1, ($1 - mark) % $2);", "if (mark < lag && lag <= MESSAGES) { mark += 1; }",
         "lag = min(lag, C);", "atomic { mark = $1; }"});
    return when + " { " + fill(move, {count, number(2, 4)}) + " }";
  }

  std::string atom(const Names& names) {
    const std::string pattern = dice_.one_of<std::string>({"$1 - $2 $3 $4",
                                                           "$1 - $2 $3 $4",
                                                           "$1 $3 $2 + $4",
                                                           "$1 $3 $4",
                                                           "$1 % $5 == $6",
                                                           "$1 / 2 % $5 == $6",
                                                           "($1 - $2) % $5 == $6",
                                                           "($4 - $1) % $5 == $6",
                                                           "MESSAGES - $1 $3 $4",
                                                           "MESSAGES $3 $4 + $6",
                                                           "($1 & 3) == $6",
                                                           "($1 >> 1 & 1) == 1",
                                                           "min($1, $2 + $6) $3 $4",
                                                           "max($1 - $2, $6) $3 $4",
                                                           "!$1",
                                                           "$1 + C $3 MESSAGES",
                                                           "($1 > $2 ? $1 : $6) $3 $4",
                                                           "$1 + ($1 - $2) $3 $2 + $4",
                                                           "$1 == $2",
                                                           "C $3 $6"});
    return fill(pattern, {dice_.among(names), dice_.among(names), relation(),
                          number(0, dice_.one_of({2, 5, 12})), number(2, 5), number(0, 3)});
  }

  std::string condition(const Names& names) {
    std::string text = "(" + atom(names);
    for (int left = dice_.between(0, 2); left > 0; --left) text += " && " + atom(names);
    return text + ")";
  }

  std::string trap(const Names& names) {
    const std::string harm = dice_.one_of<std::string>(
        {"assert(false);", "assert(false);", "await (false);", "await " + condition(names) + ";",
         "cover(\"goal " + number(0, 99) + "\");", "cover(\"goal " + number(0, 99) + "\");", "lag += 4;",
         "var near: 0.." + number(1, 9) + " = " + dice_.among(names) + " - mark;", "return;", "mark = lag;",
         "mark = MESSAGES - 1; mark += 2;"});
    return "if " + condition(names) + " { " + harm + " }";
  }

  Dice dice_;
};

// clang-format off
constexpr auto kStreams = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"examples/credit-ring", "WORDS=1"}, {"examples/credit-ring", "SLOTS=3 BATCH=2 WORDS=1"},
    {"bench/wide-night/credit-ring", "RINGS=2 SLOTS=2 WINDOW=1 WORDS=1"}, {"examples/cursor-rewind", "SLOTS=1 WINDOW=1"},
    {"examples/fetch-add-tail", "WINDOW=2"}, {"examples/fetch-add-tail", "SLOTS=3"}, {"examples/pull-credits", "SLOTS=3"},
    {"bench/wide-night/pull-credits", "RINGS=2 SLOTS=2"}, {"examples/rendezvous", "WORDS=1"}, {"examples/standby-replay", "WINDOW=2"},
    {"examples/striped-flush", "SLOTS=4"}, {"examples/standby-replay", "SLOTS=4 WINDOW=1"}, {"examples/rendezvous", "SLOTS=4 WORDS=1"},
    {"bench/wide-night/fetch-add-tail", "RINGS=2 SLOTS=4"}, {"bench/failover-ring", "SLOTS=2"},
    {"bench/coupled-night/duplex-credits", "REPLIES=0"}, {"bench/coupled-night/duplex-credits", "SLOTS=1 LAZY=1 FAULTS=0"},
    {"bench/coupled-night/faa-revoke", "WINDOW=1"}, {"bench/coupled-night/faa-revoke", "FAULTS=0"},
    {"bench/coupled-night/failback-arm", "SLOTS=1 WINDOW=1 SIGNAL=1"}, {"bench/coupled-night/failback-arm", "FAULTS=0"},
    {"bench/coupled-night/srd-reorder", "WINDOW=1"}, {"bench/coupled-night/srd-reorder", "FAULTS=0"}});
// These tend to show only on a later lap.
constexpr auto kLateEdits = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"< SLOTS", "<= SLOTS"}, {">= SLOTS", "> SLOTS"}, {"2 * SLOTS", "SLOTS"}, {"2 * SLOTS", "2 * SLOTS + 1"}, {") % M", ") % SLOTS"},
    {"sent % SLOTS", "min(sent, SLOTS - 1)"}, {"taken % SLOTS", "taken % 6 % SLOTS"}, {"/ SLOTS % 2", "/ SLOTS % 3"},
    {"taken += 1;", "taken += taken == 9 ? 2 : 1;"}, {"sent = acked;", "sent = acked - acked % 5 / 4;"}});
// clang-format on

}  // namespace

Variant random_stream(uint64_t seed) {
  return {{{"random.ring", StreamWriter(seed).text()}}, {{"MESSAGES", "any"}}};
}

Variant mutant_stream(uint64_t seed) {
  const auto [name, size] = kStreams[seed % kStreams.size()];
  Variant original = load_variant(RINGCHECK_SOURCE_DIR "/" + std::string(name) + ".ring");
  Names defines;
  for (const std::string& define : boost::split(defines, size, boost::is_space())) {
    original.defines[define.substr(0, define.find('='))] = define.substr(define.find('=') + 1);
  }
  for (std::mt19937_64 dice(seed);;) {
    Variant variant = dice() % 2 == 0 ? mutated(original, dice) : original;
    const auto [from, to] = kLateEdits[dice() % kLateEdits.size()];
    boost::replace_first(variant.files[0].text, from, to);
    try {
      require_goal(build_program(variant));
    } catch (const InputError&) {
      continue;  // The change broke the variant.
    }
    variant.defines["MESSAGES"] = "any";
    return variant;
  }
}

}  // namespace ringcheck
