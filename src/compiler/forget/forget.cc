#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

void forget_variables(const Forgetting& forgetting, uint32_t thread) {
  const Layout& layout = forgetting.codegen.layout;
  const ThreadLayout& state = layout.threads[thread];
  std::map<const Prospect*, std::vector<uint64_t>> masks;
  for (const Prospect& prospect : forgetting.codegen.plan.dead().threads[thread].all) {
    std::vector<uint64_t>& mask = masks.try_emplace(&prospect, layout.words).first->second;
    for (const auto& [variable, element] : prospect.dead_variables) {
      if (state.arrays.contains(variable)) {
        state.arrays.at(variable).mark(mask, element, element);
      } else if (state.scalar_of[variable] != kNone) {
        state.scalars[state.scalar_of[variable]].mark(mask, 0, 0);
      }
    }
  }
  for (size_t word = 0; word < layout.words; ++word) {
    if (const Value dead =
            forgetting.prospects.of(thread, [&](const Prospect& each) { return masks[&each][word]; });
        !dead.is(0)) {
      forgetting.code.set_state_word(word, forgetting.code.state_word(word) & ~dead);
    }
  }
}

void blank_id_if(Emitter& code, const Queue& queue, Value index, Value dead) {
  queue.set(code, index, Part::kId, select(dead, queue.low(Part::kId), queue.get(code, index, Part::kId)));
}

// Any request can end in an error, so its id is dead only if those of errors are.
void forget_ids(const Forgetting& forgetting, EndId end) {
  Emitter& code = forgetting.code;
  const DirectionLayout& state = forgetting.codegen.layout.directions[end];
  const std::set<Ending>& dead = forgetting.codegen.plan.dead().ends[end].ids;
  const bool is_srd = forgetting.codegen.program.queue_pair_of(end).is_srd();
  const bool of_ok = dead.contains(Ending::kOk);
  const bool of_refused = is_srd && dead.contains(Ending::kRefused);
  const bool of_errors = dead.contains(Ending::kError);
  if (state.requests.range(Part::kId).bits() == 0 || !(of_ok || of_refused || of_errors)) {
    return;
  }
  const Value completions = state.completions.size(code);
  const Value first_error = completions - state.failures.get(code);
  code.for_range(of_ok || is_srd ? 0 : first_error, of_errors ? completions : first_error, [&](Value index) {
    const Value status = state.completions.get(code, index, Part::kKind);
    blank_id_if(
        code, state.completions, index,
        index >= first_error || select(status == kRnrExceeded, of_refused, select(status, of_errors, of_ok)));
  });
  if (of_errors && !is_srd && (of_ok || state.requests.range(Part::kSignaled).low == 0)) {
    code.for_range(0, state.requests.size(code), [&](Value index) {
      blank_id_if(code, state.requests, index, of_ok || !state.requests.get(code, index, Part::kSignaled));
    });
  }
  code.when(of_errors ? forgetting.directions[end].has_failed_requests() : 0, [&] {
    const DirectionCode& direction = forgetting.directions[end];
    code.for_range(is_srd && !(of_ok && of_refused) ? direction.sending() : direction.served(),
                   state.requests.size(code),
                   [&](Value index) { blank_id_if(code, state.requests, index, 1); });
  });
  if (of_errors && is_srd) {
    const DirectionCode& direction = forgetting.directions[end];
    const Cell request = code.cell(0);
    code.for_range(0, direction.pieces(), [&](Value index) {
      const auto is = [&](PieceStage stage) {
        return state.pieces.get(code, index, Part::kKind) == static_cast<int64_t>(stage);
      };
      const Value last = state.pieces.get(code, index, Part::kLast) && direction.is_owned(index);
      blank_id_if(code, state.requests, request.get(),
                  last && select(is(PieceStage::kNotice), of_ok && of_refused,
                                 select(is(PieceStage::kRefused), of_refused, of_ok)));
      request.set(request.get() + last);
    });
  }
}

void forget_queues(const Forgetting& forgetting, EndId end) {
  Emitter& code = forgetting.code;
  const DirectionCode& direction = forgetting.directions[end];
  const DeadRules& rules = forgetting.codegen.plan.dead().ends[end];
  code.when(rules.completions && (fails_alone(forgetting.codegen.program, end) || direction.error()), [&] {
    code.when(!forgetting.prospects.may_use(end, Use::kSendQueue), [&] {
      if (forgetting.codegen.plan.directions[end].late_errors) {
        if (!forgetting.codegen.plan.directions[end].acknowledgements_act) {
          direction.fail_served_requests();
        }
        code.repeat_while([&] { return direction.has_failed_requests() && direction.oldest_is_spent(); },
                          [&] { direction.complete_in_error(); });
      }
      direction.clear_completions();
    });
  });
  code.when(rules.notices && direction.responder_error(), [&] {
    code.when(!forgetting.prospects.may_use(peer_of(end), Use::kNotices), [&] {
      const Queue& notices = forgetting.codegen.layout.directions[end].notices;
      notices.truncate(code, 0);
      code.for_range(0, direction.delayed(), [&](Value /*index*/) { notices.push(code, {}); });
    });
  });
  forget_ids(forgetting, end);
  const DirectionLayout& state = forgetting.codegen.layout.directions[end];
  const bool has_ids = rules.completions && state.requests.range(Part::kId).bits() != 0;
  code.when(has_ids && !forgetting.prospects.may_use(end, Use::kSendQueue), [&] {
    for (const Queue* queue : {&state.requests, &state.completions}) {
      code.for_range(0, queue->size(code), [&](Value index) { blank_id_if(code, *queue, index, 1); });
    }
  });
}

}  // namespace

void define_forget(const Codegen& codegen, const std::vector<DirectionCode>& directions) {
  codegen.code.define("forget", [&] {
    codegen.code.note(kSpillNote, 0);
    const Forgetting forgetting{codegen, codegen.code, directions, ProspectCode(codegen)};
    forget_values(forgetting);
    forget_packets(forgetting);
    for (EndId end = 0; end < directions.size(); ++end) {
      forget_queues(forgetting, end);
    }
    forget_leftovers(forgetting);
    for (EndId end = 0; end < directions.size(); ++end) {
      if (codegen.plan.dead().ends[end].placement_order) {
        sort_placement(codegen, end);
      }
      if (codegen.plan.dead().ends[end].datagram_order) {
        sort_datagrams(codegen, end);
      }
    }
    forget_faults(forgetting);
    forget_words(forgetting);
    for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
      forget_variables(forgetting, thread);
    }
    codegen.code.leave(select(codegen.code.noted(kSpillNote), kSpilled, kTaken));
  });
}

}  // namespace ringcheck::compiler
