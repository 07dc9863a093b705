// Operands, and the actions that stay on the CPU.
#include "random/actions.h"

#include <fmt/format.h>

#include <algorithm>

namespace ringcheck::generator {

Actions::Actions(World& world, bool uses_third_host)
    : world_(world), dice_(world.dice), option_percent_(dice_.one_of({0, 10, 25, 45})) {
  struct Odds {
    Kind kind;
    int percent;  // Of the drafts that have it.
    int weight;
  };
  // clang-format off
  for (const auto& [kind, percent, weight] : std::initializer_list<Odds>{
      {&Actions::load, 100, 4}, {&Actions::store, 65, 4}, {&Actions::post, 90, 6},
      {&Actions::post_and_poll, 70, 4}, {&Actions::poll, 65, 4}, {&Actions::receive, 85, 6},
      {&Actions::await_word, 50, 3}, {&Actions::add_to_word, 20, 2}, {&Actions::fence, 25, 2},
      {&Actions::observe_test, 40, 3}, {&Actions::await_test, 20, 2}, {&Actions::close, 30, 2},
      {&Actions::settle, 30, 2}, {&Actions::switch_lane, 25, 2}, {&Actions::choose_value, 15, 1},
      {&Actions::branch, 45, 3}, {&Actions::choice, 35, 2}, {&Actions::repeat, 25, 2}, {&Actions::call, 15, 2},
      {&Actions::use_array, 10, 2}, {&Actions::store_and_post, 20, 4}, {&Actions::half_fence, 25, 3}, {&Actions::cpu_atomic, 15, 3}, {&Actions::read_back, world.has_devices ? 80 : 2, 4},
      {&Actions::refill, world.ownership ? 90 : 5, 5},
      {&Actions::deliver, 20, 2}, {&Actions::stop, 15, 1}}) {
    kinds_.insert(kinds_.end(), dice_.chance(percent) ? weight : 0, kind);
  }
  // clang-format on
  for (int count = dice_.between(2, 5); count > 0; --count) {
    verbs_.push_back(dice_.between(0, 11));
  }
  for (int count = dice_.between(2, 3); count > 0; --count) {
    words_.emplace_back(dice_.one_of({"x", "x", "y", "m[0]", "m[1]", "m[1]"}));
  }
  pairs_ = {"q[0]", "q[0]"};
  if (world.lanes == 2) {
    pairs_.emplace_back(dice_.one_of({"q[1]", "q[1]", "q[lane]"}));
    pairs_.emplace_back(dice_.one_of({"q[1]", "q[lane]"}));
  } else if (dice_.chance(30)) {
    pairs_.emplace_back("c");
  }
  if (dice_.chance(8)) {
    pairs_.emplace_back("self");
  }
  if (uses_third_host) {
    pairs_.insert(pairs_.end(), {"r", "s", "r", "s"});
  }
}

Actions& Actions::of(Actor& actor) {
  actor_ = &actor;
  return *this;
}

std::string Actions::any() {
  while (true) {
    if (std::string text = (this->*dice_.among(kinds_))(); !text.empty()) {
      return text;
    }
  }
}

std::string Actions::nested() {
  ++depth_;
  const auto unpolled = actor_->unpolled;
  const auto notices_due = world_.notices_due;
  std::string text = any();
  // The block may not run, so nothing later may wait for what it posts.
  for (auto& [pair, count] : actor_->unpolled) {
    count = std::min(count, unpolled.contains(pair) ? unpolled.at(pair) : 0);
  }
  for (auto& [end, count] : world_.notices_due) {
    count = std::min(count, notices_due.contains(end) ? notices_due.at(end) : 0);
  }
  --depth_;
  return text;
}

std::string Actions::word_of(char host) {
  const std::string word = dice_.among(words_);
  if (word[0] == 'm' && dice_.chance(15)) {
    return fmt::format("{}.m[{} & 1]", host,
                       dice_.chance(70) ? known_register() : fmt::format("{}.x", actor_->host));
  }
  return fmt::format("{}.{}", host, word);
}

std::string Actions::changed_word_of(char host) {
  const std::string word = word_of(host);
  world_.touched.push_back(word.find('&') == std::string::npos ? word : fmt::format("{}.m[0]", host));
  return word;
}

std::string Actions::span_of(char host, int words, bool changes) {
  if (words == 1) {
    return changes ? changed_word_of(host) : word_of(host);
  }
  const int first = dice_.between(0, world_.slots - words);
  for (int i = 0; i < words; ++i) {
    const std::string word = fmt::format("m[{}]", first + i);
    words_.push_back(word);
    if (changes) {
      world_.touched.push_back(fmt::format("{}.{}", host, word));
    }
  }
  if (world_.slots > words && dice_.chance(15)) {
    return fmt::format("{}.m[{} & 1]", host, known_register());
  }
  return fmt::format("{}.m[{}]", host, first);
}

std::string Actions::known_register() {
  return fmt::format("r{}", dice_.between(0, std::clamp(actor_->observations, 1, kRegisters) - 1));
}

std::string Actions::value() {
  const int roll = dice_.between(1, 100);
  if (roll <= 6) {
    return word_of(actor_->host);
  }
  if (roll <= 30 && actor_->observations > 0) {
    return fill(
        dice_.one_of({"$1", "$1", "min($1 + 1, $2)", "$3 + ($1 * 3 + 1) % 4", "($1 == $3 ? $2 : $1 - 1)"}),
        {known_register(), world_.value(3), world_.value(0)});
  }
  return world_.value(dice_.one_of({1, 1, 1, 2, 2, 2, 3, 0}));
}

std::string Actions::observe(const std::string& value) {
  const int count = actor_->observations++;
  return fmt::format("r{} = {};", count < kRegisters ? count : dice_.between(0, kRegisters - 1), value);
}

std::string Actions::observe_offset(const std::string& offset) {
  return observe(world_.low == 0 ? offset : fmt::format("{} + ({})", world_.low, offset));
}

std::string Actions::condition() {
  const auto simple = [&]() -> std::string {
    const int roll = dice_.between(1, 10);
    if (roll <= 3) {
      return test();
    }
    const std::string left = roll <= 6 && actor_->observations > 0 ? known_register() : word_of(actor_->host);
    return fill("$1 $2 $3",
                {left, dice_.one_of({"==", "!=", "!=", ">"}), world_.value(dice_.one_of({0, 0, 1}))});
  };
  return fill(dice_.chance(75) ? "$1" : dice_.one_of({"$1 && $2", "$1 || $2", "!($1 && $2)"}),
              {simple(), simple()});
}

std::string Actions::load() {
  if (dice_.chance(10)) {
    return observe(fill(dice_.one_of({"max($1, $2)", "$1 == $3 ? $2 : $3"}),
                        {word_of(actor_->host), word_of(actor_->host), world_.value(0)}));
  }
  std::vector<std::string> changing;
  std::ranges::copy_if(world_.touched, std::back_inserter(changing),
                       [&](const std::string& word) { return word[0] == actor_->host; });
  return observe(!changing.empty() && dice_.chance(60) ? dice_.among(changing) : word_of(actor_->host));
}

std::string Actions::store() { return fill("$1 = $2;", {changed_word_of(actor_->host), value()}); }

std::string Actions::add_to_word() { return changed_word_of(actor_->host) + " += 1;"; }

std::string Actions::fence() { return store() + " mfence;"; }

std::string Actions::half_fence() {
  return dice_.chance(50) ? fill("$1 store_fence; $2", {store(), store()})
                          : fill("$1 load_fence; $2", {load(), load()});
}

std::string Actions::cpu_atomic() {
  const std::string call =
      dice_.chance(50)
          ? fill("cpu_fetch_add($1, 1)", {changed_word_of(actor_->host)})
          : fill("cpu_compare_swap($1, $2, $3)",
                 {changed_word_of(actor_->host), world_.value(dice_.one_of({0, 0, 1})), value()});
  return dice_.chance(70) ? observe(call) : call + ";";
}

std::string Actions::await_word() {
  if (world_.touched.empty()) {
    return "";
  }
  const std::string word = dice_.among(world_.touched);
  if (word[0] != actor_->host) {
    return "";
  }
  const std::string changed = fill("$1 != $2", {word, world_.value(0)});
  if (world_.has_faults() || dice_.chance(30)) {
    return fill("if ($1) { $2 }", {changed, load()});
  }
  return fill(dice_.one_of({"await ($1);", "await ($1);", "while (!($1)) { }", "await ($1 || $2);"}),
              {changed, condition()});
}

std::string Actions::choose_value() {
  const std::string range = fill(
      "any($1, $2)",
      {world_.value(0), actor_->observations > 0 && dice_.chance(40) ? known_register() : world_.value(1)});
  return dice_.chance(70) ? observe(range) : fill("$1 = $2;", {changed_word_of(actor_->host), range});
}

std::string Actions::branch() {
  if (depth_ >= 2) {
    return "";
  }
  const std::string head = fill("if ($1) { $2 }", {condition(), nested()});
  return dice_.chance(40) ? fill("$1 else { $2 }", {head, nested()}) : head;
}

std::string Actions::choice() {
  if (depth_ >= 2) {
    return "";
  }
  const std::string guard = condition();
  const std::string first = fill("when ($1) { $2 }", {dice_.chance(25) ? "true" : guard, nested()});
  const std::string other = dice_.chance(50) ? "true" : dice_.chance(65) ? "!(" + guard + ")" : condition();
  return fill("choose { $1 when ($2) { $3 } }", {first, other, dice_.chance(50) ? nested() : ""});
}

std::string Actions::repeat() {
  if (depth_ >= 1) {
    return "";
  }
  const std::string counter = world_.fresh_name("k");
  const std::string last =
      actor_->observations > 0 && dice_.chance(30) ? fill("1 + ($1 & 1)", {known_register()}) : "2";
  const std::string leave =
      dice_.maybe(30, fill("if ($1) { $2; } ", {condition(), dice_.one_of({"break", "continue"})}));
  if (dice_.chance(15)) {
    return fill("for ($1 in 1..$2) { r0 = $3 + (r0 + $1) % 4; }", {counter, last, world_.value(0)});
  }
  return fill("for ($1 in 1..$2) { $3$4 }", {counter, last, leave, nested()});
}

std::string Actions::call() {
  if (depth_ >= 1) {
    return "";
  }
  const std::string name = world_.fresh_name("f");
  const std::string pair = queue_pair();
  const std::string type = fmt::format("{}..{}", world_.low, world_.low + 3);
  actor_->routines += fill(
      "  fn $1(via: qp, given: $2) -> $2 { write(via, $3, given); if (poll(via) != OK) { return given; } "
      "$4 return $5; }\n",
      {name, type, changed_word_of(peer(pair)), dice_.chance(50) ? nested() : "", value()});
  return observe(fill("$1($2, $3)", {name, pair, value()}));
}

std::string Actions::use_array() {
  return dice_.chance(50)
             ? fill("v[$1 & 1] = $2;", {known_register(), word_of(actor_->host)})
             : fill("v[0] = $1; $2", {value(), observe(fill("v[$1 & 1]", {word_of(actor_->host)}))});
}

std::string Actions::deliver() {
  if (depth_ > 0 || world_.messages >= 3) {
    return "";
  }
  world_.unordered = world_.unordered || (world_.messages > 0 && dice_.chance(70));
  return fmt::format("deliver(out, {});", ++world_.messages);
}

std::string Actions::stop() {
  if (dice_.chance(40)) {
    return fill("if ($1) { cover(\"$2\"); }", {condition(), world_.fresh_name("goal")});
  }
  // Unless a thread has seen the error, this abort races with the fault that permits it.
  return fill("if ($1) { abort; }", {dice_.chance(70) ? fill("failed($1)", {queue_pair()}) : condition()});
}

}  // namespace ringcheck::generator
