#include "compiler/pull/gated_commits.h"

#include <set>

#include "compiler/pull/pull_table.h"
#include "language/flow_graph.h"
#include "merge/buffered_posts.h"

namespace ringcheck::compiler {
namespace {

bool names_array(const Instruction& at, uint32_t array) {
  return is_undeclared(at.code) || at.word.array == array || at.post.remote.array == array ||
         at.post.local.array == array;
}

// Without a post in the buffer, commits are pulled and so cost no states. Marks must see each store in a
// buffer, and a crash can lose it there.
bool may_commit_at_once(const Plan& plan, uint32_t thread) {
  const Program& program = plan.program;
  return plan.reductions.applies(Reduction::kGatedCommits) &&
         plan.reductions.applies(Reduction::kFollowingSteps, thread) &&
         !plan.reductions.applies(Reduction::kMarks) && program.cpu == Cpu::kTso && program.crashes == 0 &&
         !plan.buffered_posts[thread].empty() && buffered_posts_only_enable(plan, thread) &&
         !buffered_calls_tell(program, thread);
}

}  // namespace

GatedCommits::User GatedCommits::describe_user(const PullTable& table, uint32_t storer, uint32_t user,
                                               uint32_t array) {
  const Thread& thread = table.program.threads[user];
  const auto is_gate = [&](EndId end) {
    return !has_other(table.plan.usage.ends[peer_of(end)].posters(), storer);
  };
  std::set<std::vector<EndId>> picks = {{}};
  for (const Instruction& at : thread.code) {
    if (at.code == Code::kRecv && std::ranges::all_of(at.pick.ids, is_gate)) picks.insert(at.pick.ids);
  }
  User described{table.layout.threads[user].position, {}};
  for (const std::vector<EndId>& ends : picks) {
    Gate& gate = described.gates.emplace_back();
    for (const EndId end : ends) {
      const DirectionLayout& arriving = table.layout.directions[peer_of(end)];
      for (const Column* column : arriving.under_way()) gate.opens.add(column->bit_field());
      gate.opens.add(arriving.notices.size_field());
    }
    const std::vector<bool> leads_to_use = goal_follows(
        thread, [&](const Instruction& at) { return names_array(at, array); },
        [&](const Instruction& at) { return at.code != Code::kRecv || at.pick.ids != ends; });
    for (const Pc pc : table.layout.threads[user].rests) {
      gate.keeps_off.push_back(leads_to_use[pc] || names_array(thread.code[pc], array) ? 0 : 1);
    }
  }
  return described;
}

std::optional<GatedCommits::Uses> GatedCommits::find_uses(const PullTable& table, uint32_t storer,
                                                          uint32_t array) {
  const Program& program = table.program;
  if (table.is_watched[array] != 0 || program.arrays[array].device) return std::nullopt;
  Uses uses;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    bool is_user = false;
    for (const Instruction& at : program.threads[thread].code) {
      if (!names_array(at, array)) continue;
      is_user = thread != storer;
      for (const EndId end : at.code == Code::kPost ? at.pick.ids : std::vector<EndId>()) {
        for (const Column* column : table.layout.directions[end].activity())
          uses.under_way.add(column->bit_field());
      }
    }
    if (is_user) {
      uses.under_way.add(table.layout.threads[thread].stores.size_field());
      uses.users.push_back(describe_user(table, storer, thread, array));
    }
  }
  return uses;
}

GatedCommits::GatedCommits(const PullTable& table) {
  for (const uint32_t thread : table.storers) {
    if (!may_commit_at_once(table.plan, thread)) continue;
    const ThreadLayout& layout = table.layout.threads[thread];
    Storer storer{thread, &layout.stores, {}, {}};
    for (const uint32_t array : layout.stored.arrays()) {
      storer.array_of.insert(storer.array_of.end(), table.program.arrays[array].size, storer.arrays.size());
      storer.arrays.push_back(find_uses(table, thread, array));
    }
    storers_.push_back(std::move(storer));
  }
}

bool GatedCommits::Storer::commit_follows(const uint64_t* state) const {
  if (stores->read_size(state) == 0) return false;
  const std::optional<Uses>& uses = arrays[array_of[stores->read(state, 0, Part::kAddress)]];
  return uses && !uses->under_way.any_in(state) && std::ranges::all_of(uses->users, [&](const User& user) {
           const uint64_t position = user.position.read(state);
           return std::ranges::any_of(user.gates, [&](const Gate& gate) {
             return gate.keeps_off[position] != 0 && !gate.opens.any_in(state);
           });
         });
}

}  // namespace ringcheck::compiler
