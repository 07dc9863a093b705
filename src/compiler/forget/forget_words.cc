// Words that nothing will read before they are written again. A set of words is the mask of their bits in a
// state.
#include <algorithm>

#include "compiler/forget/forget.h"

namespace ringcheck::compiler {
namespace {

class WordForgetter {
 public:
  explicit WordForgetter(const Forgetting& forgetting)
      : forgetting_(forgetting),
        code_(forgetting.code),
        plan_(forgetting.codegen.plan),
        program_(plan_.program),
        layout_(forgetting.codegen.layout) {
    for (uint32_t array = 0; array < program_.arrays.size(); ++array) {
      for (uint32_t element = 0; plan_.dead().arrays[array] && element < program_.arrays[array].size;
           ++element) {
        add_word(array, element);
      }
    }
  }

  void write() const {
    const Set live = empty_set();
    for (uint32_t thread = 0; !all_.empty() && thread < program_.threads.size(); ++thread) {
      for (const auto& [word, mask] : read_by(thread)) {
        live.at(word).set(live.at(word).get() | mask.get());
      }
    }
    for (EndId end = 0; end < program_.ends(); ++end) {
      add_unfetched(end, live);
    }
    for (const auto& [word, mask] : live) {
      code_.set_state_word(word, code_.state_word(word) & (mask.get() | ~all_.at(word)));
    }
  }

 private:
  using Set = std::map<size_t, Cell>;  // By word of the state.

  // One that some thread may always load, and never stores to, is never dead.
  void add_word(uint32_t array, uint32_t element) {
    const uint32_t address = program_.arrays[array].first + element;
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
      if (!plan_.usage.arrays[array].storers.contains(thread) &&
          std::ranges::all_of(plan_.dead().threads[thread].all,
                              [&](const Prospect& prospect) { return prospect.words.contains(address); })) {
        return;
      }
    }
    std::vector<uint64_t> mask(layout_.words);
    layout_.memory[array].mark(mask, element, element);
    if (const auto found = std::ranges::find_if(mask, std::identity()); found != mask.end()) {
      places_[address] = {found - mask.begin(), *found};
      all_[found - mask.begin()] |= *found;
    }
  }

  uint64_t mask_of(uint32_t address, size_t word) const {
    const auto found = places_.find(address);
    return found != places_.end() && found->second.first == word ? found->second.second : 0;
  }

  Set empty_set() const {
    Set set;
    for (const auto& [word, mask] : all_) {
      set.emplace(word, code_.cell(0));
    }
    return set;
  }

  bool names_any(const AddressSpace& space) const {
    return std::ranges::any_of(space.arrays(), [&](uint32_t id) {
      const auto next = places_.lower_bound(program_.arrays[id].first);
      return next != places_.end() && next->first < program_.arrays[id].first + program_.arrays[id].size;
    });
  }

  // Puts so many words from an address of the space in the set, or takes them out.
  void change(const Set& set, bool adds, const AddressSpace& space, Value first, uint32_t words = 1) const {
    for (const auto& [word, cell] : set) {
      std::vector<uint64_t> masks;
      for (const uint32_t id : space.arrays()) {
        for (uint32_t element = 0; element < program_.arrays[id].size; ++element) {
          masks.push_back(0);
          for (uint32_t offset = 0; offset < words; ++offset) {
            masks.back() |= mask_of(program_.arrays[id].first + element + offset, word);
          }
        }
      }
      if (std::ranges::any_of(masks, std::identity())) {
        const Value mask = code_.table(masks, first);
        cell.set(adds ? cell.get() | mask : cell.get() & ~mask);
      }
    }
  }

  // Those to which the end's last request has written its result, if it may yet give `OK`.
  void add_landed(uint32_t thread, EndId end, const Set& live) const {
    const DirectionCode& direction = forgetting_.directions[end];
    const DirectionLayout& state = layout_.directions[end];
    const Set landed = empty_set();
    bool awaits = false;
    for (const auto& [word, cell] : landed) {
      const Value mask = forgetting_.prospects.of(thread, [&, word = word](const Prospect& prospect) {
        uint64_t bits = 0;
        for (const auto& [other, address] : prospect.awaited) {
          bits |= other == end ? mask_of(address, word) : 0;
        }
        return bits;
      });
      awaits = awaits || !mask.is(0);
      cell.set(mask);
    }
    if (!awaits) {
      return;
    }
    const Value succeeded = state.completions.size(code_) > state.failures.get(code_);
    code_.for_range(0, select(succeeded, 0, state.requests.size(code_)), [&](Value index) {
      Value will_write = 0;
      for (const Due due : {Due::kSample, Due::kResult, Due::kExecute}) {
        will_write = will_write || state.due_kinds.is(state.requests.get(code_, index, Part::kKind), due);
      }
      code_.when(will_write, [&] {
        change(landed, false, state.results, state.requests.get(code_, index, Part::kLocal));
      });
    });
    const Value is_served = direction.served() != 0 && direction.served() == state.requests.size(code_);
    const Value may_succeed =
        succeeded || ((direction.has_requests() || is_served) && !direction.buffered_places());
    for (const auto& [word, cell] : live) {
      cell.set(cell.get() | select(may_succeed, landed.at(word).get(), 0));
    }
  }

  // Of the posts in a store buffer that wait for just so many stores.
  void add_buffered_sources(uint32_t thread, Value stores, const Set& live) const {
    const PostBufferLayout& buffered = layout_.threads[thread].buffered;
    int64_t site = 0;
    for (const Pc pc : plan_.buffered_posts[thread]) {
      const Instruction& at = program_.threads[thread].code[pc];
      const int64_t kind = site++;
      AddressSpace space;
      if (has_source(at.post.verb)) {
        space.add(program_, at.post.local.array);
      }
      const auto saved = saved_operands(program_, at);
      const size_t slot =
          std::ranges::find(saved, &at.post.local.index, [](auto& each) { return each.first; }) -
          saved.begin();
      code_.for_range(0, names_any(space) ? buffered.posts.size(code_) : 0, [&](Value index) {
        const auto is = [&](Part part, Value value) {
          return buffered.posts.get(code_, index, part) == value;
        };
        code_.when(is(Part::kKind, kind) && is(Part::kAhead, stores), [&] {
          change(
              live, true, space,
              slot == saved.size() ? 0 : buffered.operands[slot].get(code_, index) + saved[slot].second.low,
              at.post.words);
        });
      });
    }
  }

  // What is in a store buffer comes before all that its thread has yet to do.
  Set read_by(uint32_t thread) const {
    const ThreadLayout& state = layout_.threads[thread];
    Set live = empty_set();
    for (const auto& [word, cell] : live) {
      cell.set(forgetting_.prospects.of(thread, [&, word = word](const Prospect& prospect) {
        uint64_t bits = 0;
        for (const uint32_t address : prospect.words) {
          bits |= mask_of(address, word);
        }
        return bits;
      }));
    }
    for (EndId end = 0; end < program_.ends(); ++end) {
      if (plan_.usage.ends[end].uses.contains(thread) && names_any(layout_.directions[end].results)) {
        add_landed(thread, end, live);
      }
    }
    const Value stores =
        names_any(state.stored) || !plan_.buffered_posts[thread].empty() ? state.stores.size(code_) : 0;
    code_.for_range(0, stores, [&](Value from_back) {
      add_buffered_sources(thread, stores - from_back, live);
      change(live, false, state.stored, state.stores.get(code_, stores - from_back - 1, Part::kAddress));
    });
    return live;
  }

  void add_unfetched(EndId end, const Set& live) const {
    const DirectionCode& direction = forgetting_.directions[end];
    const DirectionLayout& state = layout_.directions[end];
    if (names_any(state.sources)) {
      code_.for_range(direction.placing(), state.items.size(code_), [&](Value index) {
        code_.when(direction.item_is(index, Item::kSource),
                   [&] { change(live, true, state.sources, direction.source_of(index)); });
      });
    }
  }

  const Forgetting& forgetting_;
  Emitter& code_;
  const Plan& plan_;
  const Program& program_;
  const Layout& layout_;
  std::map<uint32_t, std::pair<size_t, uint64_t>>
      places_;                     // For each address that can be dead: its word and bits.
  std::map<size_t, int64_t> all_;  // The set of those.
};

}  // namespace

void forget_words(const Forgetting& forgetting) { WordForgetter(forgetting).write(); }

}  // namespace ringcheck::compiler
