// A host's crash, and the words that survive it.
#include "compiler/code/crash_code.h"

#include "compiler/code/native_rule.h"
#include "language/crashes.h"
#include "language/signals.h"

namespace ringcheck::compiler {
namespace {

int64_t flush_bit_of(const Program& program, EndId end) {
  return program.queue_pair_of(end).flush_bits[end % 2];
}

Value may_crash(const Writing& at) {
  const Value is_down =
      restarts(at.program, at.actor) ? 0 : at.layout.memory[crash_mark_of(at.program, at.actor)].get(at.code);
  return at.layout.crashes.get(at.code) && !is_down;
}

// A thread that has yet to run is all zeros.
void lose_thread(const Writing& at, uint32_t thread) {
  const std::vector<uint64_t>& mask = at.layout.components[at.layout.thread_component(thread)].mask;
  for (int64_t word = 0; word < std::ssize(mask); ++word) {
    if (mask[word] != 0) {
      at.code.set_state_word(word, at.code.state_word(word) & static_cast<int64_t>(~mask[word]));
    }
  }
  const ThreadLayout& state = at.layout.threads[thread];
  state.position.set(at.code, state.position_of(pc_after_crash(at.program.threads[thread])));
}

// Gives the wake set.
int64_t lose_end(const Writing& at, EndId end) {
  const DirectionCode& sending = at.directions[end];
  see_doorbells(at.codegen, end);
  sending.leave_orphans();
  at.layout.directions[end].requests.truncate(at.code, 0);
  const int64_t wakes = fail_end(at.directions, end, kFlushed);
  sending.stop_failed_requests();
  sending.clear_completions();
  sending.end_loans();
  at.directions[peer_of(end)].lose_placement_queue();
  at.layout.directions[peer_of(end)].notices.truncate(at.code, 0);
  return wakes;
}

void lose_array(const Writing& at, uint32_t id) {
  const Array& array = at.program.arrays[id];
  at.code.for_range(0, array.size, [&](Value index) {
    const Value left = array.persistent ? at.layout.durable.at(id).values.get(at.code, index)
                                        : Value(array.is_crash_mark ? 1 : array.initial);
    at.layout.memory[id].set(at.code, index, left);
  });
  if (array.persistent) at.layout.durable.at(id).writers.truncate(at.code, 0);
}

void blank_durable_words(const Writing& at) {
  for (const auto& entry : at.layout.durable) {
    const Array& array = at.program.arrays[entry.first];
    at.code.for_range(0, array.size,
                      [&](Value index) { entry.second.values.set(at.code, index, array.initial); });
    entry.second.writers.truncate(at.code, 0);
  }
}

void fire_crash(const Writing& at, Value /*choice*/) {
  const Program& program = at.program;
  const uint32_t host = at.actor;
  int64_t wakes = 0;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    if (program.threads[thread].host != host) continue;
    lose_thread(at, thread);
    wakes |= at.codegen.wake_thread(thread);
  }
  for (const EndId end : ends_of_host(program, host)) wakes |= lose_end(at, end);
  for (uint32_t pool = 0; pool < program.pools.size(); ++pool) {
    if (program.pools[pool].host == host) at.layout.receives[pool].set(at.code, 0);
  }
  for (const auto& [end, device] : at.layout.devices) {
    if (program.host_of(end) == host) device.queue.truncate(at.code, 0);
  }
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    if (program.arrays[array].host == host) lose_array(at, array);
  }
  for (uint32_t id = 0; const SignalPlace& signal : signals_of(program)) {
    if (signal.host == host) at.layout.signals[id].set(at.code, 0);
    ++id;
  }
  at.codegen.spend(kCrashes);
  at.code.when(at.layout.crashes.get(at.code) == 0, [&] { blank_durable_words(at); });
  at.code.leave(wakes);
}

AddressSpace persistent_words_of(const Site& at) {
  AddressSpace words;
  for (const uint32_t array : persistent_arrays_of(at.program, at.actor)) words.add(at.program, array);
  return words;
}

Offered offers_write_back(const Site& at) {
  const int64_t words = persistent_words_of(at).size();
  return only_if(words > 0, words > 1);
}

void fire_write_back(const Writing& at, Value choice) {
  const AddressSpace words = persistent_words_of(at);
  at.code.leave_if(choice >= words.size(), kNoMoreChoices);
  at.codegen.for_word(words, choice, [&](uint32_t array, Value index) {
    const DurableLayout& durable = at.layout.durable.at(array);
    at.code.leave_if(durable.values.get(at.code, index) == at.layout.memory[array].get(at.code, index) &&
                         durable.writers.get(at.code, index) == 0,
                     kTryNextChoice);
    write_back(at.codegen, array, index);
  });
}

constexpr auto kCrashTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kCrash,
     .exists = [](const Site& at) { return only_if(can_crash(at.program, at.actor)); },
     .may_be_enabled = may_crash,
     .fire = fire_crash},
    {.kind = ActionKind::kWriteBack,
     .exists = offers_write_back,
     .may_be_enabled = [](const Writing& at) { return at.layout.crashes.get(at.code); },
     .fire = fire_write_back},
});

}  // namespace

void note_unflushed(const Codegen& codegen, EndId requester, uint32_t array, Value index) {
  const int64_t own = flush_bit_of(codegen.program, requester);
  if (own == 0 || !codegen.program.arrays[array].persistent) return;
  Emitter& code = codegen.code;
  const Column& writers = codegen.layout.durable.at(array).writers;
  code.when(codegen.layout.crashes.get(code),
            [&] { writers.set(code, index, writers.get(code, index) | own); });
}

void disown_unflushed(const Codegen& codegen, EndId requester) {
  const Program& program = codegen.program;
  const int64_t own = flush_bit_of(program, requester);
  if (own == 0) return;
  Emitter& code = codegen.code;
  for (const uint32_t id : persistent_arrays_of(program, program.host_of(peer_of(requester)))) {
    const Column& writers = codegen.layout.durable.at(id).writers;
    code.for_range(0, program.arrays[id].size,
                   [&](Value index) { writers.set(code, index, writers.get(code, index) & ~own); });
  }
}

void flush_to_media(const Codegen& codegen, EndId requester, Value entry) {
  const Program& program = codegen.program;
  const int64_t own = flush_bit_of(program, requester);
  if (own == 0) return;
  Emitter& code = codegen.code;
  const Queue& requests = codegen.layout.directions[requester].requests;
  const Value first = requests.get(code, entry, Part::kExpected);
  const Value words = requests.get(code, entry, Part::kPlaces);
  for (const uint32_t id : persistent_arrays_of(program, program.host_of(peer_of(requester)))) {
    const Array& array = program.arrays[id];
    code.for_range(0, array.size, [&](Value index) {
      const Value is_own = (codegen.layout.durable.at(id).writers.get(code, index) & own) != 0;
      code.when(is_own && below(index + array.first - first, words), [&] { write_back(codegen, id, index); });
    });
  }
}

void write_back(const Codegen& codegen, uint32_t array, Value index) {
  if (!codegen.program.arrays[array].persistent) return;
  Emitter& code = codegen.code;
  const DurableLayout& durable = codegen.layout.durable.at(array);
  code.when(codegen.layout.crashes.get(code), [&] {
    durable.values.set(code, index, codegen.layout.memory[array].get(code, index));
    durable.writers.set(code, index, 0);
  });
}

constinit const std::span<const NativeRule> kCrashRules = kCrashTable;

}  // namespace ringcheck::compiler
