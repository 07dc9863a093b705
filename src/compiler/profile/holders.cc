#include "compiler/profile/holders.h"

#include <xxhash.h>

#include <map>
#include <set>

#include "language/frontend.h"

namespace ringcheck::compiler {
namespace {

uint64_t chained(uint64_t hash, uint64_t value) { return XXH3_64bits_withSeed(&value, sizeof value, hash); }

void add_bits(Holder& holder, const std::vector<uint64_t>& mask) {
  for (uint32_t word = 0; word < mask.size(); ++word) {
    if (mask[word] != 0) holder.bits.push_back({word, mask[word]});
  }
}

std::vector<std::string> lines_where(const Program& program, std::span<const Thread> threads,
                                     const auto& matters) {
  std::set<std::pair<uint32_t, uint32_t>> places;
  for (const Thread& thread : threads) {
    for (const Instruction& at : thread.code) {
      if (at.where.line != 0 && matters(at)) places.emplace(at.where.file, at.where.line);
    }
  }
  std::vector<std::string> lines;
  lines.reserve(places.size());
  for (const auto& [file, line] : places)
    lines.push_back(file == 0 ? std::to_string(line) : file_and_line(program.variant, {file, line}));
  return lines;
}

// Whether it writes that array, or posts on that end.
bool fills(const Instruction& at, const Layout& layout, size_t component) {
  if (at.code != Code::kPost) return writes_word(at.code) && at.word.array == component;
  return (has_target(at.post.verb) && at.post.remote.array == component) ||
         (has_result(at.post.verb) && at.post.local.array == component) ||
         std::ranges::any_of(at.pick.ids,
                             [&](EndId end) { return layout.direction_component(end) == component; });
}

// Variables of one name, as in each call of a routine, are one holder. Temporaries go with the position.
void add_thread(const Plan& plan, const Layout& layout, uint32_t id, std::vector<Holder>& holders) {
  const Thread& thread = plan.program.threads[id];
  const ThreadLayout& own = layout.threads[id];
  std::vector<uint64_t> unclaimed = layout.components[layout.thread_component(id)].mask;
  const auto claim = [&](const Column& column, uint32_t size) {
    std::vector<uint64_t> mask(layout.words);
    column.mark(mask, 0, size - 1);
    for (size_t word = 0; word < mask.size(); ++word) unclaimed[word] &= ~mask[word];
    return mask;
  };
  std::map<std::string, Holder> by_name;
  add_bits(by_name[""], claim(own.position, 1));
  for (uint32_t variable = 0; variable < thread.variables.size(); ++variable) {
    const Variable& declared = thread.variables[variable];
    Holder& holder = by_name[declared.name];
    if (declared.size > 1) add_bits(holder, claim(own.arrays.at(variable), declared.size));
    if (own.scalar_of[variable] == kNone) continue;
    Holder::Scalar scalar{&own.position, &own.scalars[own.scalar_of[variable]]};
    claim(*scalar.column, 1);
    for (const Pc rest : own.rests) scalar.live.push_back(plan.liveness.live(id, rest, variable));
    holder.scalars.push_back(std::move(scalar));
  }
  for (auto& [name, holder] : by_name) {
    holder.kind = name.empty() ? "position" : "variable";
    holder.name = name.empty() ? thread.name : thread.name + "." + name;
    holder.lines = lines_where(plan.program, {&thread, 1}, [&](const Instruction& at) {
      return !name.empty() && at.variable != kNone && thread.variables[at.variable].name == name;
    });
    holders.push_back(std::move(holder));
  }
  add_bits(holders.emplace_back(Holder{"store buffer", thread.name}), unclaimed);
  holders.back().lines = lines_where(plan.program, {&thread, 1}, [&](const Instruction& at) {
    return buffers_store(plan.program, at.code);
  });
}

const char* kind_of_component(const Layout& layout, size_t component) {
  const size_t first_key = layout.stream_component(layout.streams.size());
  const size_t first_pool = first_key + layout.keys.size();
  if (component < layout.thread_component(0)) return "memory";
  if (component < layout.stream_component(0)) return "queues";
  if (component < first_key) return "stream";
  if (component < first_pool) return "key";
  return component < first_pool + layout.receives.size() ? "receives" : "fabric";
}

}  // namespace

uint64_t Holder::value(const uint64_t* state) const {
  uint64_t hash = 0;
  for (const Bits& part : bits) hash = chained(hash, state[part.word] & part.mask);
  for (const Scalar& scalar : scalars)
    hash = chained(hash, scalar.live[scalar.position->read(state)] ? scalar.column->read(state) : 0);
  return hash;
}

std::vector<Holder> holders_of(const Plan& plan, const Layout& layout) {
  std::vector<Holder> holders;
  for (size_t index = 0; index < layout.components.size(); ++index) {
    const Component& component = layout.components[index];
    if (index >= layout.thread_component(0) && index < layout.direction_component(0)) {
      add_thread(plan, layout, index - layout.thread_component(0), holders);
    } else {
      add_bits(holders.emplace_back(Holder{kind_of_component(layout, index), component.name}),
               component.mask);
      holders.back().lines = lines_where(plan.program, plan.program.threads,
                                         [&](const Instruction& at) { return fills(at, layout, index); });
    }
  }
  std::erase_if(holders, [](const Holder& holder) { return holder.bits.empty() && holder.scalars.empty(); });
  return holders;
}

}  // namespace ringcheck::compiler
