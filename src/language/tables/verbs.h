// The verbs that a thread can post. Both engines carry a request along by what its row says, so the only
// rule that names a verb is the one for what an atomic makes of its word.
#pragma once

#include <algorithm>

#include "language/tables/table.h"

namespace ringcheck {

enum class Verb : uint8_t { kWrite, kWriteFrom, kRead, kFetchAdd, kCompareSwap, kFlush, kSend };

struct VerbRow {
  std::string_view name;
  // After the queue pair. "remote" and "local" are words. Any other is a value: a write's inline data, a
  // send's notice, or an atomic's operands, of which the first of two is what it expects.
  std::string_view operands;
  Access words;
  bool replies = true;  // The responder serves it behind all earlier writes, and a fence waits for that.

  constexpr bool takes(std::string_view operand) const { return operands.find(operand) != operands.npos; }
};

// clang-format off
constexpr VerbRow verb_row(Verb verb) {
  using enum Verb;
  using enum Access::Roles;
  switch (verb) {  //          name            operands                        reads      writes              replies
    case kWrite:       return {"write",        "remote, value",                {0,        kTarget},           false};
    case kWriteFrom:   return {"write_from",   "remote, local",                {kSource,  kTarget},           false};
    case kRead:        return {"read",         "remote, local",                {kSampled, kResult},           true};
    case kFetchAdd:    return {"fetch_add",    "remote, addend, local",        {kUpdated, kTarget | kResult}, true};
    case kCompareSwap: return {"compare_swap", "remote, expected, new, local", {kUpdated, kTarget | kResult}, true};
    case kFlush:       return {"flush",        "",                             kNoWords,                      true};
    case kSend:        return {"send",         "value",                        kNoWords,                      false};
  }
  return {};
}
// clang-format on

inline constexpr Table<Verb, verb_row> kVerbs;

static_assert(std::ranges::all_of(kVerbs, [](Verb verb) {
  const VerbRow& row = kVerbs[verb];
  const int roles = row.words.reads | row.words.writes;
  return roles != Access::kAll && row.takes("remote") == ((roles & Access::kRemote) != 0) &&
         row.takes("local") == ((roles & Access::kLocal) != 0);
}));

constexpr std::string_view name_of(Verb verb) { return kVerbs[verb].name; }
constexpr bool replies(Verb verb) { return kVerbs[verb].replies; }
constexpr bool has_source(Verb verb) { return (kVerbs[verb].words.reads & Access::kSource) != 0; }
constexpr bool has_target(Verb verb) { return (kVerbs[verb].words.writes & Access::kTarget) != 0; }
constexpr bool has_result(Verb verb) { return (kVerbs[verb].words.writes & Access::kResult) != 0; }
constexpr bool is_atomic(Verb verb) { return (kVerbs[verb].words.reads & Access::kUpdated) != 0; }
constexpr bool is_read(Verb verb) { return (kVerbs[verb].words.reads & Access::kSampled) != 0; }
constexpr bool is_write(Verb verb) { return has_target(verb) && !replies(verb); }
constexpr bool is_inline(Verb verb) { return is_write(verb) && !has_source(verb); }
constexpr bool is_send(Verb verb) { return !has_target(verb) && !replies(verb); }
constexpr bool is_sampled(Verb verb) { return replies(verb) && !is_atomic(verb); }  // A read or a flush.
constexpr bool is_flush(Verb verb) { return is_sampled(verb) && !is_read(verb); }

}  // namespace ringcheck
