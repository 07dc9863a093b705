// Prospects are used again only for a key that is equal byte for byte. It has the variant that the program
// was built from, the parts of a program that are rewritten afterwards, and the arguments of the analysis. It
// lacks only the room for stores, placings and notices. A thread's flow lets each step give any result, so it
// holds with any room, and the analysis reads none of these.
#include "merge/dead/recent_prospects.h"

#include <mutex>

#include "base/wire.h"
#include "merge/plan.h"

namespace ringcheck {
namespace wire {

template <class T>
void fields(std::set<T>& items, Reader& io) {
  std::vector<T> listed;
  io(listed);
  items = {listed.begin(), listed.end()};
}

}  // namespace wire

namespace {

constexpr size_t kMostRecentPrograms = 4;
constexpr size_t kMostRecentBytes = 4 << 20;  // Of all together.

struct ProspectMemory {
  std::mutex mutex;
  RecentProspects recent;
};

ProspectMemory& prospect_memory() {
  static ProspectMemory& memory = *new ProspectMemory;  // A thread may still compile as the process ends.
  return memory;
}

std::string key_of_prospects(const Plan& plan, const std::vector<Followed>& arrays,
                             const std::vector<std::vector<ValueSource>>& sources) {
  const Program& program = plan.program;
  std::map<std::string, std::string> defines = program.variant.defines;
  std::erase_if(defines, [](const auto& define) {
    const std::string& name = define.first;
    return name == "fabric.stores" || name.starts_with("fabric.unplaced") ||
           name.starts_with("fabric.notices");
  });
  return wire::encode(program.variant.files, defines, program.variant.fabric, program.variant.aborts_are_sure,
                      program.threads, program.exprs, program.arrays, program.streams, program.sequences,
                      program.regions, program.crashes, program.ends(),
                      std::vector<uint8_t>(plan.can_fail.begin(), plan.can_fail.end()), arrays, sources);
}

}  // namespace

std::vector<Prospects> prospects_of_threads(const Plan& plan, const std::vector<Followed>& arrays,
                                            const std::vector<std::vector<ValueSource>>& sources) {
  ProspectMemory& memory = prospect_memory();
  std::string key = key_of_prospects(plan, arrays, sources);
  for (const std::scoped_lock lock(memory.mutex); const auto& [known, bytes] : memory.recent) {
    if (known == key) return wire::decode<std::vector<Prospects>>(bytes).value();
  }
  std::vector<Prospects> threads;
  threads.reserve(sources.size());
  for (uint32_t thread = 0; thread < sources.size(); ++thread) {
    threads.push_back(find_prospects(plan.program, plan.liveness, plan.usage, plan.can_fail, arrays,
                                     sources[thread], thread));
  }
  if (std::string bytes = wire::encode(threads); key.size() + bytes.size() <= kMostRecentBytes) {
    const std::scoped_lock lock(memory.mutex);
    RecentProspects& recent = memory.recent;
    recent.emplace(recent.begin(), std::move(key), std::move(bytes));
    size_t kept = 0;
    for (size_t size = 0; kept < std::min(recent.size(), kMostRecentPrograms); ++kept) {
      size += recent[kept].first.size() + recent[kept].second.size();
      if (size > kMostRecentBytes) break;
    }
    recent.resize(kept);
  }
  return threads;
}

RecentProspects recent_prospects() {
  const std::scoped_lock lock(prospect_memory().mutex);
  return prospect_memory().recent;
}

void inherit_prospects(RecentProspects recent) {
  const std::scoped_lock lock(prospect_memory().mutex);
  prospect_memory().recent = std::move(recent);
}

}  // namespace ringcheck
