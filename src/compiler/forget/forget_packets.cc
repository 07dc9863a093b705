// What is left in flight on a queue pair that has failed.
#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

class PacketForgetter {
 public:
  PacketForgetter(const Forgetting& forgetting, EndId end)
      : forgetting_(forgetting),
        codegen_(forgetting.codegen),
        code_(forgetting.code),
        end_(end),
        rules_(codegen_.plan.dead().ends[end]),
        direction_(forgetting.directions[end]),
        state_(codegen_.layout.directions[end]),
        peer_(codegen_.layout.directions[peer_of(end)]) {}

  void write_for_requests() const {
    code_.when(rules_.requests && direction_.responder_error() && direction_.has_requests(),
               [&] { forget_requests(); });
  }

  void write() const {
    if (rules_.pieces) {
      const Cell first = code_.cell(0);
      code_.repeat_while([&] { return first.get() < direction_.pieces(); },
                         [&] { first.set(forget_pieces(first.get())); });
      state_.vanished.set(code_, state_.vanished.get(code_) && direction_.pieces() != 0);
    }
    code_.when(rules_.fresh_reset && (direction_.responder_error() || peer_.rejoining.get(code_)), [&] {
      code_.when(direction_.responder_error(), [&] { state_.stale.truncate(code_, 0); });
      code_.when(!state_.rejoining.get(code_), [&] { direction_.drop_packets(); });
    });
    code_.when((rules_.late_probes || rules_.old_keys) && direction_.error() && direction_.has_packets() &&
                   !direction_.sending(),
               [&] { forget_late_packets(); });
    if (rules_.unread_words) {
      forget_unread_words();
    }
    code_.when(rules_.peer_error && direction_.error() && !direction_.responder_error(), [&] {
      code_.when(!direction_.has_packets() && !direction_.pieces() && peer_is_abandoned(), [&] {
        Column::set_all(code_, {{&peer_.error, 1}, {&peer_.timed_out, 0}});
        direction_.forget_orphans();
        direction_.flush_receives();
      });
    });
  }

  void write_for_service() const {
    const Value sends =
        direction_.has_packets() || direction_.pieces() || direction_.unexecuted() || direction_.orphans();
    code_.when(
        peer_.serving.get(code_) && (direction_.error() || !codegen_.plan.directions[end_].used) && !sends,
        [&] { peer_.serving.set(code_, rules_.service ? 0 : !peer_is_abandoned()); });
  }

 private:
  void forget_unread_words() const {
    code_.repeat_while([&] { return direction_.placing() && direction_.is_unread_word(0); },
                       [&] { DirectionCode(codegen_, end_).remove_item(0); });
    code_.when(
        rules_.late_unread_words && direction_.error() && direction_.has_packets() && !direction_.sending(),
        [&] {
          const Cell all = code_.cell(1);
          code_.for_range(direction_.placing(), state_.items.size(code_),
                          [&](Value index) { all.set(all.get() && direction_.is_unread_word(index)); });
          code_.when(all.get(), [&] { direction_.drop_packets(); });
        });
  }

  // They can only get completions. If nothing could tell which, they time out.
  void forget_requests() const {
    const Value shows = (codegen_.plan.directions[end_].shows_time_outs && !direction_.has_failed()) ||
                        forgetting_.prospects.may_use(end_, Use::kSendQueue);
    code_.when(!shows, [&] {
      state_.requests.truncate(code_, 0);
      state_.pieces.truncate(code_, 0);
    });
  }

  // Whether nothing could tell if the responder went into error.
  Value peer_is_abandoned() const {
    const DirectionCode& peer = forgetting_.directions[peer_of(end_)];
    return rules_.peer_error && !peer.has_requests() && !peer.late_pieces() && !peer.buffered_places() &&
           !direction_.unexecuted() && !forgetting_.prospects.may_use(peer_of(end_), Use::kAnything);
  }

  Value has_old_key(Value index) const {
    Value old = 0;
    for (int64_t region = 0; rules_.old_keys && region < state_.items.range(Part::kRegion).high; ++region) {
      old = old ||
            (codegen_.plan.dead().keys_rise[region] && direction_.item(index, Part::kRegion) == region + 1 &&
             direction_.item(index, Part::kKey) < codegen_.layout.keys[region].get(code_));
    }
    return old && !direction_.item_is(index, Item::kNotice);
  }

  // The first packet with an old key can only be denied. Of those behind it, only words that overtake can
  // arrive.
  void forget_late_packets() const {
    const Queue& items = state_.items;
    const Cell at = code_.cell(direction_.placing());
    const Cell blocked = code_.cell(0);
    const auto keep = [&](Value index, Value old) {
      code_.when(old, [&] {
        Queue::Entry blank = {{Part::kLast, 1}};
        for (const Part part : {Part::kKind, Part::kRegion, Part::kKey}) {
          blank.emplace_back(part, direction_.item(index, part));
        }
        items.replace(code_, index, blank);
        blocked.set(1);
      });
      code_.when(blocked.get(), [&] { items.set(code_, index, Part::kLast, 1); });
      at.set(index + 1);
    };
    code_.repeat_while([&] { return at.get() < items.size(code_); },
                       [&] {
                         const Value index = at.get();
                         const Value old = has_old_key(index);
                         const Value is_probe = rules_.late_probes &&
                                                direction_.item_is(index, Item::kProbe) &&
                                                !direction_.item(index, Part::kRegion);
                         const Value overtakes = codegen_.plan.directions[end_].word_places != 0 &&
                                                 direction_.item_is(index, Item::kWord) && !old;
                         code_.when(
                             is_probe || (blocked.get() && !overtakes), [&] { items.remove(code_, index); },
                             [&] { keep(index, old); });
                       });
    code_.when(rules_.old_keys && blocked.get() && items.size(code_) == direction_.placing() + 1,
               [&] { code_.when(peer_is_abandoned(), [&] { direction_.drop_packets(); }); });
  }

  Value stage_bit(Value index) const { return Value(1) << state_.pieces.get(code_, index, Part::kKind); }
  static Value has(Value stage_bits, std::initializer_list<PieceStage> any_of) {
    int64_t mask = 0;
    for (const PieceStage stage : any_of) {
      mask |= int64_t{1} << static_cast<int>(stage);
    }
    return (stage_bits & mask) != 0;
  }

  // Of the request that begins there. Gives where the next one then begins.
  Value forget_pieces(Value first) const {
    using enum PieceStage;
    const Queue& pieces = state_.pieces;
    const Cell end = code_.cell(first);
    const Cell all = code_.cell(0);
    code_.repeat_while(
        [&] {
          const Value index = end.get();
          all.set(all.get() | stage_bit(index));
          end.set(index + 1);
          return !pieces.get(code_, index, Part::kLast);
        },
        [] {});
    const Value stages = all.get();
    const Value serves = !direction_.responder_error();
    const Value repeats =
        serves && codegen_.layout.loss.get(code_) && !codegen_.program.queue_pair_of(end_).reliable;
    const Value arrives = has(stages, {kWord}) || (has(stages, {kNotice}) && !has(stages, {kUnfetched}));
    const Value never_ends = !serves && has(stages, {kWord, kNotice});
    const auto blank = [&](Value index) {
      const Value stage = stage_bit(index);
      code_.when(
          select(never_ends, has(stage, {kWord, kArrived, kNotice}), has(stage, {kArrived}) && !repeats),
          [&] {
            const Value keeps_address = !never_ends && has(stages, {kNotice});
            pieces.replace(
                code_, index,
                {{Part::kKind,
                  select(never_ends, static_cast<int64_t>(kWord), static_cast<int64_t>(kArrived))},
                 {Part::kLast, pieces.get(code_, index, Part::kLast)},
                 {Part::kAddress, select(keeps_address, pieces.get(code_, index, Part::kAddress), 0)}});
          });
    };
    code_.when(
        direction_.error() && !direction_.sending() &&
            !(serves && (arrives || (repeats && has(stages, {kArrived})))),
        [&] {
          code_.for_range(first, end.get(), [&](Value /*index*/) { pieces.remove(code_, first); });
          end.set(first);
        },
        [&] { code_.for_range(first, end.get(), blank); });
    return end.get();
  }

  const Forgetting& forgetting_;
  const Codegen& codegen_;
  Emitter& code_;
  EndId end_;
  const DeadRules& rules_;
  const DirectionCode& direction_;
  const DirectionLayout& state_;
  const DirectionLayout& peer_;
};

}  // namespace

// An end is abandoned only once its requests have gone, so those go first. That can end what it sends.
void forget_packets(const Forgetting& forgetting) {
  for (EndId end = 0; end < forgetting.directions.size(); ++end) {
    PacketForgetter(forgetting, end).write_for_requests();
  }
  for (EndId end = 0; end < forgetting.directions.size(); ++end) {
    PacketForgetter(forgetting, end).write();
  }
  for (EndId end = 0; end < forgetting.directions.size(); ++end) {
    PacketForgetter(forgetting, end).write_for_service();
  }
}

}  // namespace ringcheck::compiler
