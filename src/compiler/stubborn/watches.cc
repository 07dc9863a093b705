#include "compiler/stubborn/watches.h"

#include <algorithm>

#include "compiler/stubborn/trends.h"
#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

EndEvent event_of_use(const EndUse& use) {
  return {0, use.waits_for | use.tests, use.depends, use.enables, use.disables};
}

}  // namespace

Span span_of(const Program& program, const WordRef& word, uint32_t words) {
  const Type index = word.index == kNone ? Type() : program.exprs[word.index].range;
  const Array& array = program.arrays[word.array];
  const auto element = [&](int64_t any) -> uint32_t { return std::clamp<int64_t>(any, 0, array.size - 1); };
  return {array.first + element(index.low), array.first + element(element(index.high) + words - 1)};
}

Watches::Watches(Snapshot& snapshot, std::span<const Property> kept_covers)
    : now_(snapshot),
      trends_(welcomed_trends(snapshot.plan)),
      watched_words_(snapshot.program.words),
      watched_ends_(snapshot.program.ends()),
      calls_watched_(snapshot.program.ends()) {
  const Program& program = now_.program;
  for (const std::span<const Property> properties : {std::span(program.invariants), kept_covers}) {
    for (const Property& property : properties) {
      std::vector<Span>& spans = properties_.emplace_back();
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord) {
          spans.push_back(span_of(program, {static_cast<uint32_t>(part.value), part.a}, 1));
        }
      });
    }
  }
  for (EndId end = 0; end < program.ends(); ++end) {
    const EndUsage& usage = now_.plan.usage.ends[end];
    for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
      possible_calls_.push_back(usage.uses.contains(thread) ? event_of_use(usage.uses.at(thread))
                                                            : EndEvent());
    }
    closable_.push_back(usage.threads(&EndUse::enables, of(Condition::kInError)).empty() ? 0 : 1);
    const bool unseen =
        usage.senders().size() == 1 &&
        !(now_.plan.can_fail[end] && !usage.threads(&EndUse::two_way, of(Condition::kCompletion)).empty());
    sends_unseen_.push_back(unseen ? 1 : 0);
  }
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    shows_buffered_posts_.push_back(std::ranges::any_of(now_.plan.buffered_posts[thread], [&](Pc pc) {
      return std::ranges::any_of(program.threads[thread].code[pc].pick.ids,
                                 [&](EndId end) { return sends_unseen_[end] == 0; });
    }));
  }
  has_abort_ = has_step(program, Code::kAbort);
}

void Watches::begin(Actors frozen, Actors key) {
  for (const WordWatch& watch : words_) {
    watched_words_[watch.address] = 0;
  }
  for (const EndWatch& watch : ends_) {
    watched_ends_[watch.end] = 0;
    calls_watched_[watch.end] = 0;
  }
  words_.clear();
  ends_.clear();
  spans_.clear();
  streams_.clear();
  conflict.reset();
  key_ = key;
  const Actor& first = now_.actors[std::countr_zero(key)];
  moot_end_ = frozen == key && (first.role == Role::kFetch || first.role == Role::kSample) ? first.id : kNone;
  always_run_ahead_ = false;
  for (; frozen != 0; frozen &= frozen - 1) {
    victim_ = frozen & -frozen;
    const Actor& actor = now_.actors[std::countr_zero(frozen)];
    victim_thread_ = actor.role == Role::kThread ? actor.id : kNone;
    freeze(actor);
  }
}

// Whether a read by this thread, or with kNone by an adapter, could tell that a frozen write has yet to be
// taken.
bool Watches::is_seen_by(const WordWatch& watch, uint32_t thread) const {
  if (watch.kind != WordWatch::kWrites || watch.old == watch.value) {
    return false;
  }
  if (thread == kNone || thread == watch.thread) {
    return thread == kNone;
  }
  const uint8_t trend = watch.value > watch.old ? kRises : kFalls;
  return (trends_[now_.array_at[watch.address] * now_.threads.size() + thread] & trend) == 0;
}

void Watches::report(Conflict found) { conflict = conflict.value_or(found); }

void Watches::give_up(Actors needs) { report({key_, true, needs}); }

EndEvent Watches::event_of(uint32_t thread, Pc pc, EndId end) const {
  return event_of_use(use_of(now_.program, now_.program.threads[thread].code[pc].code, end,
                             now_.plan.usage.waits[thread][pc]));
}

bool Watches::could_fail(EndId end) const {
  const auto by_itself = [&](EndId one) {
    return closable_[one] != 0 || now_.adapter_can_die(one) ||
           (now_.plan.directions[one].used && now_.fault_can_time_out(one));
  };
  const EndId peer = peer_of(end);
  return !now_.in_error(end) &&
         (by_itself(end) || (now_.plan.directions[end].used && (now_.in_error(peer) || by_itself(peer))));
}

// What cannot happen needs no watch, and a set with no watch needs no run-ahead.
void Watches::forbid(EndId end, EndEvent forbidden, bool as_key) {
  forbidden.happens &= ~(could_fail(end) ? 0 : of(Condition::kInError)) &
                       ~(now_.adapter_can_die(end) ? 0 : of(StepKind::kKillAdapter)) &
                       ~(now_.plan.directions[end].used ? 0 : kFabricSteps & ~of(StepKind::kKillAdapter));
  const size_t threads = now_.threads.size();
  bool by_call = false;
  for (uint32_t thread = 0; thread < threads; ++thread) {
    by_call =
        by_call || (thread != victim_thread_ && possible_calls_[end * threads + thread].meets(forbidden));
  }
  if (by_call || forbidden.happens != 0) {
    ends_.push_back({{victim_, as_key}, end, forbidden});
    watched_ends_[end] |= forbidden.happens;
    calls_watched_[end] |= by_call ? 1 : 0;
  }
}

void Watches::watch_word(WordWatch watch) {
  watch.victim = victim_;
  words_.push_back(watch);
  watched_words_[watch.address] = 1;
}

void Watches::watch_read(uint32_t address) {
  watch_word({.kind = WordWatch::kReads, .address = address, .value = now_.memory(address)});
}

void Watches::watch_write(uint32_t address, int64_t value, uint32_t thread) {
  const uint32_t array = now_.array_at[address];
  const std::optional<int64_t> fitted = fit(now_.program.arrays[array].type, value);
  if (!now_.plan.usage.arrays[array].read || !fitted) {
    return;  // Nothing sees the write, or it is a violation.
  }
  const int64_t old = now_.memory(address);
  watch_word(
      {.kind = WordWatch::kWrites, .address = address, .value = *fitted, .old = old, .thread = thread});
  for (const std::vector<Span>& spans : properties_) {
    if (old != *fitted && std::ranges::any_of(spans, [&](const Span& span) { return span.holds(address); })) {
      for (const Span& span : spans) {
        spans_.push_back({victim_, span, address});
      }
    }
  }
}

void Watches::test_write(uint32_t address, int64_t value, Actors needs) {
  for (const WordWatch& watch : words_) {
    if (watch.address == address && watch.value != value &&
        (watch.kind != WordWatch::kLoads || !now_.graph.agree(now_.graph.follow(*watch.node, value),
                                                              now_.graph.follow(*watch.node, watch.value)))) {
      report({watch.victim, false, needs});
    }
  }
  for (const SpanWatch& watch : spans_) {
    if (watch.span.holds(address) && address != watch.except && value != now_.memory(address)) {
      report({watch.victim, false, needs});
    }
  }
}

void Watches::on_adapter_read(uint32_t address, Actors needs) {
  for (size_t index = 0; watched_words_[address] != 0 && index < words_.size(); ++index) {
    const WordWatch& watch = words_[index];
    if (watch.address == address && is_seen_by(watch, kNone)) {
      report({watch.victim, false, needs});
    }
  }
}

// A try of a guard that the old value fails can be left out of the run, if that undoes all of the try.
void Watches::test_load(Node& node, bool guard_began_before, Actors needs) {
  for (const WordWatch& watch : words_) {
    if (watch.address == node.subject && is_seen_by(watch, node.thread)) {
      const Edge before = now_.graph.follow(node, watch.old);
      const bool left_out =
          before.fails && (!guard_began_before || before.to == now_.threads[node.thread].node);
      if (!left_out && !now_.graph.agree(before, now_.graph.follow(node, watch.value))) {
        report({watch.victim, false, needs});
      }
    }
  }
}

void Watches::test_event(EndId end, const EndEvent& event, Actors needs) {
  for (const EndWatch& watch : ends_) {
    if (watch.end == end && watch.forbidden.meets(event)) {
      report({watch.conflict.victim, watch.conflict.as_key, needs});
    }
  }
}

void Watches::on_delivery(uint32_t stream, Actors needs) {
  for (const auto& [watched, victim] : streams_) {
    if (watched == stream) {
      report({victim, false, needs});
    }
  }
}

void Watches::on_buffered_post(uint32_t thread, EndId end, Actors needs) {
  if (sends_unseen_[end] == 0) {
    report({now_.threads[thread].commit, false, needs});
  }
}

}  // namespace ringcheck::compiler
