#include "compiler/code/adapter_memory.h"

#include "compiler/code/memory_code.h"
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {

AdapterMemory::AdapterMemory(const Codegen& codegen, EndId end)
    : codegen_(codegen), code_(codegen.code), end_(end) {
  if (const auto found = codegen.layout.devices.find(first_end_of_adapter(codegen.program, end));
      found != codegen.layout.devices.end()) {
    device_ = &found->second;
  }
}

Value AdapterMemory::read(const AddressSpace& space, Value address) const {
  const Cell value = code_.cell();
  codegen_.for_word(space, address, [&](uint32_t array, Value index) {
    value.set(codegen_.layout.memory[array].get(code_, index));
    if (device_ != nullptr && device_->words.has(array)) {
      const Queue& queue = device_->queue;
      code_.for_range(0, queue.size(code_), [&](Value entry) {
        const Value matches = queue.get(code_, entry, Part::kAddress) == index + device_->words.base(array);
        value.set(select(matches, queue.get(code_, entry, Part::kValue), value.get()));
      });
    }
  });
  return value.get();
}

void AdapterMemory::write(uint32_t array, Value index, Value value, Value strict) const {
  if (!codegen_.program.arrays[array].device) {
    return write_word(codegen_, array, index, value);
  }
  const Queue& queue = device_->queue;
  code_.when(queue.size(code_) == queue.capacity(), [&] {
    code_.reach(Points::kStoresFull);
    remove(0);
  });
  const bool relaxed = codegen_.program.queue_pair_of(end_).placement == Placement::kAny;
  queue.push(code_, {{Part::kAddress, index + device_->words.base(array)},
                     {Part::kValue, value},
                     {Part::kStrict, relaxed ? 0 : 1}});
  code_.when(strict, [&] {
    code_.for_range(0, queue.size(code_), [&](Value entry) { queue.set(code_, entry, Part::kStrict, 1); });
  });
}

// The length of the shortest start of the queue that has all of its first `size` words that a read waits for.
Value AdapterMemory::awaited(Value size) const {
  const Cell length = code_.cell(0);
  code_.for_range(0, size, [&](Value entry) {
    length.set(select(device_->queue.get(code_, entry, Part::kStrict), entry + 1, length.get()));
  });
  return length.get();
}

void AdapterMemory::note_queue(Value index) const {
  const DirectionLayout& reader = codegen_.layout.directions[peer_of(end_)];
  if (device_ == nullptr || !codegen_.plan.directions[peer_of(end_)].reads_device) {
    return;
  }
  code_.when(reader.due_kinds.is(reader.requests.get(code_, index, Part::kKind), Due::kSample), [&] {
    codegen_.for_word(
        reader.sampled, reader.requests.get(code_, index, Part::kAddress), [&](uint32_t array, Value) {
          if (codegen_.program.arrays[array].device) {
            reader.requests.set(code_, index, Part::kDeviceAhead, awaited(device_->queue.size(code_)));
          }
        });
  });
}

void AdapterMemory::remove(Value index) const {
  const Queue& queue = device_->queue;
  codegen_.for_word(device_->words, queue.get(code_, index, Part::kAddress), [&](uint32_t array, Value word) {
    write_word(codegen_, array, word, queue.get(code_, index, Part::kValue));
  });
  queue.remove(code_, index);
  for (EndId end = 0; end < codegen_.program.ends(); ++end) {
    if (codegen_.plan.directions[end].reads_device && same_adapter(codegen_.program, peer_of(end), end_)) {
      const Queue& requests = codegen_.layout.directions[end].requests;
      code_.for_range(0, requests.size(code_), [&](Value request) {
        const Value ahead = requests.get(code_, request, Part::kDeviceAhead);
        requests.set(code_, request, Part::kDeviceAhead, awaited(ahead - (index < ahead)));
      });
    }
  }
}

void AdapterMemory::drain(Value index) const {
  const Queue& queue = device_->queue;
  code_.leave_if(index >= queue.size(code_), kNoMoreChoices);
  code_.for_range(0, index, [&](Value older) {
    code_.leave_if(queue.get(code_, older, Part::kAddress) == queue.get(code_, index, Part::kAddress),
                   kTryNextChoice);
  });
  remove(index);
}

// The rules.

namespace {

constexpr auto kDeviceTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kDrain,
     .exists = [](const Site& at) { return only_if(at.layout.devices.contains(at.actor), true); },
     .may_be_enabled =
         [](const Writing& at) {
           return at.layout.devices.at(at.actor).queue.size(at.code) > at.action.choice;
         },
     .fire = [](const Writing& at, Value choice) { AdapterMemory(at.codegen, at.actor).drain(choice); },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kDeviceRules = kDeviceTable;

}  // namespace ringcheck::compiler
