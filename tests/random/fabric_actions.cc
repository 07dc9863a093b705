// The actions that use a queue pair.
#include <fmt/format.h>

#include "random/actions.h"

namespace ringcheck::generator {
namespace {

std::string_view hosts_of(const std::string& pair) {
  return pair == "r" ? "ad" : pair == "s" ? "db" : pair == "self" ? "bb" : "ab";
}

std::string end_name(char host, const std::string& pair) { return fmt::format("{} {}", host, pair); }

}  // namespace

std::string Actions::queue_pair() {
  while (true) {
    std::string pair = dice_.among(pairs_);
    if (hosts_of(pair).find(actor_->host) != std::string_view::npos) {
      return pair;
    }
  }
}

char Actions::peer(const std::string& pair) const {
  const std::string_view hosts = hosts_of(pair);
  return hosts[0] == actor_->host ? hosts[1] : hosts[0];
}

std::string Actions::test() {
  return fill("$1$2($3)", {dice_.maybe(35, "!"),
                           dice_.one_of({"has_completion", "has_completion", "has_notice", "has_notice",
                                         "failed", "failed", "drained", "has_room"}),
                           queue_pair()});
}

std::string Actions::notify(const std::string& pair) {
  ++world_.notices_due[end_name(peer(pair), pair)];
  return value();
}

// A verb and its operands, without the closing parenthesis.
std::string Actions::request(const std::string& pair) {
  const char here = actor_->host;
  const char there = peer(pair);
  const int verb = dice_.among(verbs_);
  const int words = verb % 2 == 0 ? 1 : world_.slots == 3 && dice_.chance(20) ? 3 : 2;
  const std::string length = words == 1 ? "" : fmt::format(", words = {}", words);
  const auto imm = [&] {
    const std::string strict = dice_.maybe(world_.has_devices ? 30 : 2, ", strict = true");
    return strict + (dice_.chance(option_percent_) ? ", imm = " + notify(pair) : "");
  };
  switch (verb) {
    case 0:
    case 10:
      return fill("write($1, $2, $3$4", {pair, changed_word_of(there), value(), imm()});
    case 1:
      return fill("write($1, $2, {$3, $4 for j in 2..$5}$6",
                  {pair, span_of(there, words, true), value(), value(), std::to_string(words), imm()});
    case 2:
    case 3:
      return fill("write_from($1, $2, $3$4$5",
                  {pair, span_of(there, words, true), span_of(here, words, false), length, imm()});
    case 4:
    case 5:
      return fill("read($1, $2, $3$4",
                  {pair, span_of(there, words, false), span_of(here, words, true), length});
    case 6:
      return fill(
          "fetch_add($1, $2, $3, $4",
          {pair, changed_word_of(there), dice_.one_of({"1", "1", "1", "1", "0"}), changed_word_of(here)});
    case 7:
      return fill("compare_swap($1, $2, $3, $4, $5",
                  {pair, changed_word_of(there), world_.value(dice_.one_of({0, 0, 1})), value(),
                   changed_word_of(here)});
    case 8:
      return dice_.chance(60)
                 ? fill("flush($1", {pair})
                 : fill("write($1, $2, $3, imm = $4", {pair, changed_word_of(there), value(), notify(pair)});
    default:
      return fill("send($1, $2", {pair, notify(pair)});
  }
}

std::string Actions::options(bool signaled) {
  std::string text = signaled ? "" : ", signaled = false";
  if (dice_.chance(option_percent_)) {
    text += dice_.chance(80) ? ", fence = true" : fill(", fence = $1 & 1", {known_register()});
  }
  if (dice_.chance(option_percent_)) {
    text += ", id = " + (dice_.chance(80) ? std::to_string(dice_.between(1, 3)) : known_register() + " & 3");
  }
  return text;
}

std::string Actions::post_on(const std::string& pair, bool must_signal) {
  const std::string start = request(pair);
  if (!must_signal && actor_->observations > 0 && dice_.chance(10)) {
    return fill("$1$2, signaled = $3 & 1);", {start, options(true), known_register()});
  }
  const bool signaled = must_signal || dice_.chance(45);
  actor_->unpolled[pair] += signaled && !must_signal ? 1 : 0;
  return start + options(signaled) + ");";
}

std::string Actions::take_completion(const std::string& pair) {
  switch (dice_.between(0, world_.has_faults() ? 7 : 3)) {
    case 0:
    case 1:
    case 2:
      return fill("poll($1);", {pair});
    case 3: {
      const std::string id = world_.fresh_name("id");
      return fill("var $1: 0..3; poll($2, $1); $3", {id, pair, observe_offset(id)});
    }
    case 4:
    case 5:
      return observe_offset(fill("poll($1)", {pair}));
    default:
      return fill("if (poll($1) $2) { $3 }", {pair, dice_.one_of({"!= OK", "!= OK", "== OK", "== RETRY_EXC"}),
                                              depth_ >= 2 || dice_.chance(20) ? load() : nested()});
  }
}

std::string Actions::post() { return post_on(queue_pair(), false); }

// What follows can pass both.
std::string Actions::store_and_post() {
  return fill("$1 $2 $3", {store(), post(),
                           dice_.chance(60)   ? load()
                           : dice_.chance(50) ? observe_test()
                                              : post()});
}

// Stores to a word that this thread or another may have lent.
std::string Actions::refill() {
  const std::string pair = queue_pair();
  const std::string word = changed_word_of(actor_->host);
  ++actor_->unpolled[pair];
  return fill(
      "$1($2, $3, $4); $5 $6 = $7;",
      {dice_.one_of({"read", "write_from"}), pair, changed_word_of(peer(pair)), word,
       dice_.chance(80) ? poll() : "", dice_.chance(70) ? word : changed_word_of(actor_->host), value()});
}

// A read that may push earlier words into device memory.
std::string Actions::read_back() {
  const std::string pair = actor_->host == 'b' && dice_.chance(70) ? "self" : queue_pair();
  const std::string push = dice_.chance(35) ? fill("write($1, $2, $3, strict = true, signaled = false);",
                                                   {pair, changed_word_of(peer(pair)), value()})
                                            : "";
  return fill("$1 read($2, $3, $4); poll($2); $5",
              {push, pair, word_of(peer(pair)), changed_word_of(actor_->host), load()});
}

std::string Actions::post_and_poll() {
  const std::string pair = queue_pair();
  return fill("$1 $2", {post_on(pair, true), take_completion(pair)});
}

std::string Actions::poll() {
  const std::string pair = queue_pair();
  // It may take another thread's completion.
  for (Actor& poster : world_.actors) {
    if (poster.host == actor_->host && poster.unpolled[pair] > 0 && (&poster == actor_ || dice_.chance(40))) {
      --poster.unpolled[pair];
      return dice_.chance(80) ? take_completion(pair)
                              : fill("if (has_completion($1)) { $2 }", {pair, take_completion(pair)});
    }
  }
  return "";
}

std::string Actions::receive() {
  const std::string pair = queue_pair();
  int& due = world_.notices_due[end_name(actor_->host, pair)];
  if (due == 0) {
    return "";
  }
  --due;
  std::string take = dice_.chance(70) ? observe(fill("recv($1)", {pair})) : fill("recv($1);", {pair});
  take += dice_.chance(50) ? " " + load() : "";
  if (dice_.chance(world_.has_faults() ? 15 : 75)) {
    return take;
  }
  return fill(
      dice_.one_of({"if (has_notice($1)) { $2 }", "choose { when (has_notice($1)) { $2 } when (true) { } }"}),
      {pair, take});
}

std::string Actions::observe_test() { return observe_offset(test()); }

std::string Actions::await_test() {
  const std::string pair = queue_pair();
  if (actor_->unpolled[pair] > 0) {
    return fill("await (has_completion($1));", {pair});
  }
  if (world_.notices_due[end_name(actor_->host, pair)] > 0) {
    return fill("await (has_notice($1) || failed($1));", {pair});
  }
  return fill(dice_.one_of({"await (has_room($1));", "if (failed($1)) { await (drained($1)); }",
                            "await (!failed($1) || drained($1));", "await (!has_completion($1));"}),
              {pair});
}

std::string Actions::close() {
  return fill(
      dice_.one_of({"close($1);", "close($1);", "close($1); settle($1);", "close($1); await (drained($1));"}),
      {queue_pair()});
}

std::string Actions::settle() {
  return fill("settle($1); $2", {queue_pair(), dice_.chance(60) ? load() : ""});
}

std::string Actions::switch_lane() {
  if (world_.lanes == 1 || actor_->host == 'd') {
    return "";
  }
  actor_->unpolled["q[lane]"] = 0;
  return fill(dice_.one_of({"lane = 1;", "lane = any(0, 1);", "lane = $1 & 1;", "lane = failed(q[0]);"}),
              {word_of(actor_->host)});
}

std::string Actions::service_loop() {
  actor_->ends = false;
  const std::string pair = queue_pair();
  const std::string own = word_of(actor_->host);
  const std::string base = world_.value(0);
  const std::string raised = world_.value(1);
  depth_ = 1;
  std::string body;
  switch (dice_.between(0, 8)) {
    case 0:
      body = fill("write($1, $2, $3, signaled = false);", {pair, changed_word_of(peer(pair)), value()});
      break;
    case 1:
      body = fill("$1 = $2; $1 = $3;", {changed_word_of(actor_->host), raised, base});
      break;
    case 2:
      body = take_completion(pair);
      break;
    case 3:
      body = fill("$1 $2", {observe(fill("recv($1)", {pair})), any()});
      break;
    case 4:
      body = fill("await ($1 != $2); $1 = $2; $3", {own, base, any()});
      break;
    case 5:
      body = fill("read($1, $2, $3); if (poll($1) != OK) { $4 }",
                  {pair, word_of(peer(pair)), changed_word_of(actor_->host),
                   dice_.one_of({"break;", "return;", ""})});
      break;
    case 6:
      body = fill("choose { when ($1) { $2 } when ($3) { $4 } }", {condition(), any(), condition(), any()});
      break;
    case 7:
      body = fill("$1 = recv($2);", {changed_word_of(actor_->host), pair});
      break;
    default:
      body = fill("if ($1) { break; } $2", {condition(), any()});
  }
  depth_ = 0;
  return fill("loop { $1 }", {body});
}

}  // namespace ringcheck::generator
